package method

import (
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

const (
	// firmPremium is in typical prices. At first it does not pay for shedding load, and it grows tenfold with each further full call.
	// A period that stays open gains up to mostOwnPremium of its own price.
	firmPremium, mostOwnPremium = 15, 200
	// firmMW is how near an engine comes to a firm target. The narrow bids that show its prices take it that far off.
	firmMW = 0.004
	// After so many full calls to the engines the twins are given up.
	mostFirmCalls = 4
	// The twins have so many rounds, and so long, to come to their targets first.
	mostApproaches, longestApproach = 20, 20 * time.Second
)

// twinClosing takes the place of confirming where engines have twins. Each engine plans once, for firm targets. The flows then
// move to just inside the walls that the answers show, and the engines follow with their unit commitments kept.
type twinClosing struct {
	// AnchorMW are the flows on which the twins agreed after so many Approaches, or nil until then.
	AnchorMW   table.Table
	Approaches int
	Walls      walls
	// Calls counts the times that the mismatch has stopped falling, and Afresh has the areas that plan again for that,
	// as true until they are asked.
	Calls  int
	Afresh map[int]bool
	// EngineRounds counts those in which engines were called, and Waited the others' rounds since the last.
	EngineRounds, Waited int
	// LeastMW is the least mismatch that any has left since the last full call, and Stalls counts those that hardly lowered it.
	LeastMW float64
	Stalls  int
	// Misses counts, for each period, those that have left it open.
	Misses []int
}

// closesByWalls leaves loops and stand-ins to the pump, which an engine follows by redispatching too.
func closesByWalls(b *branch) bool {
	return b.run.usesTwins() && b.Market.every(called) && !b.run.Coupling.Meshed()
}

func startTwinClosing(b *branch) stage {
	none := make(walls, b.run.Coupling.Periods)
	b.Attempt.SettledAgain = true // The twins would only come to the same flows.
	return &twinClosing{Walls: none, Afresh: map[int]bool{}, LeastMW: math.Inf(1), Misses: make([]int, len(none))}
}

func (c *twinClosing) step(b *branch) event {
	r, m := b.run, b.Market
	if c.AnchorMW == nil && c.approach(b) {
		return pending
	}
	if b.StageRounds > 0 {
		if m.every(confirmed) && c.isClosed(m) && r.consider(b, m) {
			return finished
		}
		if b.Stage == nil { // The run has started over.
			return pending
		}
		flowsMW := c.Walls.nearest(m, c.AnchorMW)
		if c.Waited == 0 && c.hasStalled(m, flowsMW) {
			flowsMW = c.startAfresh(b, flowsMW)
		}
		if c.Calls >= mostFirmCalls || holding(b) && (c.Calls > 1 || m.optimalityResidual() > r.allowedGap()) {
			return stuck
		}
		m.setFlows(flowsMW)
	}
	taskFor := func(a *area) *pb.Task { return c.task(b, a) }
	if c.Waited++; c.Waited <= m.settings.Confirm.ExactRounds { // The engines wait until the others have found their own walls.
		b.askOnly(func(a *area) bool { return !r.twinned(a) }, taskFor)
	}
	if len(b.Calls) == 0 {
		c.EngineRounds, c.Waited = c.EngineRounds+1, 0
		b.ask(taskFor)
	}
	if len(b.Calls) == 0 { // Every plan is at its targets.
		b.StageRounds++
	}
	return pending
}

// approach goes on settling until the twins agree to the MW, and reports whether it has opened a round for that. An engine
// would meet a target that is just out of reach at almost any cost.
func (c *twinClosing) approach(b *branch) bool {
	m := b.Market
	if b.Attempt.FromBase == nil && c.Approaches < min(mostApproaches, int(longestApproach/b.run.Budget.roundTime())) {
		if m.clear(); !m.every(func(a *area) bool { return a.within(m.noiseMW(a)) }) {
			c.Approaches++
			b.askAside(m.settleTask)
			return true
		}
	}
	c.AnchorMW = m.coupling.Project(m.FlowsMW)
	m.setFlows(c.AnchorMW)
	return false
}

// isClosed tolerates more as the engines' rounds go on.
func (c *twinClosing) isClosed(m *market) bool {
	return openMW(m) == 0 || c.EngineRounds > 1 && openMW(m) <= toleratedMW/2 || c.EngineRounds > 3 && m.mismatchMW() <= toleratedMW
}

// hasStalled takes in a round of the engines. It reports whether the mismatch has stopped falling, or the walls leave
// the flows nowhere to go.
func (c *twinClosing) hasStalled(m *market, nextMW table.Table) bool {
	const fallingShare, mostStalls, leastMove = 0.7, 3, 0.05
	mismatchesMW := m.mismatchesMW()
	for t := range c.Misses {
		if mismatchesMW.Exceeds(t, 2*firmMW) {
			c.Misses[t]++
		}
	}
	if c.Stalls++; openMW(m) < fallingShare*c.LeastMW {
		c.LeastMW, c.Stalls = openMW(m), 0
	}
	movedMW := nextMW.Minus(m.FlowsMW).Largest()
	return c.Stalls >= mostStalls || c.EngineRounds > 1 && movedMW < leastMove*(mismatchesMW.Largest()-toleratedMW) || c.Stalls > 0 && c.Walls.yielder(m, nextMW, nil) != nil
}

// startAfresh has as few areas choose other unit commitments as leave room between the walls. If that has been tried, or the
// walls are not at fault, every area that has to move does. It returns the flows for that.
func (c *twinClosing) startAfresh(b *branch, flowsMW table.Table) table.Table {
	m, priced, tried := b.Market, b.run.Equilibrium.Market, len(c.Afresh)
	c.Calls, c.LeastMW = c.Calls+1, math.Inf(1)
	for a := c.Walls.yielder(priced, flowsMW, c.Afresh); a != nil; a = c.Walls.yielder(priced, flowsMW, c.Afresh) {
		c.Afresh[a.Index] = true
		c.Walls = c.Walls.without(func(wall coupling.Wall) bool { return wall.Area == a.Index })
		flowsMW = c.Walls.nearest(m, c.AnchorMW)
	}
	if len(c.Afresh) > tried && c.Calls < mostFirmCalls-1 {
		return flowsMW
	}
	for _, a := range m.Areas {
		c.Afresh[a.Index] = true
	}
	c.Walls = c.Walls.without(func(wall coupling.Wall) bool { return !wall.Firm })
	return c.Walls.nearest(m, c.AnchorMW)
}

// openMW sums the mismatches that are more than the engines' noise.
func openMW(m *market) (sum float64) {
	for _, mw := range m.mismatchesMW().Flatten() {
		sum += max(math.Abs(mw)-2*firmMW, 0)
	}
	return sum
}

func (c *twinClosing) task(b *branch, a *area) *pb.Task {
	if a.Confirmed && a.within(firmMW) {
		return nil
	}
	m, s, converged := b.Market, b.run.Settings.Confirm, b.run.Equilibrium.Market.Areas[a.Index].Curve.Multipliers
	premiums := converged.Map(func(_, t int) float64 {
		// In a scarce hour, a few MW at such a multiple of its own price would cost more than all other rounding.
		share := min(math.Pow(s.PremiumGrowth, float64(1+c.Misses[t])), mostOwnPremium)
		premium := firmPremium*m.TypicalPrice + share*m.usualPrice(a, converged, t)
		return min(premium*math.Pow(10, float64(c.Calls)), mostPremium*m.TypicalPrice)
	})
	margins := s.MarginPeriods
	task := &pb.ConfirmTask{
		TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: converged.Flatten(), Premiums: premiums.Flatten(),
		MarginPeriods: margins[min(2*c.Calls, len(margins)-1)], Seed: uint32(c.Calls), Thorough: c.Calls > 0,
		Exact: b.run.twinned(a) && (c.Afresh[a.Index] || a.short()),
	}
	if c.Afresh[a.Index] {
		c.Afresh[a.Index] = false
	}
	return b.confirmTask(a, task)
}

func (c *twinClosing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if m := b.Market; task.GetSettle() != nil {
		m.absorb(a, task.GetSettle().GetTerms(), answer)
		m.rescale(a, func(t int) float64 {
			if slices.ContainsFunc(a.OffMW, func(row []float64) bool { return math.Abs(row[t]) > m.noiseMW(a) }) {
				return 2
			}
			return 1
		})
		return
	}
	b.Market.recordPlan(a, task, answer)
	c.Walls = c.Walls.with(a, task.GetConfirm(), answer.GetSource() != pb.Answer_SOURCE_REDISPATCH)
}
