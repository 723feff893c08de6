package method

import (
	"cmp"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// This file says which areas are slow. A round lasts as long as its slowest call, so to leave an area out saves only
// the time by which it is behind the next slowest. The alternative costs a few whole solves, with a fresh series of
// rounds after each. So areas are slow only if a wide gap parts their calls from all the others'. Large areas
// leave no such gap, and a busy machine stretches every call alike. journal/who-is-slow.md has the measurements.

// A pace is what has been observed of one area's calls, in this run or the one before.
type pace struct {
	// Last is how long its last call took. Counted is what its last two count for, or zero for one that it has not had.
	Last    time.Duration
	Counted [2]time.Duration
	// Engine says that the area is integer-only.
	Engine bool
	Held   time.Duration // its usual call before it was held, which the next run inherits
}

func (p pace) last() time.Duration { return p.Last }

// usual discounts a single long call, such as a cold start or one that met a failover.
func (p pace) usual() time.Duration { return min(p.Counted[0], p.Counted[1]) }

// record takes note of a call. A search among unit commitments is many solves, and takes no less for
// being asked in fewer calls. So only a very long one is held against the area.
func (b *budget) record(area int, task *pb.Task, took time.Duration) {
	p := &b.Paces[area]
	took = max(took, 1)
	p.Last = took
	if searches(task) && task.GetPlan() == nil && (took <= b.settings.SlowAreas.LongCall || b.ManyTies) || b.ManyTies && task.GetQuote() != nil {
		took = min(took, p.Counted[0])
	}
	p.Counted = [2]time.Duration{took, p.Counted[0]}
}

// slow reports whether an area's last two calls held the others up.
func (b *budget) slow(area int) bool { return b.holdsOthersUp(area, b.Paces[area].usual()) }

// wasSlow makes do with the last one, if that was its first or very long.
func (b *budget) wasSlow(area int) bool {
	p := b.Paces[area]
	telling := !b.ManyTies && (p.Counted[1] == 0 || p.Counted[0] > b.settings.SlowAreas.LongCall)
	return telling && b.holdsOthersUp(area, p.Counted[0]) || b.slow(area)
}

// dearToCall also holds for an integer-only area that is no slower than the others, if all of them are slow.
func (b *budget) dearToCall(area int) bool {
	return b.wasSlow(area) || b.Paces[area].Engine && b.Paces[area].Last > b.settings.SlowAreas.BriefCall
}

// overdue reports whether a call has been open for too long to be waited for. An area whose last call was quick has longer.
func (b *budget) overdue(area int, taken time.Duration) bool {
	s, last := b.settings.SlowAreas, b.Paces[area].Counted[0]
	return !b.ManyTies && taken >= s.OverdueCall && b.holdsOthersUp(area, taken) && (last == 0 || taken > s.LongCall || b.holdsOthersUp(area, last))
}

// lagging reports whether a call has been open for clearly longer than the others took.
func (b *budget) lagging(area int, taken time.Duration) bool {
	s := b.settings.SlowAreas
	return !b.ManyTies && taken >= s.BriefCall && b.standsApart(area, taken, s.LagFactor)
}

// holdsOthersUp reports whether the run would do better without an area whose calls take so long.
func (b *budget) holdsOthersUp(area int, taken time.Duration) bool {
	s := b.settings.SlowAreas
	if taken > s.LongCall {
		return b.standsApart(area, taken, s.LongFactor) && float64(taken) > s.Factor*float64(median(b.lastCalls(area, taken)))
	}
	return taken > s.BriefCall && !b.ManyTies && b.standsApart(area, taken, s.Factor)
}

// standsApart reports whether there is a gap of such a factor among the calls between the median one and this one.
// So at least half of the areas are never slow.
func (b *budget) standsApart(area int, taken time.Duration, factor float64) bool {
	calls := b.lastCalls(area, taken)
	slices.Sort(calls)
	for n := (len(calls) + 1) / 2; n < len(calls) && calls[n] <= taken; n++ {
		if float64(calls[n]) > factor*float64(calls[n-1]) {
			return true
		}
	}
	return false
}

// lastCalls takes an area that has never answered to be as slow as the one in question.
func (b *budget) lastCalls(area int, taken time.Duration) []time.Duration {
	calls := make([]time.Duration, len(b.Paces))
	for i, p := range b.Paces {
		calls[i] = cmp.Or(p.Counted[0], p.Last, taken)
	}
	calls[area] = taken
	return calls
}
