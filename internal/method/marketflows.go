package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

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
		return a.firmness(i, t) * a.Steering * a.Penalty.Split[t]
	})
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

// steers reports whether the area's dispatch can change its market flows.
func (m *market) steers(a *area) bool { return m.coupling.Meshes[a.Index].Steers() }

// mindsLoopFlows reports whether a circulation can overload something that the area watches.
func (m *market) mindsLoopFlows(a *area) bool {
	mesh := m.coupling.Meshes[a.Index]
	return a.meshed() && !mesh.OneBus || mesh.Outside != nil || mesh.Frozen
}

// lawfulPrices are the proving prices in a grid with loops, where the prices on an area's ties may truly
// differ. An area's split between its ties costs nothing until a line is full, so any error in those
// differences would lower its bound by much. So the market is cleared with nearly flat curves for the split.
func (m *market) lawfulPrices() table.Table {
	s := m.settings.Kirchhoff
	for _, a := range m.Areas {
		a.Curve = a.Latest
		share := s.ProvingSplit
		if m.steers(a) { // The weights on its ties are far stiffer, and are a part of that on its net export.
			a.Penalty.Net = floats.AddScaledTo(make([]float64, m.coupling.Periods), a.Penalty.Net, 1/float64(a.Ties), a.Penalty.Split)
			share *= s.ProvingTies
		}
		a.Penalty.Split, a.Steering = table.Each(a.Penalty.Split, func(weight float64) float64 { return share * weight }), a.Steering/share
	}
	// Flatter curves would lose accuracy. Each clearing from the last one's split does as much as they would.
	for range s.ProvingClearings {
		m.clear()
		for _, a := range m.Areas {
			a.Curve.ExportsMW = slices.Concat(a.withNetOf(a.Terms.ExportsMW, a.Latest.ExportsMW.Net)[:a.Ties], a.Latest.ExportsMW[a.Ties:])
		}
	}
	return m.prices()
}

// carriedMW is the area's net export, either way. But the loop law leaves no flow to chance, and what passes
// through an area with a network must be agreed as well. So there it is the sum of the flows, if that is more.
func (m *market) carriedMW(a *area, t int) float64 {
	sumMW := 0.0
	if m.steers(a) {
		for _, i := range m.coupling.Meshes[a.Index].Ends {
			sumMW += math.Abs(a.Terms.ExportsMW[i][t])
		}
	}
	return max(netMW(a, t), sumMW)
}

func (a *area) meets(rows, t int) bool {
	return floats.Norm(table.Row(rows, func(i int) float64 { return a.offTargetMW(i, t) }), math.Inf(1)) <= exactMW
}

// firmness is the factor on the weight of one of the area's rows.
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
			a.Straining = a.Straining || firmness > s.StrainingFirmness && math.Abs(nowMW) > m.noiseMW(a)
			return min(firmness*s.StuckGrowth, s.MostFirmness)
		case nowMW*beforeMW < 0:
			return max(firmness/s.StuckGrowth, 1)
		}
		return firmness
	})
}

// straining is a reason to go on pricing. A few MW that are worth little at the present prices may have a true
// price a hundred times as high, and units that are fixed without it leave no way to close them.
func (p *pricing) straining(b *branch) bool {
	m, s := b.Market, b.run.Settings.Kirchhoff
	steering := m.with(m.chosen(func(a *area) bool { return called(a) && m.steers(a) }))
	return p.Rounds < s.StrainingRounds && !b.run.Budget.hurried() &&
		(steering.some(func(a *area) bool { return a.Straining }) || b.run.Budget.ManyTies && steering.primalResidual() > s.MismatchTolerance*m.pricingScale())
}

// meshed reports whether the area has rows of market flows, after those of its ties.
func (a *area) meshed() bool { return a.Ties < len(a.Ends) }
