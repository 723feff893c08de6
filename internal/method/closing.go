package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

const (
	// firmPremium is in usual prices. It grows tenfold with each further full call.
	firmPremium = 100
	// firmMW is how near an engine comes to a firm target. The narrow bids that show its prices take it that far off.
	firmMW = 0.004
	// After so many full calls to the engines the twins are given up.
	mostFirmCalls = 3
)

// closing takes the place of confirming where engines have twins. Each engine plans once, for firm targets. The flows then
// move to just inside the walls that the answers show, and the engines follow with their unit commitments kept.
type closing struct {
	// AnchorMW are the flows on which the twins agreed.
	AnchorMW table.Table
	// Walls has all that are known, and FirmWalls those that had been found before the engines last redispatched.
	Walls, FirmWalls walls
	// Calls counts the times that the mismatch has stopped falling, and Afresh has the areas that are yet to plan again for that.
	Calls  int
	Afresh map[int]bool
	// EngineRounds counts those in which engines were called, and Waited the others' rounds since the last.
	EngineRounds, Waited int
	// LeastMW is the least mismatch that any has left since the last full call, and Stalls counts those that hardly lowered it.
	LeastMW float64
	Stalls  int
}

// closesByWalls leaves loops and stand-ins to the pump, which an engine follows by redispatching too.
func closesByWalls(b *branch) bool {
	return b.run.usesTwins() && b.Market.every(called) && !b.run.Coupling.Meshed()
}

func startClosing(b *branch) stage {
	m, none := b.Market, make(walls, b.run.Coupling.Periods)
	b.Attempt.SettledAgain = true // The twins would only come to the same flows.
	m.setFlows(m.coupling.Project(m.FlowsMW))
	return &closing{AnchorMW: m.FlowsMW, Walls: none, FirmWalls: none, LeastMW: math.Inf(1)}
}

func (*closing) name() stageName { return confirmStage }

func (c *closing) withoutOpenRound() stage { return c }

func (c *closing) step(b *branch) event {
	r, m := b.run, b.Market
	if b.StageRounds > 0 {
		if m.every(confirmed) && c.isClosed(m) && r.consider(b, m) {
			return finished
		}
		if b.Stage == nil { // The run has started over.
			return pending
		}
		if c.Waited == 0 {
			c.noteProgress(m)
		}
		if c.Calls >= mostFirmCalls || holding(b) && (c.Calls > 0 || m.optimalityResidual() > r.allowedGap()) {
			return stuck
		}
		m.setFlows(c.Walls.nearest(m, c.AnchorMW))
	}
	if c.Waited++; c.Waited <= m.settings.Confirm.ExactRounds { // The engines wait until the others have found their own walls.
		b.ask(func(a *area) *pb.Task { return c.task(b, a, !r.twinned(a)) })
	}
	if len(b.Calls) == 0 {
		c.EngineRounds, c.Waited = c.EngineRounds+1, 0
		b.ask(func(a *area) *pb.Task { return c.task(b, a, true) })
	}
	if len(b.Calls) == 0 { // Every plan is at its targets.
		b.StageRounds++
	}
	return pending
}

// isClosed tolerates more as the engines' rounds go on.
func (c *closing) isClosed(m *market) bool {
	return m.mismatchMW() <= 2*firmMW || c.EngineRounds > 1 && m.totalMismatchMW() <= toleratedMW || c.EngineRounds > 3 && m.mismatchMW() <= toleratedMW
}

// noteProgress has the areas that miss decide afresh once the mismatch has stopped falling. The walls of their
// unit commitments go with those.
func (c *closing) noteProgress(m *market) {
	const fallingShare, mostStalls = 0.7, 2
	if mw := m.totalMismatchMW(); mw < fallingShare*c.LeastMW {
		c.LeastMW, c.Stalls = mw, 0
	} else if c.Stalls++; c.Stalls >= mostStalls {
		c.Calls, c.Walls, c.LeastMW, c.Afresh = c.Calls+1, c.FirmWalls, math.Inf(1), map[int]bool{}
		for _, a := range m.Areas {
			c.Afresh[a.Index] = true
		}
	}
}

func (c *closing) task(b *branch, a *area, due bool) *pb.Task {
	if !due || a.Confirmed && a.within(firmMW) {
		return nil
	}
	m, converged := b.Market, b.run.Equilibrium.Market.Areas[a.Index].Curve.Multipliers
	premiums := converged.Map(func(_, t int) float64 {
		return min(firmPremium*math.Pow(10, float64(c.Calls))*m.usualPrice(a, converged, t)/2, mostPremium*m.TypicalPrice)
	})
	margins := m.settings.Confirm.MarginPeriods
	task := &pb.ConfirmTask{
		TargetsMw: a.Terms.ExportsMW.Flatten(), Multipliers: converged.Flatten(), Premiums: premiums.Flatten(),
		MarginPeriods: margins[min(2*c.Calls, len(margins)-1)], Seed: uint32(c.Calls), Thorough: c.Calls > 0,
		Exact: b.run.twinned(a) && (c.Afresh[a.Index] || slices.Contains(a.Shortfall, true)),
	}
	if delete(c.Afresh, a.Index); b.Attempt.FromBase[a.Index] {
		startFromBase(b, a, task)
	}
	return &pb.Task{Kind: &pb.Task_Confirm{Confirm: task}}
}

func (c *closing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	multipliers := a.Latest.Multipliers // A solve under an exact penalty shows no true price.
	b.Market.record(a, answer)
	a.MarginalCosts, a.Latest.Multipliers, a.Confirmed = a.Latest.Multipliers, multipliers, answer.GetStatus() == pb.Answer_STATUS_SOLVED
	c.Walls = c.Walls.with(a, task.GetConfirm(), 1)
	if answer.GetSource() == pb.Answer_SOURCE_ENGINE {
		c.FirmWalls = c.FirmWalls.with(a, task.GetConfirm(), 5)
	}
}
