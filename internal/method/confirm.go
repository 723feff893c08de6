package method

import (
	"cmp"
	"math"
	"slices"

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
	// Dear says that the open round has a dear call. Stalls counts such rounds in a row, or any if no area has a stand-in,
	// that left no less than the one before, which left StalledMW. Certificate is set while a proof is tried for that reason.
	Dear        bool
	Stalls      int
	StalledMW   float64
	Certificate *certificate
	// Relieving says that the run has an agreement already, and tries to spare some areas its cost: see relief.go.
	Relieving bool
	// Sparing says that Ceiling, in money for a MW, limits the premiums until a pinned area has been called: see sparing.go.
	Sparing bool
	Ceiling float64
}

func startConfirming(b *branch) stage {
	if closesByWalls(b) {
		return startClosing(b)
	}
	b.Market.presumeSlowAreas()
	sparing := mustSpare(b)
	c := &confirming{Pump: startPump(b), PinnedCalls: make([]int, len(b.Market.Areas)), Sparing: sparing}
	if c.Sparing {
		c.Pump.Sharing = nil // It moves the flows a little past an area's answer, which is onto the next step.
	}
	return c
}

func (*confirming) name() stageName { return confirmStage }

func (c *confirming) step(b *branch) event {
	m, certificate := b.Market, c.Certificate
	if c.Certificate = nil; certificate.proves(b) {
		return infeasible
	}
	if b.StageRounds > 0 {
		if m.every(confirmed) && m.mismatchMW() <= toleratedMW && b.run.consider(b, m) && (closeEnough(b) || mustRelieveNow(b)) {
			return b.agreed(m)
		}
		if len(b.Calls) > 0 || b.Stage == nil { // The areas are checking their lines, or the run has started over.
			return pending
		}
		if worthResuming(b) {
			return unsettled
		}
		if c.Pump.inVain(b) && !c.nearlyClosedRoundSlowArea(b) {
			b.run.Stuck = b.run.Stuck || !holding(b)
			return stuck
		}
		if c.noteMiss(b); c.triesAProof(b) {
			return pending
		}
		returnsMW := c.returnsMW(b)
		if c.Pump.stroke(b); returnsMW.Largest() > 0 {
			c.Pump.moveFlows(b, func(k, t int) float64 { return returnsMW[k][t] })
		}
	}
	c.MismatchMW = m.totalMismatchMW()
	c.noteCeiling(b)
	// A pinned area's calls are dear, so it waits until the others have confirmed.
	taskFor := func(a *area) *pb.Task { return c.task(b, a) }
	if !c.nearlyClosedRoundSlowArea(b) || b.StageRounds < c.PinnedRound+b.run.Settings.Confirm.ExactRounds {
		b.ask(ofCalled(taskFor))
	}
	if len(b.Calls) == 0 {
		pinEngines(b)
		b.ask(taskFor)
		c.PinnedRound = b.StageRounds
	}
	c.Dear = slices.ContainsFunc(m.Areas, func(a *area) bool {
		return b.Calls[a.Index] != nil && (b.run.Budget.dearToCall(a.Index) || b.run.Budget.roundsAreLong())
	})
	if len(b.Calls) == 0 { // Every plan is at its targets.
		if b.run.consider(b, m) {
			return b.agreed(m)
		}
		b.StageRounds++
	}
	return pending
}

// nearlyClosedRoundSlowArea reports whether little more than a call to a slow network on a loop is lacking. The
// last kilowatts take the others dozens of rounds there, and that call would move the flows again anyway.
func (c *confirming) nearlyClosedRoundSlowArea(b *branch) bool {
	m := b.Market
	waiting := func(a *area) bool {
		return a.StandIn && m.steers(a) && !a.Confirmed && c.PinnedCalls[a.Index] < m.settings.Kirchhoff.MostSlowConfirmations
	}
	return b.run.Best == nil && slices.ContainsFunc(m.Areas, waiting) && m.mismatchMW() <= 2*toleratedMW
}

func confirmed(a *area) bool { return a.Confirmed }

// closeEnough reports whether a tolerable mismatch is not worth more rounds.
func closeEnough(b *branch) bool {
	m, s := b.Market, b.run.Settings.Confirm
	return m.mismatchMW() <= exactMW || b.StageRounds >= s.StrictRounds ||
		b.StageRounds >= s.ExactRounds && m.totalMismatchMW() <= toleratedMW
}

