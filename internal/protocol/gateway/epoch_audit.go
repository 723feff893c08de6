package gateway

import (
	"context"
	"math"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// An area follows a new epoch at once, so that a failover waits for nothing. It then asks a majority of the coordinator's
// replicas. A true epoch was claimed before it was used, so if they know only of lower ones, it is false. Once they have
// confirmed it, it stands: a coordinator that has a lower one later has lost its disks.

const (
	// trueEpochKey has the highest epoch that a majority has confirmed.
	trueEpochKey = "coordinator-true-epoch"

	epochAuditInterval = time.Second
	epochPollPatience  = 2 * time.Second
)

type epochAudit struct {
	confirmed uint64
	// deceived is set once an epoch has proved false. This leader then follows none before it has been confirmed.
	deceived bool
	// heardHigher says that such an epoch is waiting.
	heardHigher bool
	asking      machine.Periodic
}

func (l *Leader) auditEpoch() {
	epoch, confirmed := l.epoch, l.audit.confirmed
	if l.Area.Poll == nil || epoch != l.storedEpoch || epoch <= confirmed && !l.audit.heardHigher {
		return
	}
	l.audit.asking.Start(l.Host, epochAuditInterval, func(ctx context.Context) func() {
		found := l.lowestOfMajority(ctx, func(theirs uint64) bool { return theirs >= epoch && theirs > confirmed })
		if found == 0 && epoch > confirmed {
			found = l.lowestOfMajority(ctx, func(theirs uint64) bool { return theirs > 0 && theirs < epoch })
		}
		if found == 0 {
			return func() { l.audit.heardHigher = false }
		}
		found = max(found, confirmed)
		stored, err := l.Area.Store.Write(ctx, store.Change{
			If:  []store.Condition{store.CounterAt(epochKey, epoch)},
			Put: []store.Entry{store.Counter(epochKey, min(epoch, found)), store.Counter(trueEpochKey, found)},
		})
		return func() {
			l.warn("cannot store which epoch is true", err)
			if found < epoch {
				l.audit.deceived = true
				l.Log.Error("a replica of the coordinator has used an epoch that most of them deny", "epoch", epoch, "true_epoch", found)
			}
			if stored {
				l.audit.confirmed, l.audit.heardHigher = found, false
			}
			if stored && found < epoch && l.epoch == epoch {
				l.fallBackTo(found)
			}
		}
	})
}

// lowestOfMajority returns the lowest epoch of a majority whose epochs pass a test, or 0 if there is none.
func (l *Leader) lowestOfMajority(ctx context.Context, passes func(epoch uint64) bool) uint64 {
	ctx, cancel := context.WithTimeout(ctx, epochPollPatience)
	defer cancel()
	lowest := uint64(math.MaxUint64)
	noVersions := &pb.Inquiry{InstalledVersion: math.MaxInt64, Archived: pb.Inquiry_ARCHIVED_SKIP_ALL, WantsEpoch: true}
	err := l.Area.Poll(ctx, noVersions, func(reply *pb.Decisions) bool {
		if passes(reply.Epoch) {
			lowest = min(lowest, reply.Epoch)
		}
		return passes(reply.Epoch)
	})
	if err != nil {
		return 0
	}
	return lowest
}
