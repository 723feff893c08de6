package gridrules

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/protocol/publish"
)

// MaxTieOutages bounds the grid's record, of which every run has a copy.
const MaxTieOutages = 1000

// pastOutagesKept is how many of those stay that were over before the latest version's horizon began.
// A run may go back to any earlier horizon, so their age does not say that they are of no more use.
const pastOutagesKept = 200

// ForgetOldest leaves a record of when the outages were that it forgets.
func ForgetOldest(grid *pb.Grid, isPast func(*pb.TieOutage) bool) {
	all := grid.Outages
	grid.Outages = withoutOldest(slices.Clone(all), isPast)
	for _, o := range all {
		if slices.Contains(grid.Outages, o) {
			continue
		}
		span := cmp.Or(grid.ForgottenOutages, o)
		grid.ForgottenOutages = &pb.TieOutage{From: span.From, Until: span.Until}
		if o.From.AsTime().Before(span.From.AsTime()) {
			grid.ForgottenOutages.From = o.From
		}
		if o.Until.AsTime().After(span.Until.AsTime()) {
			grid.ForgottenOutages.Until = o.Until
		}
	}
}

// checkOutagesKnown rejects a run that might use a tie during a forgotten outage. The last period that it keeps
// counts too, since a tie that is out in it may have its ramp lifted on its return.
func checkOutagesKnown(grid *pb.Grid, h publish.Horizon, from int) error {
	span := grid.ForgottenOutages
	if span == nil || !h.Timed() {
		return nil
	}
	if first, end := periodsOf(span, h); max(first, from-1) >= end {
		return nil
	}
	return fmt.Errorf("the ties' outages from %s until %s are no longer kept, so those hours cannot be planned again",
		span.From.AsTime().Format(time.RFC3339), span.Until.AsTime().Format(time.RFC3339))
}

// withoutOldest forgets the past outages beyond those that are kept. None of them takes the room of another kind.
func withoutOldest(outages []*pb.TieOutage, isPast func(*pb.TieOutage) bool) []*pb.TieOutage {
	past := slices.DeleteFunc(slices.Clone(outages), func(o *pb.TieOutage) bool { return !isPast(o) })
	slices.SortStableFunc(past, func(a, b *pb.TieOutage) int { return a.Until.AsTime().Compare(b.Until.AsTime()) })
	excess := max(0, len(past)-pastOutagesKept, len(outages)-MaxTieOutages)
	oldest := past[:min(excess, len(past))]
	return slices.DeleteFunc(outages, func(o *pb.TieOutage) bool { return slices.Contains(oldest, o) })
}

// HasOutage ignores whether they were booked, since a client need not know of that mark to remove one.
func HasOutage(outages []*pb.TieOutage, outage *pb.TieOutage) bool {
	return slices.ContainsFunc(outages, func(o *pb.TieOutage) bool {
		return o.Tie == outage.Tie && proto.Equal(o.From, outage.From) && proto.Equal(o.Until, outage.Until) &&
			o.FromPeriod == outage.FromPeriod && o.UntilPeriod == outage.UntilPeriod
	})
}

// WithOutages returns a run's grid, in which each tie is closed in the periods that its outages touch.
func WithOutages(grid *pb.Grid, from int, base publish.Base) *pb.Grid {
	if len(grid.Outages) == 0 {
		return grid
	}
	grid, h := proto.CloneOf(grid), publish.HorizonOf(grid, grid.Start)
	if h.Timed() { // A what-if may have the study's first start, which dates nothing for good.
		DateOutages(grid, h.Start)
	}
	earlier := h
	earlier.Start = h.Start.Add(-h.Period)
	for _, tie := range grid.Ties {
		isOut := func(h publish.Horizon, period int) bool {
			return slices.ContainsFunc(grid.Outages, func(o *pb.TieOutage) bool { return o.Tie == tie.Name && touches(o, h, period) })
		}
		out, wasOut := make([]bool, h.Periods), h.Timed() && isOut(earlier, 0)
		for period := range out {
			if out[period] = isOut(h, period); out[period] {
				tie.LimitMw[period], tie.ReverseLimitMw[period] = 0, 0
			}
		}
		if HasRamp(tie) && (wasOut || slices.Contains(out, true)) {
			liftRamps(tie, out, wasOut, from, flowBefore(tie, h, from, base))
		}
	}
	grid.Outages = nil // The limits now say it all, and every version keeps its grid.
	return grid
}

func HasRamp(tie *pb.Tie) bool { return len(tie.RampMw) > 0 }

// HasUndatedOutage reports whether a grid, or nil, has one that was recorded while the study had no times.
func HasUndatedOutage(grid *pb.Grid) bool {
	return slices.ContainsFunc(grid.GetOutages(), func(o *pb.TieOutage) bool { return o.From == nil })
}

