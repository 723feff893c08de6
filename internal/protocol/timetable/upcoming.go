package timetable

import (
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// Upcoming returns the first slot that opens after a time and, if that is an intraday one, the next day-ahead slot.
func (t Timetable) Upcoming(after time.Time) []*pb.Slot {
	next := t.Next(after)
	if next.Kind == pb.Slot_KIND_DAY_AHEAD || t.dayAheadTakes == 0 {
		return []*pb.Slot{next}
	}
	t.intradayEvery = 0
	return []*pb.Slot{next, t.Next(after)}
}
