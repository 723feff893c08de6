package method

// An attempt is one passage through the fix, settle and confirm stages. This is what outlives each.
type attempt struct {
	// Number counts the run's earlier attempts.
	Number int
	// Holding says that this one only confirms the base version's flows: see keep.go.
	Holding bool
	// FirstPremium, if set, is the number of usual prices at which confirming starts.
	FirstPremium float64
	// Fixed has the areas as settling found them.
	Fixed        []*area
	SettledAgain bool
}

// startAttempt begins from the converged prices, with nothing fixed but the slow areas' plans.
func startAttempt(b *branch) stage {
	r := b.run
	b.Attempt = attempt{Number: r.Attempts}
	r.Attempts++
	b.returnToEquilibrium()
	if b.Market.pinPlans(); b.Market.every(standIn) {
		b.Attempt.SettledAgain = true // There is nobody to fix or to settle.
		return startConfirming(b)
	}
	stiffness := r.Settings.Fix.Stiffness
	b.Market.stiffen(stiffness[b.Attempt.Number%len(stiffness)])
	return startFixing(b)
}

// startMoreAttempts is for a run whose first attempt was not good enough. Each further one ends in other
// unit commitments, so the main branch has some more made beside its own, on the areas' spare workers.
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

// within reports whether a gap exceeds what the slow areas left by at most a share of the value traded.
func (r *Run) within(gap, share float64) bool {
	return gap-r.Equilibrium.SlowGap <= share*r.Equilibrium.ValueTraded
}

// goodEnough reports whether the run's best agreement leaves little to gain.
func goodEnough(b *branch) bool {
	r := b.run
	return r.Best != nil && (!r.gapIsWide() || r.within(r.Best.GapBound, r.Settings.Improve.WideGap))
}

// gapIsWide reports whether the best agreement's gap is above the one that is good enough.
func (r *Run) gapIsWide() bool {
	s := r.Settings.Improve
	return r.Best.GapBound > max(s.GoodEnoughMoney, s.WideGap*r.Equilibrium.ValueTraded)
}

// worthAnotherAttempt weighs a wide gap against the wait. Much of it may be the relaxation's own, so the
// run cannot know that there is anything to gain. Without an agreement it never gives up.
func worthAnotherAttempt(b *branch) bool {
	r := b.run
	if r.Best != nil && r.Best.Held && r.Attempts == 1 && !r.Budget.dear() && !r.Budget.late() {
		return true // One unlucky attempt is too little evidence that flows with a wide gap should stay.
	}
	return r.Best == nil || r.Attempts < r.Settings.Improve.MostAttempts && r.Budget.mayImprove()
}
