package publish

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
)

// Horizon places a grid's periods in time. Start is zero in a study without times.
type Horizon struct {
	Start   time.Time
	Period  time.Duration
	Periods int
	// GateClosure is how long before it begins a period can no longer be changed.
	GateClosure time.Duration
}

// HorizonOf returns a grid's horizon when it begins at `start`, which may be nil.
func HorizonOf(grid *pb.Grid, start *timestamppb.Timestamp) Horizon {
	h := Horizon{Period: duration(grid.GetPeriodMinutes()), Periods: int(grid.GetPeriods()), GateClosure: duration(grid.GetGateClosureMinutes())}
	if start != nil {
		h.Start = start.AsTime()
	}
	return h
}

func duration(minutes float64) time.Duration {
	return time.Duration(math.Round(minutes*float64(time.Minute/time.Millisecond))) * time.Millisecond
}

// Timed reports whether the horizon has a place in time.
func (h Horizon) Timed() bool { return !h.Start.IsZero() }

// StartUnixMS is the start as it crosses the border.
func (h Horizon) StartUnixMS() int64 {
	if !h.Timed() {
		return 0
	}
	return h.Start.UnixMilli()
}

// PeriodAt numbers the first period that begins at a time or later. It may lie outside the horizon.
func (h Horizon) PeriodAt(t time.Time) int {
	after := t.Sub(h.Start)
	if after%h.Period > 0 {
		return int(after/h.Period) + 1
	}
	return int(after / h.Period)
}

// StartOf returns when the flows with a key begin, or nil if they have no time.
func StartOf(key *pb.PlanKey) *timestamppb.Timestamp {
	if key.GetStartUnixMs() == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMilli(key.StartUnixMs))
}

func PeriodMinutes(key *pb.PlanKey) float64 {
	return (time.Duration(key.GetPeriodMs()) * time.Millisecond).Minutes()
}

// PastVersion returns the version whose plan a brief continues, or 0 if there is none.
func PastVersion(brief *pb.Brief) uint64 { return cmp.Or(brief.BackToVersion, brief.BaseVersion) }

// Shift counts the periods by which a horizon begins later than the version's. It reports whether
// the version leads into that horizon, with no gap.
func (b Base) Shift(h Horizon) (shift int, leadsIn bool) {
	start := StartOf(b.Version.GetKey())
	if start == nil || !h.Timed() {
		return 0, start == nil && !h.Timed()
	}
	shift = -h.PeriodAt(start.AsTime())
	return shift, 0 <= shift && shift <= h.Periods
}
