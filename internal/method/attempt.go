package method

// An attempt is one passage through the fix, settle and confirm stages. This is what outlives each.
type attempt struct {
	// Number counts the run's earlier attempts, apart from scouting.
	Number int
	// Called says that it has waited for some area's answer.
	Called bool
	// Improving says that it began with an agreement to better, and has not ended. Gained says that it has clearly done so.
	Improving, Gained bool
	// Holding says that this one only confirms the base version's flows: see keep.go.
	Holding bool
	// FromBase has the areas that are yet to confirm from the base version's unit commitments.
	FromBase map[int]bool
	// FirstPremium, if set, is the number of usual prices at which confirming starts.
	FirstPremium float64
	// Move is set if it starts from the best agreement.
	Move *move
	// Traded says that its unit commitments were chosen against offers, and Scouted by scouting.
	Traded, Scouted bool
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
	b.begin(attempt{Number: r.Attempts, Improving: r.Best != nil})
	b.returnToEquilibrium()
	if followBands(b); b.descends() {
		return startDescent(b)
	} else if r.scouts() {
		return startScouting(b)
	}
	r.Attempts, r.Search.ScoutsInARow = r.Attempts+1, 0
	if pinPlans(b); nobodyFixes(b) {
		b.Attempt.SettledAgain = true // There is nobody to fix or to settle.
		return startConfirming(b)
	}
	if onlyWholePlans(b) {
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
	if b.Attempt.Traded = false; b.departs() && !b.descends() {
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

func (r *Run) attemptsAreDear() bool {
	return r.Budget.dear() || len(r.Names) > r.Settings.Offers.MostAreas
}

// sideAttempts is zero among many areas, and in a large mesh. Each would take as much processor time and memory as the first attempt,
// and one area's luck is lost in the others' bad luck.
func (r *Run) sideAttempts() int {
	if len(r.Names) > r.Settings.Offers.MostAreas || r.Coupling.Meshed() && r.descendsQuickly() {
		return 0
	}
	return r.Settings.Improve.SideAttempts
}

// startMoreAttempts has the main branch's next attempt made beside some others, on the areas' spare workers.
func startMoreAttempts(b *branch) stage {
	next := startAttempt(b)
	if b.isMain() && len(b.run.Branches) == 1 {
		for range b.run.sideAttempts() {
			side := b.fork()
			side.Stage = startAttempt(side)
		}
	}
	return next
}
