package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// closedMW is the mismatch that closing leaves on a tie at most.
const closedMW = 0.05

// closing brings areas with fixed units to the same flows. Each meets its targets if it can, and otherwise shows a wall.
// The flows move to the nearest that are inside all walls. Where those leave no room, the areas bid for changing their
// units, and only the cheapest bids are taken. See walls.go, bids.go and journal/closing.md.
type closing struct {
	Walls []wall
	// ConflictsMW has, for each period, how far the latest clearing's flows pass the walls that begin there.
	ConflictsMW []float64
	// ProbesMW has what every area is asked to export beyond the flows in this round. Probed marks the periods that have had that.
	ProbesMW []float64
	Probed   []bool
	// Misses counts, for each period, the rounds that have left it open. Mended counts, by area, those that have left it short.
	Misses, Mended []int
	// Lingered counts the rounds in a row in which all areas have confirmed, with a mismatch that only the pump would tolerate.
	Lingered int
	Bidding  bidding
}

// closes leaves small studies to the pump. Their few, large units often fit in only one way, which its jumps find.
// So it does loops, round which each area has too many walls to show them one by one.
func closes(b *branch) bool {
	m := b.Market
	rows := m.sum(func(a *area) float64 { return float64(len(a.Ends)) })
	if m.some(banded) && b.run.isSpike(b.run.Equilibrium.Market.largestPrice()) { // What the pump loses there would take minutes to win back.
		rows *= 2
	}
	return int(rows)*m.coupling.Periods >= m.settings.Close.LeastCells && m.every(called) && !b.run.usesTwins() && !m.coupling.Meshed() &&
		b.Attempt.FromBase == nil
}

func startClosing(b *branch) stage {
	m, periods := b.Market, b.run.Coupling.Periods
	m.setFlows(m.coupling.Project(m.FlowsMW))
	return &closing{
		ConflictsMW: make([]float64, periods), ProbesMW: make([]float64, periods), Probed: make([]bool, periods),
		Misses: make([]int, periods), Mended: make([]int, len(m.Areas)), Bidding: bidding{Rises: make([]int, periods)},
	}
}

func (c *closing) step(b *branch) event {
	m, s := b.Market, b.run.Settings.Close
	switch {
	case b.StageRounds == 0:
	case c.Bidding.Conflicts != nil:
		// Bids that have made little room leave nothing new to confirm.
		if c.award(b); c.Bidding.Vain > 0 && c.Bidding.Vain < s.MostVainBids && c.askForBids(b) {
			return pending
		}
	case m.every(confirmed) && m.mismatchMW() <= closedMW && b.run.consider(b, m):
		return b.agreed(m)
	case b.Stage == nil: // The run has started over.
		return pending
	case b.StageRounds >= s.MostRounds || c.Bidding.Vain >= s.MostVainBids || slices.Max(c.Mended) > s.MostMending || c.Lingered >= s.MostLingering:
		return unclosed
	default:
		if c.Lingered++; !m.every(confirmed) || m.mismatchMW() > toleratedMW {
			c.Lingered = 0
		}
		missedMW := c.countMisses(m)
		c.clear(b)
		if c.worthBidding(b, floats.Sum(missedMW)) && c.askForBids(b) {
			return pending
		}
		c.probe(m, missedMW)
	}
	if b.ask(func(a *area) *pb.Task { return c.task(b, a) }); len(b.Calls) == 0 { // Every plan is at its targets.
		b.StageRounds++
	}
	return pending
}

// countMisses returns, for each period, how far the areas' answers are from the flows. After a probe they do not show that.
func (c *closing) countMisses(m *market) []float64 {
	return table.Row(len(c.Misses), func(t int) float64 {
		if c.ProbesMW[t] != 0 {
			return c.ConflictsMW[t]
		}
		mw := m.sum(func(a *area) float64 {
			return floats.Norm(table.Row(len(a.Ends), func(i int) float64 { return a.offTargetMW(i, t) }), 1)
		})
		if mw > closedMW {
			c.Misses[t]++
		}
		return mw
	})
}

