package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"tieline/internal/host/store"
)

// At its quota a store refuses only new work. etcd's own limit, which stops every write, lies a
// reserve further on. So a full group still elects leaders, ends its open runs, takes up revocations,
// and can move versions to an archive.

const growthKey = "replica/growth"

func (s settings) reserveBytes() int64 { return s.quotaBytes/4 + s.slackBytes }

// limitFor leaves a reserve even to a database that is already over its quota, so that after a restart there
// is always room to delete something.
func (s settings) limitFor(databaseBytes int64) int64 {
	return max(s.quotaBytes, databaseBytes) + s.reserveBytes()
}

// hasRoom reports whether a database of this size is well clear of etcd's limit.
func (r *Replica) hasRoom(e *etcd, bytes int64) bool {
	return bytes < e.server.Cfg.QuotaBackendBytes-r.settings.reserveBytes()/2
}

// Usage returns how full this replica's store was within the last second. It does not block.
func (r *Replica) Usage() store.Usage {
	if usage := r.usage.Load(); usage != nil {
		return *usage
	}
	return store.Usage{QuotaBytes: r.settings.quotaBytes}
}

func (r *Replica) errFull() error {
	usage := r.Usage()
	return fmt.Errorf("%w: %s holds %.1f MiB, and its quota is %.1f MiB. Raise store.quota_mib, or archive more versions",
		store.ErrFull, r.node.Name, float64(usage.UsedBytes)/(1<<20), float64(usage.QuotaBytes)/(1<<20))
}

// measure brings Usage up to date, and logs each change for the worse.
func (r *Replica) measure(ctx context.Context, e *etcd) {
	before, usage := r.Usage(), store.Usage{
		UsedBytes: e.server.Backend().SizeInUse(), QuotaBytes: r.settings.quotaBytes,
		BytesPerDay: r.growth(ctx).BytesPerDay(), Stopped: len(e.server.Alarms()) > 0,
	}
	r.usage.Store(&usage)
	if usage.Full() && !before.Full() {
		r.log.Error("no new run can start", "cause", r.errFull())
	} else if usage.Filling() && !before.Filling() {
		r.log.Warn("the store is filling", "used_bytes", usage.UsedBytes, "quota_bytes", usage.QuotaBytes, "bytes_per_day", usage.BytesPerDay)
	}
}

func (r *Replica) growth(ctx context.Context) (growth store.Growth) {
	_ = json.Unmarshal(r.readOwnCopy(ctx, growthKey), &growth) // There is none at first.
	return growth
}

// recordGrowth has the leader store the day's sample, so that the forecast outlives any replica.
func (r *Replica) recordGrowth(ctx context.Context, e *etcd) error {
	usage := r.Usage()
	growth, due := r.growth(ctx).With(store.Sample{At: time.Now(), UsedBytes: usage.UsedBytes})
	if !due || !e.leads() || usage.Stopped {
		return nil
	}
	encoded, err := json.Marshal(growth)
	if err == nil {
		_, err = r.Write(ctx, store.Change{Put: []store.Entry{{Key: growthKey, Value: encoded}}})
	}
	return err
}
