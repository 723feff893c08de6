package coordinator

import (
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// From inside the group, most clocks being wrong alike looks like one being wrong. So the areas' clocks have a vote on
// whether it is time for a slot, and the coordinator counts as one party. No single area can stop the timetable.

// leastClockError leaves room for a receipt's way, where a rehearsal has periods of seconds.
const leastClockError = time.Minute

// areaClock is an area's last reading, and when it came by the Host's clock.
type areaClock struct{ read, heard time.Time }

func (l *Leader) noteClock(area string, receipt *pb.Receipt) {
	if receipt.TimeUnixS != 0 {
		l.clocks[area] = areaClock{time.Unix(receipt.TimeUnixS, 0), l.Host.Now()}
	}
}

// refuseIfUntimely ends a slot's run if most parties put the present a period or more outside the slot. It would roll
// past periods that are still to come, or plan again those that have passed. A lesser error is not worth a schedule.
func (l *Leader) refuseIfUntimely(r *run) {
	if r.Slot == nil || r.phase == refusing {
		return
	}
	allowed, now := max(r.horizon().Period, leastClockError), l.Host.Now()
	parties, early, late := 1, 0, 0
	for _, area := range r.grid.GetAreas() {
		if slices.Contains(r.absent, area) {
			continue
		}
		parties++
		if clock, heard := l.clocks[area]; heard {
			switch present := clock.read.Add(now.Sub(clock.heard)); {
			case present.Before(r.Slot.Opens.AsTime().Add(-allowed)):
				early++
			case present.After(r.Slot.Closes.AsTime().Add(allowed)):
				late++
			}
		}
	}
	const reason = "the coordinator's clocks are over %v %s those of %d areas: correct them"
	if 2*early > parties {
		r.refuse(pb.Run_REFUSAL_COORDINATOR_FAILED, fmt.Sprintf(reason+", and then set the timetable again", allowed, "ahead of", early))
	} else if 2*late > parties {
		r.refuse(pb.Run_REFUSAL_COORDINATOR_FAILED, fmt.Sprintf(reason, allowed, "behind", late))
	}
}