// calmPrices splits an area's converged multipliers into an ordinary part, and by how much each period's exceed that. With its
// units fixed, an area's costs do not show a spike. They would all look like walls if they were measured from one.
func calmPrices(b *branch, a *area) (multipliers table.Table, spikes []float64) {
	converged, most := b.run.Equilibrium.Market.Areas[a.Index].Curve.Multipliers, b.run.Settings.Close.CalmPrices*b.Market.TypicalPrice
	spikes = table.Row(b.run.Coupling.Periods, func(t int) float64 {
		return max(floats.Norm(converged.Column(t), math.Inf(1))-most, 0)
	})
	return converged.Map(func(i, t int) float64 { return table.Clamp(converged[i][t], -most, most) }), spikes
}

// withinLimits brings an area's exports within its ties' limits.
func (m *market) withinLimits(a *area, exportsMW table.Table) table.Table {
	return exportsMW.Map(func(i, t int) float64 {
		sign, tie := a.Ends[i].Sign, &m.coupling.Ties[a.Ends[i].Tie]
		return sign * table.Clamp(sign*exportsMW[i][t], tie.LowMW[t], tie.HighMW[t])
	})
}

// withoutWalls is the stage after a failover in which little could be stored. Its walls are soon shown again.
func (c *closing) withoutWalls() stage {
	thin := *c
	thin.Walls, thin.Bidding.Conflicts, thin.Bidding.FromMW, thin.Bidding.Bids = nil, nil, nil, nil
	return &thin
}

// task returns nil if the area's plan is already at its targets.
func (c *closing) task(b *branch, a *area) *pb.Task {
	targetsMW := b.Market.withinLimits(a, a.Terms.ExportsMW.Map(func(i, t int) float64 { return a.Terms.ExportsMW[i][t] + c.ProbesMW[t]/float64(a.Ties) }))
	if a.Confirmed && targetsMW.Minus(a.Latest.ExportsMW).Largest() <= 0.4*closedMW {
		return nil
	}
	s, typical := b.run.Settings.Close, b.Market.TypicalPrice
	multipliers, spikes := calmPrices(b, a)
	task := &pb.ConfirmTask{TargetsMw: targetsMW.Flatten(), Multipliers: multipliers.Flatten(), KeepUnits: true}
	task.Premiums = multipliers.Map(func(_, t int) float64 { // A miss that lasts may be only a dear choice.
		return (s.Premium*typical + 2*spikes[t]) * math.Exp2(float64(min(max(c.Misses[t]-s.PatientMisses, 0), s.MostDoublings)))
	}).Flatten()
	if a.short() || c.switchesFreely(b, a) { // An area that is short has only itself to ask.
		mended, free := c.Mended[a.Index], s.FreePremiums[min(b.StageRounds, len(s.FreePremiums)-1)]
		task.MarginPeriods, task.Seed, task.Thorough = 2<<mended, uint32(mended), mended > 1
		task.TrialPremiums = multipliers.Map(func(i, t int) float64 { return free*typical + math.Abs(multipliers[i][t]) + spikes[t]/2 }).Flatten()
	}
	if a.short() {
		c.Mended[a.Index]++
		c.Walls = slices.DeleteFunc(c.Walls, func(w wall) bool { return w.Area == a.Index })
	}
	return b.confirmTask(a, task)
}

// switchesFreely reports whether the area may change its units without a bid, where that costs little. Among many walls it would search for
// long and gain nothing. A probe is no reason for any switch.
func (c *closing) switchesFreely(b *branch, a *area) bool {
	own := 0
	for _, w := range c.Walls {
		if w.Area == a.Index && !w.Hint {
			own++
		}
	}
	return own <= b.run.Settings.Close.FewWalls && floats.Norm(c.ProbesMW, 1) == 0 && !b.run.slowToDecide(a)
}

func (c *closing) learn(b *branch, a *area, task *pb.Task, answer *pb.Answer) {
	if task.GetConfirm().GetBid() {
		c.Bidding.learn(b, a, task.GetConfirm(), answer)
		return
	}
	b.Market.recordPlan(a, task, answer)
	c.moveWalls(a)
	for _, w := range wallsShown(a, task.GetConfirm(), b.run.Coupling.Periods) {
		w.Round, c.Walls = b.StageRounds, slices.DeleteFunc(c.Walls, w.replaces)
		c.Walls = append(c.Walls, w)
	}
}
