package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// An area that loops pass through answers with its market flows as well as its exports. They are further
// rows of the same tables, so every stage treats them as it does exports. This file has what differs.

// weights has the weight on each row of the area's tables, apart from that on its net export.
func (a *area) weights() table.Table {
	return table.Of(len(a.Ends), len(a.Penalty.Net), func(i, t int) float64 {
		if i < a.Ties {
			return a.firmness(i, t) * a.Penalty.Split[t]
		}
		return a.firmness(i, t) * a.Steering[t] * a.Penalty.Net[t]
	})
}

// meshedCurve is the supply curve of such an area. Pinning it holds only its net export, because the law
// decides how that divides between its ties.
func (m *market) meshedCurve(a *area) coupling.Curve {
	curve := coupling.Curve{
		ExportsMW: a.Curve.ExportsMW, Multipliers: a.Curve.Multipliers, Net: a.Penalty.Net, Split: a.Penalty.Split,
		Own: a.weights(), MarketFlows: len(a.Ends) - a.Ties,
	}
	vertical := slices.Repeat([]float64{m.settings.Penalty.Stiffest * m.openingWeight(a)}, m.coupling.Periods)
	if a.Pinned {
		curve.ExportsMW, curve.Net = a.withNetOf(a.Curve.ExportsMW, a.Latest.ExportsMW.Net), vertical
	}
	for i := a.Ties; i < len(a.Ends) && !m.steers(a); i++ {
		curve.Own[i] = vertical
	}
	return curve
}

// withNetOf shifts the exports on all of the area's ties alike, to another net export.
func (a *area) withNetOf(exportsMW table.Table, netMW func(t int) float64) table.Table {
	return exportsMW.Map(func(i, t int) float64 {
		if i >= a.Ties {
			return exportsMW[i][t]
		}
		return exportsMW[i][t] + (netMW(t)-exportsMW.Net(t))/float64(a.Ties)
	})
}

// followPlan takes the place of pinning for a slow area with market flows. No neighbour could follow its
// plan tie by tie, so it must be called again to confirm. Until then its stand-in keeps near the plan.
func (m *market) followPlan(a *area) {
	a.Pinned, a.Curve.ExportsMW = false, a.withNetOf(a.Curve.ExportsMW, a.Plan.ExportsMW.Net)
	m.stiffenArea(a, m.settings.Kirchhoff.PlanFirmness)
}

// meshedPlanTerms describes the rest of the market to a slow area. It cannot move one tie's flow alone, so it
// is told how its own price would respond to its net export.
func (m *market) meshedPlanTerms(a *area, weight func(slope float64, t int) float64) *pb.Terms {
	stepMW := max(m.settings.SlowAreas.SteepestShare*a.CapacityMW, a.noiseMW())
	pricesAt := func(sign float64) table.Table {
		trial := m.copy()
		moved := trial.Areas[a.Index]
		moved.Pinned = true
		moved.Latest.ExportsMW = a.withNetOf(a.Terms.ExportsMW, func(t int) float64 { return a.Terms.ExportsMW.Net(t) + sign*stepMW })
		trial.clear()
		return moved.Terms.Multipliers
	}
	s, above, below, own := m.settings.Kirchhoff, pricesAt(1), pricesAt(-1), m.copy().Areas[a.Index]
	own.Penalty, own.Firmness, own.Steering = penalty{}, nil, slices.Repeat([]float64{s.PlanSteering}, m.coupling.Periods)
	for t := range m.coupling.Periods {
		now := a.Terms.Multipliers.Net(t)
		slope := weight(min(above.Net(t)-now, now-below.Net(t))/(stepMW*float64(a.Ties)), t)
		// The weights on the ties bear on the net export too.
		net := slope / (1 + s.PlanSplit/float64(a.Ties))
		own.Penalty.Net, own.Penalty.Split = append(own.Penalty.Net, net), append(own.Penalty.Split, s.PlanSplit*net)
	}
	return own.terms()
}

// steers reports whether the area's dispatch can change its market flows.
func (m *market) steers(a *area) bool { return a.meshed() && !m.coupling.Meshes[a.Index].OneBus }

