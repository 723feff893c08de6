package method

import (
	"cmp"
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// The second promise allows the ends of a tie to differ by 0.5 MW. That is not free energy: the run
// aims at exactMW, and takes toleratedMW only when more rounds do no better.
const (
	exactMW     = 1e-3
	toleratedMW = 0.25
)

// These are in typical prices. Solvers lose their accuracy beyond them, and sooner with market flows,
// since a full line multiplies a premium many times.
const mostPremium, mostSteeringPremium = 1e6, 1e4

// confirming has every area come as near to its targets as is worth a premium, and validate that plan.
// Between rounds the pump moves the flows, until all areas have confirmed the same ones.
type confirming struct {
	Pump pump
	// MismatchMW is the sum over all ties and periods, before the present round.
	MismatchMW float64
	// PinnedCalls counts the calls in this stage to each area that has a stand-in.
	PinnedCalls []int
	// MissedMW is the mismatch that the last round of such calls left.
	MissedMW    float64
	PinnedRound int
	// SlowCalls counts those to a slow solver, also behind a band. The last was in SlowRound, and the one before left SlowMissMW.
	SlowCalls, SlowRound int
	SlowMissMW           float64
	// Stalls counts such rounds in a row that have closed nothing: see certificate.go.
	Stalls      int
	TriedAProof bool
	// Circling says that the attempt is to be given up, once a proof has been tried.
	Circling bool
	// Strains has, by area, what its dearest MW cost the first time that these flows were confirmed: see relief.go.
	Strains []float64
}

func startConfirming(b *branch) stage {
	if closesByWalls(b) {
		return startTwinClosing(b)
	} else if closes(b) {
		return startClosing(b)
	}
	return startPumping(b)
}

func startPumping(b *branch) stage {
	presumeSlowAreas(b)
	return &confirming{Pump: startPump(b), PinnedCalls: make([]int, len(b.Market.Areas))}
}

func (c *confirming) step(b *branch) event {
	m := b.Market
	if c.MismatchMW = m.totalMismatchMW(); b.StageRounds > 0 {
		closed := m.every(confirmed) && m.mismatchMW() <= toleratedMW
		switch {
		case closed && needsRelief(b) && b.run.consider(b, m):
			return strained
		case closed && b.Stage != nil && b.run.consider(b, m) && closeEnough(b):
			return b.agreed(m)
		case b.waiting() || b.Stage == nil: // The areas are checking their lines, or the run has started over.
			return pending
		}
		c.Circling = c.Circling || c.circlesRoundSlowArea(b)
		if c.noteMiss(b); c.triesAProof(b) {
			return pending
		}
		if c.Circling || heldTooDearly(b) || c.Pump.inVain(b) && !c.nearlyClosedRoundSlowArea(b) {
			return stuck
		}
		c.Pump.stroke(b)
	}
	// A pinned area's calls are dear, so it waits until the others have confirmed.
	taskFor := func(a *area) *pb.Task { return c.task(b, a) }
	if !c.nearlyClosedRoundSlowArea(b) || b.StageRounds < c.PinnedRound+b.run.Settings.Confirm.ExactRounds {
		b.askOnly(func(a *area) bool { return !a.Pinned }, taskFor)
	}
	if holding(b) && b.StageRounds <= 1 && b.waiting() { // Its flows are known, so it need not wait for the others.
		b.askMeanwhile(taskFor)
	}
	if !b.waiting() && !b.awaitLateCalls() {
		b.ask(taskFor)
		c.PinnedRound = b.StageRounds
	}
	if len(b.Calls) == 0 { // Every plan is at its targets.
		if b.run.consider(b, m) {
			return b.agreed(m)
		}
		b.StageRounds++
	}
	return pending
}

// circlesRoundSlowArea reports whether yet another call to a lone slow area has failed to halve the mismatch, and there is
// still time to scout. The pump's own patience is counted in rounds, and would outlast the deadline.
func (c *confirming) circlesRoundSlowArea(b *branch) bool {
	r, slow := b.run, b.Market.chosen(b.run.slowToDecide)
	if r.Best != nil || holding(b) || len(slow) != 1 || c.SlowRound != b.StageRounds {
		return false
	}
	failed := !slow[0].Confirmed || c.MismatchMW > max(c.SlowMissMW/2, 2*toleratedMW)
	c.SlowMissMW = c.MismatchMW
	return failed && c.SlowCalls >= r.Settings.SlowAreas.PumpCalls && r.canScout() && r.Budget.spare() > 2*r.Budget.slowestCall()
}

// nearlyClosedRoundSlowArea reports whether little more than a call to a slow area is lacking. The
// last kilowatts can take the others dozens of rounds, and that call would move the flows again anyway.
func (c *confirming) nearlyClosedRoundSlowArea(b *branch) bool {
	m := b.Market
	waiting := func(a *area) bool {
		return a.Pinned && !a.Confirmed && c.PinnedCalls[a.Index] < m.settings.Time.LaterCalls
	}
	return b.run.Best == nil && m.some(waiting) && m.mismatchMW() <= 2*toleratedMW
}

func confirmed(a *area) bool { return a.Confirmed }

func atTargets(a *area) bool {
	return a.Confirmed && (a.within(exactMW/2) || (a.StandIn || a.Pinned) && a.within(toleratedMW/2))
}

// closeEnough reports whether a tolerable mismatch is not worth more rounds.
func closeEnough(b *branch) bool {
	m, s := b.Market, b.run.Settings.Confirm
	if b.firmsToPlans() && m.mismatchMW() <= closedMW { // Firming takes as much. Each round here takes seconds, and gains only kW.
		return true
	}
	return m.mismatchMW() <= exactMW || b.StageRounds >= s.StrictRounds ||
		b.StageRounds >= s.ExactRounds && m.totalMismatchMW() <= toleratedMW
}

// task returns nil if the area's plan is already at its targets.
func (c *confirming) task(b *branch, a *area) *pb.Task {
	if atTargets(a) {
		return nil
	}
	s := b.run.Settings.Confirm
	multipliers, premiums := c.offer(b, a)
	if a.Pinned {
		c.PinnedCalls[a.Index]++
		c.Pump.HeldUntil = b.StageRounds + b.run.Settings.SlowAreas.HeldRounds
	}
	try := b.StageRounds / s.RoundsPerTry
	if b.run.Budget.anySlow() { // A first try spares the solvers, at the cost of rounds.
		try++
	}
	task := &pb.ConfirmTask{
		TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: multipliers.Flatten(), Premiums: premiums.Flatten(),
		MarginPeriods: s.MarginPeriods[try%len(s.MarginPeriods)], Seed: uint32(try), Thorough: b.StageRounds >= s.StrictRounds,
		Exact: (b.StageRounds+1)%s.StrictRounds == 0 && !b.run.Budget.hurried(),
	}
	return b.confirmTask(a, task)
}

// offer returns the multipliers and the premiums under which the area is to confirm.
//
// Together they span a range of marginal costs within which it meets a target. That range holds the
// area's converged price and its latest, or a wrong price would tempt it away by thousands of MW, and
// the period's premium beyond both.
func (c *confirming) offer(b *branch, a *area) (multipliers, premiums table.Table) {
	r, s := b.run, b.run.Settings.Confirm
	converged, latest := r.Equilibrium.Market.Areas[a.Index].Curve.Multipliers, b.tempered(a)
	least, negligible := math.Pow(r.Settings.SlowAreas.Premium, float64(c.PinnedCalls[a.Index])), 0.0
	if c.MismatchMW > exactMW || !b.Market.some(integerOnly) && !b.Attempt.Relieved { // Otherwise there is no mismatch yet, and the area is meant to make one.
		negligible = s.NegligibleShare * r.Equilibrium.ValueCarried / max(c.MismatchMW, toleratedMW)
		if a.IntegerOnly && a.Pinned { // A lesser premium would leave misses that are within the engine's own tolerance.
			negligible *= r.Settings.SlowAreas.Premium
		}
	}
	most := mostPremium
	if b.Market.steers(a) {
		most = mostSteeringPremium
	}
	beyond := func(i, t int) float64 {
		usual := b.Market.TypicalPrice + s.OwnPriceShare*math.Abs(converged[i][t])
		premium := max(cmp.Or(b.Attempt.FirstPremium, 1)*math.Pow(s.PremiumGrowth, c.Pump.rises(a, t, len(b.Market.Areas))), least, negligible/usual)
		if i >= a.Ties { // A market flow need only be near its target, but must stay in a closed period or a slow area's second call.
			if c.PinnedCalls[a.Index] == 0 && (!a.Confirmed || !a.meets(len(a.Ends), t)) {
				premium = r.Settings.Kirchhoff.PremiumShare * min(math.Pow(s.PremiumGrowth, float64(c.Pump.Misses[t])), most)
			}
		} else if other, _ := b.Market.neighbour(a, i); pinned(other) && !a.Pinned {
			// To call that area again would be dear. But if the others cannot close a gap, it must take it.
			if premium *= r.Settings.SlowAreas.Premium; b.StageRounds > c.Pump.HeldUntil {
				premium = 1
			}
		}
		if a.IntegerOnly && a.Pinned && c.PinnedCalls[a.Index] == 0 { // So the flows can move to what it finds dear to change.
			premium = 1
		}
		return min(c.inRelief(a, t, premium*usual), most*b.Market.TypicalPrice)
	}
	multipliers = latest.Map(func(i, t int) float64 {
		pushes := c.Pump.Pushes[a.Ends[i].Tie][t]
		return (converged[i][t]+latest[i][t])/2 + beyond(i, t)*pushes/(math.Abs(pushes)+1)*s.Tilt
	})
	premiums = latest.Map(func(i, t int) float64 { return math.Abs(converged[i][t]-latest[i][t])/2 + beyond(i, t) })
	return multipliers, premiums
}

func (c *confirming) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	b.Market.recordPlan(a, task, answer)
	if b.run.slowToDecide(a) && !b.run.twinned(a) && !task.InBand {
		c.SlowCalls, c.SlowRound = c.SlowCalls+1, b.StageRounds
	}
	// A miss under a soft premium shows no wall.
	if c.Pump.Walls != nil && (c.PinnedCalls[a.Index] > 1 || !a.Pinned && b.StageRounds+1 >= c.Pump.HeldUntil) {
		c.Pump.Walls = c.Pump.Walls.with(a, task.GetConfirm(), true)
	}
}