// DateOutages gives those their times, once the study has its first start. They count from that day's midnight, as a unit's do.
func DateOutages(grid *pb.Grid, firstStart time.Time) {
	at := func(period uint32) *timestamppb.Timestamp {
		return timestamppb.New(firstStart.Truncate(DayOf(grid)).Add(time.Duration(period) * publish.HorizonOf(grid, nil).Period))
	}
	grid.Outages = slices.Clone(grid.Outages)
	for i, o := range grid.Outages {
		if o.From == nil {
			grid.Outages[i] = &pb.TieOutage{Tie: o.Tie, From: at(o.FromPeriod), Booked: o.Booked}
			if o.UntilPeriod != 0 {
				grid.Outages[i].Until = at(o.UntilPeriod)
			} else if o.Booked == nil { // It has been a trip, wherever the clock is.
				grid.Outages[i].Booked = new(false)
			}
		}
	}
}

// touches reports whether an outage closes its tie in a period of a horizon.
func touches(o *pb.TieOutage, h publish.Horizon, period int) bool {
	first, end := periodsOf(o, h)
	return first <= period && period < end
}

// periodsOf returns the first period of a horizon that an outage touches, and the one after the last.
func periodsOf(o *pb.TieOutage, h publish.Horizon) (first, end int) {
	first, end = int(o.FromPeriod), cmp.Or(int(o.UntilPeriod), h.Periods)
	if h.Timed() && o.From != nil {
		first = h.PeriodAt(o.From.AsTime().Add(time.Nanosecond)) - 1
		if o.Until != nil {
			end = h.PeriodAt(o.Until.AsTime())
		}
	}
	return max(first, 0), min(end, h.Periods)
}

// flowBefore returns the flow from which a tie ramps into a run's first open period, or nil if nothing binds it.
func flowBefore(tie *pb.Tie, h publish.Horizon, from int, base publish.Base) *float64 {
	if flows := base.StartingFlows([]*pb.Tie{tie}, h, from); len(flows) > 0 {
		return &flows[0].Mw[0]
	}
	return tie.FlowT0Mw
}

// liftRamps lets a tie trip. It ramps down for an outage in good order if it can, and otherwise its ramp
// is lifted in the outage's first period. If its limits force a flow on its return, the ramp is raised just enough for that.
//
// The loop follows the flows that the tie can reach, down and up. Each step may be longer by the rounding that a
// valid plan may have, so a descent that is exactly on time never becomes a trip. The ends allow for the same.
func liftRamps(tie *pb.Tie, out []bool, wasOut bool, from int, beforeMW *float64) {
	largestMW := max(slices.Max(tie.LimitMw), slices.Max(tie.ReverseLimitMw))
	downToMW, upToMW, furthestMW := math.Inf(-1), math.Inf(1), largestMW
	if beforeMW != nil {
		downToMW, upToMW, furthestMW = *beforeMW, *beforeMW, max(largestMW, math.Abs(*beforeMW))
	}
	for period := from; period < len(out); period++ {
		least, most, ramp := -tie.ReverseLimitMw[period], tie.LimitMw[period], tie.RampMw[period]+coupling.RoundingMW
		stranded := downToMW-ramp > most || upToMW+ramp < least
		// An outage that was recorded afterwards may cover a kept period in which the tie carried power.
		returning := (period == 0 && wasOut || period > 0 && out[period-1]) && max(downToMW, -upToMW) <= coupling.RoundingMW
		if stranded && out[period] {
			ramp = math.Ceil(min(furthestMW+publish.ToleranceMW+largestMW, largestNumber))
			tie.RampMw[period] = ramp
		} else if stranded && returning {
			tie.RampMw[period] = returningMW(tie, out, period, downToMW, upToMW)
			ramp = tie.RampMw[period] + coupling.RoundingMW
		}
		// A tie whose limits have been narrowed beyond its reach jumps to the nearer one.
		downToMW, upToMW = min(max(downToMW-ramp, least), most), max(min(upToMW+ramp, most), least)
	}
}

// returningMW is the least step from which a tie that returns can ramp into its limits until its next outage.
func returningMW(tie *pb.Tie, out []bool, returns int, downToMW, upToMW float64) (stepMW float64) {
	for period := returns; period < len(out) && !out[period]; period++ {
		if period > returns {
			downToMW, upToMW = downToMW-tie.RampMw[period], upToMW+tie.RampMw[period]
		}
		stepMW = max(stepMW, -tie.ReverseLimitMw[period]-upToMW, downToMW-tie.LimitMw[period])
	}
	return stepMW
}
