package method

import (
	"cmp"
	"slices"
	"time"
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
	// Meshed says that ties with a reactance form loops.
	Meshed bool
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

// improvingEnds is how long a run that has an agreement may take in all.
func (b *budget) improvingEnds() time.Duration {
	s := b.settings.Improve
	if s.MostTime >= 0 {
		return s.MostTime
	}
	if loops := b.settings.Kirchhoff; b.Meshed {
		s.UsualTime = max(loops.ImprovingTime, time.Duration(loops.ImprovingFactor*float64(b.FirstAgreement)))
	}
	usual := max(min(s.UsualTime, b.part(s.UsualShare)), cmp.Or(b.FirstAgreement, b.elapsed())+time.Duration(s.UsualRounds)*b.roundTime())
	return min(usual, b.part(s.MostShare))
}

// affordsRelief allows it the time of a few calls to the slowest area, and of the others' rounds between them.
func (b *budget) affordsRelief() bool {
	calls := time.Duration(b.settings.Time.LaterCalls)
	return b.spare() > 0 && b.elapsed() < b.FirstAgreement+calls*max(b.slowestCall(), b.settings.SlowAreas.OverdueCall)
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

// mayImprove reports whether it may start to look for a better one.
func (b *budget) mayImprove() bool {
	return !b.improvedLongEnough() && b.affords(b.settings.Time.LaterRounds)
}

func (b *budget) improvedLongEnough() bool { return b.elapsed() >= b.improvingEnds() }

// mustPublish reports whether it must stop looking.
func (b *budget) mustPublish() bool { return b.spare() < b.part(b.settings.Time.Reserve) }

// median returns the lower middle value, or zero if there is none.
func median[T ~float64 | ~int64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
