package method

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
	// Replanned says that it began with new plans from the integer-only areas.
	Replanned bool
	// Fixed has the areas as settling found them, and Settled as it left them.
	Fixed, Settled []*area
	SettledAgain   bool
	// Relieved says that it has confirmed again for the sake of some areas: see relief.go.
	Relieved bool
	// Resumed counts the returns from confirming to settling, before any agreement.
	Resumed int
}

// startAttempt begins from the converged prices, with nothing fixed but the slow areas' plans.
func startAttempt(b *branch) stage {
	r := b.run
	b.Attempt = attempt{Number: r.Attempts}
	r.Attempts++
	b.returnToEquilibrium()
	if plansAgain(b) {
		return startReplanning(b)
	}
	return startCommitting(b)
}

// startCommitting pins the plans that stay, and has the other areas fix their units.
func startCommitting(b *branch) stage {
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
	return b.Market.every(func(a *area) bool { return a.StandIn || b.run.isHeld(a.Index) })
}

// departs reports whether the attempt starts from the best agreement.
func (b *branch) departs() bool {
	return b.Attempt.Number > 0 && !b.Attempt.Replanned && b.run.canMove()
}

// startDiving leads into the fix stage.
func startDiving(b *branch) stage {
	r := b.run
	if b.Attempt.Traded = false; b.departs() {
		startMove(b)
	}
	b.Market.stiffen(r.Settings.Fix.Stiffness)
	for _, a := range b.Market.Areas {
		if b.Market.steers(a) {
			b.Market.stiffenArea(a, r.Settings.Kirchhoff.FixStiffness)
		}
	}
	return startFixing(b)
}

// within reports whether a gap exceeds what no attempt can mend by at most a share of the value traded.
func (r *Run) within(gap, share float64) bool {
	return gap-r.Equilibrium.SlowGap-r.Equilibrium.unavoidable() <= share*r.Equilibrium.ValueTraded
}
