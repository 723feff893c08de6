package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/frontend"
)

// From inside the group, most clocks being wrong alike looks like one being wrong. So the areas' clocks have a vote on
// whether it is time for a slot, and the coordinator counts as one party. No single area can stop the timetable.

// leastClockError leaves room for a receipt's way, where a rehearsal has periods of seconds.
const leastClockError = time.Minute

// areaClock is an area's last reading, when it came by the Host's clock, and the sequence of the agenda that it replied to.
type areaClock struct {
	read, heard time.Time
	sequence    uint64
}

// at carries the reading on to a time of the Host's.
func (c areaClock) at(now time.Time) time.Time { return c.read.Add(now.Sub(c.heard)) }

func (l *Leader) noteClock(area string, report *pb.Report) {
	if seconds := report.GetReceipt().TimeUnixS; seconds != 0 {
		l.clocks[area] = areaClock{time.Unix(seconds, 0), l.Host.Now(), report.Sequence}
	}
}

// isUntimely reports whether most parties put the present a period or more outside a run's slot. It would roll past periods
// that are still to come, or plan again those that have passed. A lesser error is not worth a schedule.
//
// A suspended machine measures intervals wrongly, so the run is refused only once fresh readings say the same.
func (l *Leader) isUntimely(r *run) bool {
	if r.Slot == nil || r.phase == refusing || l.clocksObject(r, 0) == "" {
		r.disputedAt = 0
		return false
	}
	r.disputedAt = cmp.Or(r.disputedAt, l.sequence)
	if reason := l.clocksObject(r, r.disputedAt); reason != "" {
		r.refusePublicly(pb.Run_REFUSAL_COORDINATOR_FAILED, reason)
	}
	return true
}

// clocksObject gives the reason, or "". It counts only the replies to agendas after a sequence.
func (l *Leader) clocksObject(r *run, after uint64) string {
	allowed, now := max(r.horizon().Period, leastClockError), l.Host.Now()
	parties, early, late := 1, 0, 0
	for _, area := range r.grid.GetAreas() {
		if slices.Contains(r.absent, area) {
			continue
		}
		parties++
		if clock := l.clocks[area]; clock.sequence > after {
			switch present := clock.at(now); {
			case present.Before(r.Slot.Opens.AsTime().Add(-allowed)):
				early++
			case present.After(r.Slot.Closes.AsTime().Add(allowed)):
				late++
			}
		}
	}
	const reason = "the coordinator's clocks are over %v %s those of %d areas: correct them"
	switch {
	case 2*early > parties:
		return fmt.Sprintf(reason, allowed, "ahead of", early)
	case 2*late > parties:
		return fmt.Sprintf(reason, allowed, "behind", late)
	}
	return ""
}

// TakeBackSlots lets the timetable go on once clocks that were ahead have been corrected. Clocks that have just
// fallen behind look the same from inside the group, so most parties must say that the slots are yet to come.
func (l *Leader) takeBackSlots() {
	presents := map[string]time.Time{}
	for area, clock := range l.clocks {
		presents[area] = clock.at(l.Host.Now())
	}
	l.takingBack.Start(l.Host, refreshInterval, func(ctx context.Context) func() {
		if err := (frontend.Frontend{Ledger: l.Ledger, Clock: l.Clock}).TakeBackSlots(ctx, presents); err != nil {
			l.warn("cannot take back the slots that opened too early", err)
		}
		return func() {}
	})
}
