package method

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// This file has the one rule for when a run that has an agreement may stop. journal/when-to-stop.md has the measurements.
//
// It stops at once if the gap is proven to be good enough. While that is wide or unknown, it makes attempts until they have nothing
// left to try, or its time for improving is over. An agreement whose proven gap is grossly wide has not converged until an
// attempt to better it has run to its end, and only the user's own limit of time publishes it sooner.

// A search is the record of a run's attempts to better an agreement.
type search struct {
	// LastGainAt is the run's count of attempts when an agreement was last clearly the best so far.
	LastGainAt int
	// Ended counts the attempts that have run to their end, and Gained says that one of them was clearly better.
	Ended  int
	Gained bool
	// Fruitless counts those that have ended since the last gain, and in which every area has had its say.
	Fruitless int
	// Asked has a hash of each consultation's targets since then.
	Asked []uint64
	// Scouts counts the attempts of that kind: in all, since the last of another kind, and since the last gain.
	Scouts, ScoutsInARow, VainScouts int
	// ScoutingDrags says that they have proved slow while the run had not converged.
	ScoutingDrags bool
	// LargestPlanMW is the largest net export to which an area has gone past a target in those.
	LargestPlanMW float64
}

// goodEnoughGap is the gap at which the run has no reason to go on, in money.
func (r *Run) goodEnoughGap() float64 {
	s := r.Settings.Improve
	return max(s.GoodEnoughMoney, s.WideGap*r.Equilibrium.ValueTraded)
}

// standardGap is good enough for a run whose user has not said otherwise.
func (r *Run) standardGap() float64 {
	return r.Settings.Improve.StandardGap * r.Equilibrium.ValueTraded
}

// hasBound is false if the gap is measured against some area's own plan or approximate twin. That may show it to be wide, but never narrow.
func (r *Run) hasBound() bool { return r.noGapBound() == "" }

func (r *Run) gapIsWide() bool { return !r.hasBound() || r.Best.provenGap() > r.goodEnoughGap() }

// openGap is the most that an attempt could gain on the run's cheapest agreement.
func (r *Run) openGap() float64 { return r.gapToBeat() - r.Best.Unavoidable }

// gapToBeat passes over a cheaper agreement that has lost for its mismatch, since that may owe its gap to the tolerance.
func (r *Run) gapToBeat() float64 {
	if r.Best.Held {
		return r.LeastGap
	}
	return r.Best.GapBound
}

func (r *Run) goodEnough() bool {
	return r.Best != nil && r.hasBound() && r.openGap() <= r.goodEnoughGap()
}

func goodEnough(b *branch) bool { return b.run.goodEnough() }

func (r *Run) gapIsGross() bool {
	return r.openGap() > max(r.goodEnoughGap(), r.Settings.Improve.GrossGap*r.Equilibrium.ValueTraded)
}

// doubtful reports whether the best agreement may be far too dear. A few MW of shed load need not make its gap
// gross, but they show in an area's marginal cost.
func (r *Run) doubtful() bool {
	spikes := func(prices table.Table) bool {
		return slices.ContainsFunc(prices, func(row []float64) bool { return slices.ContainsFunc(row, r.isSpike) })
	}
	return r.gapIsGross() || !r.goodEnough() && (slices.ContainsFunc(r.Best.EndPrices, spikes) ||
		slices.ContainsFunc(r.Best.Areas, func(a *area) bool { return !a.meshed() && r.isSpike(a.DearestCost) }))
}

func (r *Run) isSpike(price float64) bool {
	return math.Abs(price) > r.Settings.Price.ValuationRange*r.Equilibrium.Market.TypicalPrice
}

// converged reports whether the best agreement may be published. One move that fails shows little, so it takes one for each
// branch. After the usual time, or at the last chance to publish, any one will do: the rounds are then slow, and a refusal would keep an old schedule.
func (r *Run) converged() bool {
	s := r.Settings.Improve
	tried := r.Search.Gained || r.hasAgreement() && r.searchedEverySchedule() || r.Search.Ended > s.SideAttempts || r.Search.Ended > 0 && (r.Budget.elapsed() >= s.UsualTime || r.Budget.lastChance())
	return r.hasAgreement() && (tried || r.Budget.userTimeEndsIn(0) || !r.needsAnAttempt())
}

func (r *Run) needsAnAttempt() bool {
	if r.Settings.Improve.MostFailures == 0 { // They are switched off, as only an ablation can do.
		return false
	}
	return r.hasBound() && r.gapIsGross() || !r.goodEnough() && r.plansKeepSwinging(r.Equilibrium.Market)
}