// task returns nil if the area's plan is already at its targets.
func (c *confirming) task(b *branch, a *area) *pb.Task {
	if a.Confirmed && (a.within(exactMW/2) || a.StandIn && a.within(toleratedMW/2)) {
		return nil
	}
	s := b.run.Settings.Confirm
	multipliers, premiums := c.offer(b, a)
	if a.StandIn {
		c.PinnedCalls[a.Index]++
	}
	if a.Pinned { // A quick engine is one of the others, whose time to follow a pinned area must run out.
		c.Pump.HeldUntil = b.StageRounds + b.run.Settings.SlowAreas.HeldRounds
	}
	try := b.StageRounds / s.RoundsPerTry
	task := &pb.ConfirmTask{
		TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: multipliers.Flatten(), Premiums: premiums.Flatten(),
		MarginPeriods: s.MarginPeriods[try%len(s.MarginPeriods)], Seed: uint32(try), Thorough: b.StageRounds >= s.StrictRounds,
		Exact: (b.StageRounds+1)%s.StrictRounds == 0 && !b.run.Budget.hurried(),
	}
	if b.Attempt.FromBase[a.Index] {
		startFromBase(b, a, task)
	}
	return &pb.Task{Kind: &pb.Task_Confirm{Confirm: task}}
}

// offer returns the multipliers and the premiums under which the area is to confirm.
//
// Together they span a range of marginal costs within which it meets a target. That range holds the
// area's converged price and its latest, or a wrong price would tempt it away by thousands of MW, and
// the period's premium beyond both.
func (c *confirming) offer(b *branch, a *area) (multipliers, premiums table.Table) {
	r, s := b.run, b.run.Settings.Confirm
	converged, latest := r.Equilibrium.Market.Areas[a.Index].Curve.Multipliers, b.tempered(a)
	least := math.Pow(r.Settings.SlowAreas.Premium, float64(c.PinnedCalls[a.Index]))
	if !c.Relieving || b.StageRounds > 0 { // Otherwise there is no mismatch yet, and the area is meant to make one.
		least = max(least, s.NegligibleShare*r.Equilibrium.ValueTraded/(b.Market.TypicalPrice*max(c.MismatchMW, toleratedMW)))
	}
	most := mostPremium
	if b.Market.steers(a) {
		most = mostSteeringPremium
	}
	beyond := func(i, t int) float64 {
		premium := max(cmp.Or(b.Attempt.FirstPremium, 1)*math.Pow(s.PremiumGrowth, float64(max(c.Pump.Misses[t], c.Pump.LeastMisses))), least)
		if i >= a.Ties { // A market flow need only be near its target, but must stay in a closed period or a slow area's second call.
			if c.PinnedCalls[a.Index] == 0 && (!a.Confirmed || !a.meets(t)) {
				premium = r.Settings.Kirchhoff.PremiumShare * min(math.Pow(s.PremiumGrowth, float64(c.Pump.Misses[t])), most)
			}
		} else if other, _ := b.Market.neighbour(a, i); pinned(other) && !a.Pinned {
			// To call that area again would be dear. But if the others cannot close a gap, it must take it.
			if premium *= r.Settings.SlowAreas.Premium; b.StageRounds > c.Pump.HeldUntil {
				premium = 1
			}
		}
		if a.IntegerOnly {
			premium = c.enginePremium(b, a)
		}
		usual := b.Market.TypicalPrice + s.OwnPriceShare*math.Abs(converged[i][t])
		return min(c.underCeiling(b, a, premium, usual)*usual, most*b.Market.TypicalPrice)
	}
	latest = c.withoutStrain(b, a, converged, latest)
	multipliers = latest.Map(func(i, t int) float64 {
		pushes := c.Pump.Pushes[a.Ends[i].Tie][t]
		return (converged[i][t]+latest[i][t])/2 + beyond(i, t)*pushes/(math.Abs(pushes)+1)*s.Tilt
	})
	premiums = latest.Map(func(i, t int) float64 { return math.Abs(converged[i][t]-latest[i][t])/2 + beyond(i, t) })
	return multipliers, premiums
}

func (c *confirming) learn(b *branch, a *area, _ *pb.Task, answer *pb.Answer) {
	multipliers := a.Latest.Multipliers // A solve under an exact penalty shows no true price.
	if b.Market.record(a, answer); b.Market.steers(a) {
		c.Pump.Rerouting.learnCuts(b.Market, a, multipliers, c.Pump.Misses)
	}
	a.MarginalCosts = a.Latest.Multipliers
	a.Latest.Multipliers, a.Confirmed = multipliers, answer.GetStatus() == pb.Answer_STATUS_SOLVED
}