// onTies leaves out the market flows.
func (a *area) onTies(p point) point {
	if p.ExportsMW == nil {
		return p
	}
	return point{p.ExportsMW[:a.Ties], p.Multipliers[:a.Ties]}
}

// lawfulPrices are the proving prices in a grid with loops, where the prices on an area's ties may truly
// differ. An area's split between its ties costs nothing until a line is full, so any error in those
// differences would lower its bound by much. So the market is cleared with nearly flat curves for the split.
func (m *market) lawfulPrices() table.Table {
	s := m.settings.Kirchhoff
	for _, a := range m.Areas {
		a.Curve = a.Latest
		a.Penalty.Split = table.Table{a.Penalty.Split}.Map(func(_, t int) float64 { return s.ProvingSplit * a.Penalty.Split[t] })[0]
	}
	// Flatter curves would lose accuracy. Each clearing from the last one's split does as much as they would.
	for range s.ProvingClearings {
		m.clear()
		for _, a := range m.Areas {
			a.Curve.ExportsMW = slices.Concat(a.withNetOf(a.Terms.ExportsMW, a.Latest.ExportsMW.Net)[:a.Ties], a.Latest.ExportsMW[a.Ties:])
		}
	}
	return m.meanMultipliers()
}

// tradedMW is the area's net export, either way. But the loop law leaves no flow to chance, and what passes
// through an area with a network must be agreed as well. So there it is the sum of the flows, if that is more.
func (m *market) tradedMW(a *area, t int) float64 {
	sumMW := 0.0
	if m.steers(a) {
		for _, i := range m.coupling.Meshes[a.Index].Ends {
			sumMW += math.Abs(a.Terms.ExportsMW[i][t])
		}
	}
	return max(math.Abs(a.Terms.ExportsMW.Net(t)), sumMW)
}

// stillSteering reports whether settling should go on for the sake of the networks on loops. They can be held
// back by many lines at once, and ADMM finds a way between those in quicker rounds than the pump does.
func (m *market) stillSteering(rounds int) bool {
	s := m.settings.Kirchhoff
	return rounds < s.SettleRounds && !m.every(func(a *area) bool { return a.StandIn || !m.steers(a) || a.within(s.SettledMW) })
}

func (a *area) firmness(i, t int) float64 {
	if a.Firmness == nil {
		return 1
	}
	return a.Firmness[i][t]
}

// firmWhereStuck is stiffenWhereStuck for each row by itself. One full line often holds back a single tie
// among dozens, and to stiffen them all for its sake would stop the others from moving.
func (m *market) firmWhereStuck(a *area, wasMW, movedMW table.Table) {
	s := m.settings.Kirchhoff
	a.Straining = false
	a.Firmness = wasMW.Map(func(i, t int) float64 {
		nowMW, beforeMW, firmness := a.OffMW[i][t], wasMW[i][t], a.firmness(i, t)
		switch {
		case math.Abs(beforeMW) > s.StuckMW && nowMW/beforeMW > m.settings.Penalty.StuckShare && math.Abs(movedMW[i][t]) < math.Abs(nowMW)/2:
			a.Straining = a.Straining || firmness > s.StrainingFirmness && math.Abs(nowMW) > s.StrainingMW
			return min(firmness*s.StuckGrowth, s.MostFirmness)
		case nowMW*beforeMW < 0:
			return max(firmness/s.Easing, 1)
		}
		return firmness
	})
}

// straining is a reason to go on pricing. A few MW that are worth little at the present prices may have a true
// price a hundred times as high, and units that are fixed without it leave no way to close them.
func (p *pricing) straining(b *branch) bool {
	return p.Rounds < b.run.Settings.Kirchhoff.StrainingRounds && !b.run.Budget.hurried() &&
		!b.Market.every(func(a *area) bool { return a.StandIn || !a.Straining })
}

// meets reports whether the area's latest answer is at all of a period's targets.
func (a *area) meets(t int) bool {
	for i := range a.Ends {
		if math.Abs(a.offTargetMW(i, t)) > exactMW {
			return false
		}
	}
	return true
}