// Withholds reports whether the run has an agreement that has not converged.
func (r *Run) Withholds() bool { return r.hasAgreement() && !r.Best.Appraised && !r.converged() }

// timeIsUp reports whether the run must make do with the agreement that it has.
func (r *Run) timeIsUp() bool {
	return r.converged() && (r.Budget.mustPublish() || r.improvedLongEnough())
}

// improvedLongEnough lets a doubtful agreement have the whole of the usual time, however short the run's own. Each say of a slow
// area takes one of its calls, so beside one the search goes on until several in a row have gained nothing.
func (r *Run) improvedLongEnough() bool {
	s, budget := r.Settings.Improve, r.Budget
	if s.MostTime < 0 && r.awaitsProof() { // Its work has an end, so a slower machine only takes longer.
		return budget.elapsed() >= budget.part(s.MostShare) && !r.doubtful()
	}
	if s.MostTime >= 0 || !budget.improvedLongEnough() || !r.doubtful() {
		return budget.improvedLongEnough()
	}
	return r.Search.Fruitless >= s.DoubtfulAttempts || budget.elapsed() >= s.UsualTime && !r.Equilibrium.Market.some(r.slowToDecide)
}

// exhausted reports whether so many attempts in a row have gained nothing that they have nothing left to try. Much of a wide gap
// may be the relaxation's own, so nothing else can show that.
func (r *Run) exhausted() bool {
	if r.searchedEverySchedule() {
		return true
	}
	s, areas := r.Settings.Improve, len(r.Names)
	patience := s.Patience * r.Best.provenGap() / min(r.goodEnoughGap(), r.standardGap())
	if r.doubtful() { // Most attempts are given up before a slow area has its say.
		patience = max(patience, 4*float64(s.DoubtfulAttempts))
	} else if !r.hasBound() {
		patience = max(patience, 2*float64(s.DoubtfulAttempts))
	}
	// Few areas have few schedules to try, and trading finds the good ones sooner than moves do.
	if patience = min(patience, float64(min(s.MostFailures, areas*areas*r.Settings.Offers.FailuresAnArea))); len(r.traders()) == areas {
		patience = min(patience, float64(areas*r.Settings.Offers.FailuresAnArea))
	}
	// A move changes every area at once. Among very many, one area's luck is lost in the others' bad luck.
	if crowd := float64(areas) / float64(r.Settings.Offers.MostAreas); crowd > 1 {
		patience = math.Floor(patience / (crowd * crowd * crowd))
	}
	return !(float64(r.Attempts-r.Search.LastGainAt) < patience)
}

// searchedFully reports whether later runs may be content with the gap that this one has reached. They may not if its
// deadline or its user has cut the search short.
func (r *Run) searchedFully() bool {
	if r.hasBound() && r.openGap() <= r.standardGap() || r.exhausted() {
		return true
	}
	s := r.Settings.Improve
	return r.Budget.elapsed() >= r.Budget.usualTime() && (!r.doubtful() || r.Search.Fruitless >= s.DoubtfulAttempts)
}

// worthAnotherAttempt is true until the run has converged. A side branch goes on for as long as the main one does, unless its
// attempts call nobody.
func worthAnotherAttempt(b *branch) bool {
	r := b.run
	switch {
	case !b.isMain():
		return b.Attempt.Called
	case !r.converged():
		return true
	case r.Best.Held && r.Attempts == 1 && !r.attemptsAreDear() && !r.Budget.late():
		return true // One unlucky attempt is too little evidence that flows with a wide gap should stay.
	}
	return !r.exhausted() && !r.timeIsUp()
}

func (r *Run) noteGain(b *branch) {
	r.Search.LastGainAt, r.Search.Fruitless, r.Search.Asked, b.Attempt.Gained = r.Attempts, 0, nil, true
	r.Search.VainScouts = 0
}

// noteEnd counts an attempt that has ended by itself.
func (r *Run) noteEnd(b *branch, e event) {
	if !b.Attempt.Improving || e != stuck && (e != finished || !confirms(b.Stage)) {
		return
	}
	b.Attempt.Improving = false
	if r.Search.Ended++; b.Attempt.Gained {
		r.Search.Gained = true
	} else if b.Attempt.Scouted || b.Attempt.Consulting != nil && !b.Market.some(sketched) || !r.Equilibrium.Market.some(r.consulted) {
		r.Search.Fruitless++
	}
}
