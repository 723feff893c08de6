package coordinator

import (
	"context"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish/ledger"
)

const (
	// timetableInterval is how soon the leader notices a new timetable. It knows when a slot opens.
	timetableInterval = 500 * time.Millisecond
	missedForRestore  = "the coordinator was restored from a backup that is older than the slot, so it may have had a run"
)

// rankedDeadline is the deadline by which the areas rank a run. A slot's run counts as due in the
// middle of its slot, so that a run by hand which has no schedule to find leaves it at least half.
func (r *run) rankedDeadline() time.Time {
	if r.Slot == nil {
		return r.Deadline.AsTime()
	}
	opens := r.Slot.Opens.AsTime()
	return opens.Add(r.Slot.Closes.AsTime().Sub(opens) / 2)
}

// awaitsMidnight reports whether a day-ahead slot spans the midnight to which its run rolls the horizon, and that is
// still ahead. The run then keeps its agreement until midnight, since the latest version must have the present period.
func (l *Leader) awaitsMidnight(r *run) bool {
	if r.Slot == nil || r.Start == nil || r.phase != negotiating {
		return false
	}
	shift, _ := l.latest.Shift(r.horizon())
	stays := l.latest.Version.Number > 0 && shift == 0
	return !stays && l.timeOfDay().Before(r.Start.AsTime()) && r.Start.AsTime().Before(r.Slot.Closes.AsTime())
}

// followTimetable starts each slot's run when the slot opens, and notices changes to the timetable.
func (l *Leader) followTimetable() {
	if !l.nextSlot.IsZero() && !l.timeOfDay().Before(l.nextSlot) {
		l.nextSlot = time.Time{}
		l.following.Hasten()
	}
	l.following.Start(l.Host, timetableInterval, func(ctx context.Context) func() {
		followed, err := frontend.Frontend{Ledger: l.Ledger, Clock: l.Clock, Random: l.Random}.FollowTimetable(ctx)
		if err != nil {
			l.warn("cannot follow the timetable", err)
			return l.following.Hasten
		}
		return func() {
			l.nextSlot = followed.Next
			for _, slot := range followed.Slots {
				l.noteSlot(slot)
			}
			if followed.RanAhead {
				l.takeBackSlots()
			}
		}
	})
}

func (l *Leader) noteSlot(slot *pb.Slot) {
	if slot.State == pb.Slot_STATE_RUNNING {
		l.Log.Info("started a slot", "opens", slot.Opens.AsTime(), "kind", slot.Kind.String(), "run", slot.Run)
		l.Refresh()
		return
	}
	l.Log.Error("missed a slot", "opens", slot.Opens.AsTime(), "reason", slot.Reason)
	if l.Missed != nil {
		l.Missed()
	}
}

// passSlots records as missed the slots that a backup knows nothing of. The lost coordinator may have
// started any of them, even the one that is still open.
func passSlots(ctx context.Context, ledger ledger.Ledger, source clock.Source) error {
	now, err := source(ctx)
	if err != nil {
		return err
	}
	for {
		read, err := ledger.Timetable(ctx)
		slots := frontend.Opened(read, now.Latest, missedForRestore)
		if err != nil || len(slots) == 0 {
			return err
		}
		if _, err := ledger.Follow(ctx, read, slots, nil); err != nil {
			return err
		}
	}
}
