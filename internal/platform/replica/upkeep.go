package replica

import (
	"context"
	"errors"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tieline/internal/host/machine"
	"tieline/internal/platform/replica/disk"
)

const (
	// flushesPerUpkeep gives at most one flush a second.
	flushesPerUpkeep = 10
	// A flush costs two syncs however little it writes, and the log has made that durable already. So less than
	// flushBytes waits for up to so many of those seconds.
	flushBytes, flushPatience = 1 << 20, 5
)

// keepUp writes the database, looks for damage in it and bounds its size, until ctx ends or etcd stops.
func (r *Replica) keepUp(ctx context.Context, e *etcd) {
	defer disk.Survive(r.fail)()
	var flushed, loggedAtFlush, loggedAtTick int64
	var probed time.Time
	var remembered bool
	var scrubber disk.Scrubber
	var pin disk.Pin
	for tick := 1; ; tick++ {
		select {
		case <-ctx.Done():
			_, _ = disk.Flush(ctx, e.server) // if this fails, the last manifest stands
			return
		case <-e.server.StopNotify():
			return
		case <-machine.NextBeat(r.settings.upkeepInterval / flushesPerUpkeep):
		}
		remembered = remembered || r.rememberIdentity(ctx)
		var err error
		earlier := flushed // A member whose manifest has not reached this yet flushes before it compacts.
		logged := r.loggedBytes.Load()
		if e.server.KV().Rev() != flushed && (logged-loggedAtFlush >= flushBytes || tick%flushPatience == flushPatience-1) {
			loggedAtFlush = logged
			flushed, err = disk.Flush(ctx, e.server)
		} else if logged == loggedAtTick && time.Since(probed) > probeInterval*9/10 {
			probed = time.Now()
			r.probeDisk()
		}
		loggedAtTick = logged
		if tick%flushesPerUpkeep == 0 {
			err = errors.Join(err, compact(ctx, e, earlier), r.defragment(e, flushed), r.liftAlarms(ctx, e), r.recordGrowth(ctx, e))
			r.noteDamage(scrubber.Scrub(e.server.Backend(), flushed, scrubBytes))
		}
		pin.Extend(e.server)
		r.measure(ctx, e)
		if err != nil && ctx.Err() == nil {
			r.log.Warn("upkeep failed", "cause", err)
		}
	}
}

// compact drops the history before a revision, since store.Store offers none.
func compact(ctx context.Context, e *etcd, revision int64) error {
	if !e.leads() || revision <= e.server.KV().FirstRev() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := e.client.Compact(ctx, revision); !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	return nil
}

// defragment returns free pages to the file system. Meanwhile the member goes on
// acknowledging entries but applies none, which a run would notice only on the
// leader. So the leader just reuses its free pages, unless writes have stopped anyway.
func (r *Replica) defragment(e *etcd, flushed int64) error {
	database := e.server.Backend()
	if database.Size() <= r.settings.slackBytes && !r.Usage().Filling() {
		return nil
	}
	database.ForceCommit() // pages count as free only at a later commit, which an idle store never makes
	size, used := database.Size(), database.SizeInUse()
	wasteful := size-used > max(used, r.settings.slackBytes) && !e.leads()
	curesAlarm := len(e.server.Alarms()) > 0 && !r.hasRoom(e, size) && r.hasRoom(e, used)
	if !wasteful && !curesAlarm || r.Damage() != nil {
		return nil
	}
	// etcd would go round a cycle of pages for ever, with the database locked.
	if r.noteDamage(new(disk.Scrubber).Scrub(database, flushed, math.MaxInt)); r.Damage() != nil {
		return nil
	}
	r.log.Info("defragmenting", "bytes", size, "bytes_in_use", used)
	return e.server.Defragment()
}

// liftAlarms lets writes resume. etcd stops them when a member passes its limit,
// and leaves them stopped. A member that is still too full raises a new alarm.
func (r *Replica) liftAlarms(ctx context.Context, e *etcd) error {
	if !e.leads() || !r.hasRoom(e, e.server.Backend().Size()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, alarm := range e.server.Alarms() {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
			if _, err := e.client.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
				return err
			}
		}
	}
	return nil
}
