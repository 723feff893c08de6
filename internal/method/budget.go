package method

import (
	"cmp"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// A budget knows how much time is left and how long each area's calls take. Every decision that
// depends on the clock is one of its methods.
type budget struct {
	settings *Settings
	// Left and Span are the time until the deadline: now, and when the run was first told.
	Left, Span time.Duration
	Paces      []pace
	// FirstAgreement is how long it took to reach one, or zero.
	FirstAgreement time.Duration
	// ManyTies says that the areas are cut from a real network. A supply curve is a poor stand-in for
	// such an area, and its first call and its searches take far longer than its other calls. So it is
	// slow only after two other calls in a row that were long.
	ManyTies bool
}

func (b *budget) setClock(left time.Duration) { b.Left, b.Span = left, max(b.Span, left) }

// longest is the greatest of some time over the areas whose calls are dear, or over the others.
func (b *budget) longest(dear bool, of func(pace) time.Duration) (longest time.Duration) {
	for area, p := range b.Paces {
		if of(p) > longest && b.dearToCall(area) == dear {
			longest = of(p)
		}
	}
	return longest
}

// roundTime is what a round takes among the areas that are waited for. lastRound is known after one call.
func (b *budget) roundTime() time.Duration {
	return max(b.longest(false, pace.usual), time.Millisecond)
}
func (b *budget) lastRound() time.Duration { return b.longest(false, pace.last) }

// dearCall is zero if there is none.
func (b *budget) dearCall() time.Duration    { return b.longest(true, pace.last) }
func (b *budget) anySlow() bool              { return b.dearCall() > 0 }
func (b *budget) slowestCall() time.Duration { return max(b.dearCall(), b.roundTime()) }

// roundsAreLong reports whether even the areas that are waited for take as long as a slow one.
func (b *budget) roundsAreLong() bool { return b.lastRound() > b.settings.SlowAreas.LongCall }

// dear reports whether calls take long enough for a user to care how many there are.
func (b *budget) dear() bool { return b.roundTime() >= b.settings.Time.DearRound || b.anySlow() }

// haste is the factor by which the tests that only save money are widened.
func (b *budget) haste() float64 {
	if b.dear() {
		return b.settings.Price.MostLeniency
	}
	return 1
}

func (b *budget) elapsed() time.Duration { return b.Span - b.Left }

// part is a share of the run's time.
func (b *budget) part(share float64) time.Duration { return time.Duration(share * float64(b.Span)) }

// spare is the time left, less the reserve.
func (b *budget) spare() time.Duration { return b.Left - b.part(b.settings.Time.Reserve) }

// affords reports whether there is time for so many more rounds.
func (b *budget) affords(rounds int) bool { return b.rounds() >= rounds }

func (b *budget) rounds() int { return int(b.spare() / b.roundTime()) }

// late reports whether the run must now do without what it can, because much of its time has gone.
func (b *budget) late() bool { return b.Left < b.part(b.settings.Time.LateShare) }

// hurried reports whether pricing must end now, for the later stages to fit before the deadline.
func (b *budget) hurried() bool {
	s := b.settings.Time
	return b.spare() < time.Duration(s.LaterCalls)*b.slowestCall()+min(time.Duration(s.LaterRounds)*b.roundTime(), b.part(s.LateShare))
}

// searchSeconds limits a search so that an orderly end still fits after it. It is 0 if any would do.
func (b *budget) searchSeconds(area int) float64 {
	s := b.settings.Time
	if b.Paces[area].Engine { // Its engine may use all the time that it is given.
		return (max(b.spare(), b.part(s.LateShare)) / time.Duration(s.SearchesToEnd)).Seconds()
	}
	allowed := max(b.spare()/time.Duration(s.SearchesToEnd), b.Paces[area].usual(), time.Millisecond)
	if allowed >= s.AmpleSearch {
		return 0
	}
	return allowed.Seconds()
}

func (b *budget) noteAgreement() { b.FirstAgreement = cmp.Or(b.FirstAgreement, b.elapsed()) }

// reliefTime is that of a few calls to the slowest area, and of the others' rounds between them.
func (b *budget) reliefTime() time.Duration {
	return time.Duration(b.settings.Time.LaterCalls) * max(b.slowestCall(), b.settings.SlowAreas.OverdueCall)
}

func (b *budget) affordsRelief() bool {
	return b.spare() > b.dearCall()/2 && b.elapsed() < b.FirstAgreement+b.reliefTime()
}

// scoutingDrags reports whether its last round took as long as many others, and it has had its share of the time. One quick
// round of pricing may be chance, so as many of its own must also outlast the whole first attempt.
func (b *budget) scoutingDrags() bool {
	s, last := b.settings.Scout, b.lastRound()
	many := time.Duration(s.DraggingRounds)
	return last > many*b.roundTime() && many*last > b.FirstAgreement && b.elapsed() > b.FirstAgreement+b.part(s.FirstShare)
}

// userTimeEndsIn reports whether a time for improving that the user has set would be over by then.
func (b *budget) userTimeEndsIn(wait time.Duration) bool {
	most := b.settings.Improve.MostTime
	return most >= 0 && b.elapsed()+wait >= most
}

// slowToAppraise reports whether a call to an area is too long to be spent on better prices alone.
func (b *budget) slowToAppraise(area int) bool {
	return b.dearToCall(area) || b.Paces[area].usual() > max(b.settings.SlowAreas.BriefCall, b.part(appraisalShare))
}

// affordsAppraisal reports whether a call to an area would leave the reserve whole.
func (b *budget) affordsAppraisal(area int) bool { return b.Paces[area].Last <= b.spare() }

// appraisalIsOverdue gives an area time to set up a model or to fail over, and far more if it has stated no prices yet.
func (b *budget) appraisalIsOverdue(area int, taken time.Duration, hasPrices bool) bool {
	patience := b.settings.SlowAreas.OverdueCall
	if !hasPrices {
		patience *= 10
	}
	return b.spare() < 0 || taken > patience+4*b.Paces[area].Last
}

// mustPublish reports whether it must stop looking.
func (b *budget) mustPublish() bool { return b.spare() < b.part(b.settings.Time.Reserve) }

// lastChance reports whether little more than the appraisal would still fit before the reserve.
func (b *budget) lastChance() bool { return b.spare() < b.part(b.settings.Time.Reserve)/2 }

// median returns the lower middle value, or zero if there is none.
func median[T ~float64 | ~int64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

// What follows says which areas are slow. A round lasts as long as its slowest call, so to leave an area out saves only
// the time by which it is behind the next slowest. The alternative costs a few whole solves, with a fresh series of
// rounds after each. So areas are slow only if a wide gap parts their calls from all the others'. Large areas
// leave no such gap, and a busy machine stretches every call alike. journal/who-is-slow.md has the measurements.

// A pace is what has been observed of one area's calls, in this run or the one before.
type pace struct {
	Held time.Duration // its usual call before it was held, which the next run inherits
	// Last is how long its last call took. Counted is what its last two count for, or zero for one that it has not had.
	Last    time.Duration
	Counted [2]time.Duration
	// Engine says that the area is integer-only.
	Engine bool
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
	calls := table.Each(b.Paces, func(p pace) time.Duration { return cmp.Or(p.Counted[0], p.Last, taken) })
	calls[area] = taken
	return calls
}
