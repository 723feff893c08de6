package method

import "math"

// A run whose gap is wide keeps its best agreement and goes on making attempts. This file says for how long.
// journal/improving.md has the measurements.

// goodEnoughGap is the gap at which the run has no reason to go on, in money.
func (r *Run) goodEnoughGap() float64 {
	s := r.Settings.Improve
	return max(s.GoodEnoughMoney, s.WideGap*r.Equilibrium.ValueTraded)
}

func (r *Run) gapIsWide() bool { return r.Best.provenGap() > r.goodEnoughGap() }

// goodEnough reports whether the run's cheapest agreement leaves little for an attempt to gain.
func goodEnough(b *branch) bool {
	r := b.run
	return r.Best != nil && r.LeastGap-r.Best.Unavoidable-r.Equilibrium.SlowGap <= r.goodEnoughGap()
}

// worthAnotherAttempt is true until many attempts in a row have gained nothing. Much of a wide gap may be
// the relaxation's own, so only that, or the time, can say when to stop. Without an agreement the run never
// gives up, and a side branch goes on for as long as the main one does, unless its attempts call nobody.
func worthAnotherAttempt(b *branch) bool {
	r, s := b.run, b.run.Settings.Improve
	if !b.isMain() {
		return b.Attempt.Called
	}
	if r.Best == nil {
		return true
	}
	if r.Best.Held && r.Attempts == 1 && !r.Budget.dear() && !r.Budget.late() {
		return true // One unlucky attempt is too little evidence that flows with a wide gap should stay.
	}
	patience := min(s.Patience*r.Best.provenGap()/r.goodEnoughGap(), float64(s.MostFailures))
	// Few areas have few schedules to try, and trading finds the good ones sooner than moves do.
	areas := len(r.Names)
	if patience = min(patience, float64(areas*areas*r.Settings.Offers.FailuresAnArea)); len(r.traders()) == areas {
		patience = min(patience, float64(areas*r.Settings.Offers.FailuresAnArea))
	}
	// A move changes every area at once. Among very many, one area's luck is lost in the others' bad luck.
	if crowd := float64(areas) / float64(r.Settings.Offers.MostAreas); crowd > 1 {
		patience = math.Floor(patience / (crowd * crowd * crowd))
	}
	return float64(r.Attempts-r.LastGainAt) < patience && r.Budget.mayImprove()
}

// startMoreAttempts has the main branch's next attempt made beside some others, on the areas' spare workers.
func startMoreAttempts(b *branch) stage {
	next := startAttempt(b)
	startSideAttempts(b)
	return next
}

func startSideAttempts(b *branch) {
	if b.isMain() && len(b.run.Branches) == 1 {
		for range b.run.Settings.Improve.SideAttempts {
			side := b.fork()
			side.Stage = startAttempt(side)
		}
	}
}
