package gateway

import (
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// No message passes while an area is cut off, so only time can say whether its files changed before or after a version
// that it missed. Both are therefore dated in the coordinator's time, which a leader carries on from the agendas by
// measuring intervals. It does not matter what the area's clocks are set to.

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

// clockOffset says how far the coordinator's time is ahead of this machine's clock, if this leader has heard it.
func (l *Leader) clockOffset() (offset time.Duration, heard bool) {
	if len(l.serviceTime) == 0 {
		return 0, false
	}
	now := time.Unix(0, 0).Add(slices.Max(l.serviceTime) + l.Host.Now().Sub(l.began))
	return now.Sub(l.TimeOfDay()), true
}
