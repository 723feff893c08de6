package gateway

import (
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
)

// A new plan may change only the periods that are still ahead in the coordinator's time. A leader carries that time on from
// the agendas by measuring intervals. One that has heard no agenda goes by the area's clocks.

// timesKept agendas are enough to have one that was not held up on its way.
const timesKept = 8

// serviceTime has, for the last agendas, how far the coordinator's time was ahead of the time since the term began.
type serviceTime []time.Duration

func (l *Leader) hearTime(agenda *pb.Agenda) {
	if agenda.TimeUnixMs != 0 && !l.began.IsZero() {
		ahead := time.Duration(agenda.TimeUnixMs)*time.Millisecond - l.Host.Now().Sub(l.began)
		l.serviceTime = append(l.serviceTime[max(len(l.serviceTime)+1-timesKept, 0):], ahead)
	}
}

// A moment is what an effect knows of the time.
type moment struct {
	timeOfDay clock.Interval
	// service is the coordinator's time if `heard`.
	service time.Time
	heard   bool
}

func (l *Leader) moment() moment {
	m := moment{timeOfDay: l.TimeOfDay(), heard: len(l.serviceTime) > 0}
	if m.heard {
		m.service = time.Unix(0, 0).Add(slices.Max(l.serviceTime) + l.Host.Now().Sub(l.began))
	}
	return m
}

// now is the coordinator's time. A leader that has yet to hear it goes by the offset at the vote, and in doubt by the
// later clock, so that no period that has begun is taken for open.
func (m moment) now(own *records.StandingPlan) time.Time {
	if m.heard {
		return m.service
	}
	return m.timeOfDay.Latest.Add(time.Duration(own.GetClockOffsetMs()) * time.Millisecond)
}

// doubt is how much earlier than `now` it may be.
func (m moment) doubt() time.Duration {
	if m.heard {
		return 0
	}
	return m.timeOfDay.Width()
}

// clockOffset says how far the coordinator's time is ahead of the area's. It takes the least that the area's clocks
// allow, since a later leader may not have the wrong one among them.
func (m moment) clockOffset() time.Duration {
	if !m.heard {
		return 0
	}
	return min(m.service.Sub(m.timeOfDay.Earliest), max(m.service.Sub(m.timeOfDay.Latest), 0))
}
