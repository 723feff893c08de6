package method

import "math"

// An attempt is one passage through the fix, settle and confirm stages. This is what outlives each.
type attempt struct {
	// Number counts the run's earlier attempts.
	Number int
	// Called says that it has waited for some area's answer.
	Called bool
	// Holding says that this one only confirms the base version's flows: see keep.go.
	Holding bool
	// FromBase has the areas that are yet to confirm from the base version's unit commitments.
	FromBase map[int]bool
	// FirstPremium, if set, is the number of usual prices at which confirming starts.
	FirstPremium float64
	// Move is set if it starts from the best agreement.
	Move *move
	// Traded says that its unit commitments were chosen against offers.
	Traded bool
	// Fixed has the areas as settling found them.
	Fixed        []*area
	SettledAgain bool
	// Relieved says that it has confirmed again for the sake of some areas: see relief.go.
	Relieved bool
	// Undeliverable has the periods in which confirmed plans have broken the physical tolerances: see delivery.go.
	Undeliverable []bool
}

// begin replaces the branch's attempt.
func (b *branch) begin(next attempt) {
	b.Attempt = next
	b.Attempt.Undeliverable = make([]bool, b.run.Coupling.Periods)
}

// failedAttempts counts a few of the earlier ones, if none has agreed.
func (b *branch) failedAttempts() int {
	if b.run.Best != nil {
		return 0
	}
	return min(b.Attempt.Number, 3)
}

// startAttempt begins from the converged prices, with nothing fixed but the slow areas' plans.
func startAttempt(b *branch) stage {
	r := b.run
	b.begin(attempt{Number: r.Attempts})
	r.Attempts++
	b.returnToEquilibrium()
	if pinPlans(b); nobodyFixes(b) {
		b.Attempt.SettledAgain = true // There is nobody to fix or to settle.
		return startConfirming(b)
	}
	if onlyTwins(b) {
		return startSettling(b)
	}
	if b.departs() {
		if next := startTrading(b); next != nil {
			return next
		}
	}
	return startDiving(b)
}

// nobodyFixes reports whether every area keeps its units as they are in its plan.
func nobodyFixes(b *branch) bool {
	return b.Market.every(func(a *area) bool { return a.StandIn && !b.replans(a) || b.run.isHeld(a.Index) })
}

// departs reports whether the attempt starts from the best agreement.
func (b *branch) departs() bool {
	return b.Attempt.Number > 0 && b.run.canMove()
}

// startDiving leads into the fix stage.
func startDiving(b *branch) stage {
	r := b.run
	if b.Attempt.Traded = false; b.departs() {
		startMove(b)
	}
	b.Market.stiffen(r.Settings.Fix.Stiffness)
	for _, a := range b.Market.chosen(b.Market.steers) {
		b.Market.stiffenArea(a, r.Settings.Kirchhoff.FixStiffness)
	}
	return startFixing(b)
}

// within reports whether a gap exceeds what no attempt can mend by at most a share of the value traded.
func (r *Run) within(gap, share float64) bool {
	return gap-r.Equilibrium.SlowGap-r.Equilibrium.unavoidable() <= share*r.Equilibrium.ValueTraded
}

func (r *Run) narrow(gap float64) bool { return r.within(gap, r.Settings.Improve.NarrowGap) }

// A run whose gap is wide keeps its best agreement and goes on making attempts. The rest of this file says for how long.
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
	if r.Best.Held && r.Attempts == 1 && !r.attemptsAreDear() && !r.Budget.late() {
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

func (r *Run) attemptsAreDear() bool {
	return r.Budget.dear() || len(r.Names) > r.Settings.Offers.MostAreas
}

// startMoreAttempts has the main branch's next attempt made beside some others, on the areas' spare workers.
func startMoreAttempts(b *branch) stage {
	next := startAttempt(b)
	if b.isMain() && len(b.run.Branches) == 1 {
		for range b.run.Settings.Improve.SideAttempts {
			side := b.fork()
			side.Stage = startAttempt(side)
		}
	}
	return next
}