// recordPlan leaves the area's prices as they were, since a solve under an exact penalty shows no true ones.
func (m *market) recordPlan(a *area, task *pb.Task, answer *pb.Answer) {
	multipliers := a.Latest.Multipliers
	m.record(a, answer)
	a.MarginalCosts, a.Latest.Multipliers, a.Confirmed = a.Latest.Multipliers, multipliers, answer.GetStatus() == pb.Answer_STATUS_SOLVED
	a.DearestCost = dearestOwnCost(a.MarginalCosts, task.GetConfirm(), m.coupling.Periods)
}

// dearestOwnCost leaves out the periods in which an area is at a step in its costs, where its marginal costs only repeat the premium.
func dearestOwnCost(marginalCosts table.Table, task *pb.ConfirmTask, periods int) (dearest float64) {
	likeShare := 0.01
	if task.GetAfresh() { // Its answer has only two digits.
		likeShare = 0.05
	}
	for t := 0; task != nil && t < periods; t++ {
		largest, atStep := 0.0, false
		for i, row := range marginalCosts {
			offered, premium := task.GetMultipliers()[i*periods+t], task.GetPremiums()[i*periods+t]
			largest, atStep = max(largest, math.Abs(row[t])), atStep || math.Abs(math.Abs(row[t]-offered)-premium) <= likeShare*premium
		}
		if !atStep {
			dearest = max(dearest, largest)
		}
	}
	return dearest
}
