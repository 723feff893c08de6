package method

import (
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// An area that loops pass through answers with its market flows as well as its exports. They are further
// rows of the same tables, so every stage treats them as it does exports. This file, firmness.go and
// meshedplan.go have what differs.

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

// steers reports whether the area's dispatch can change its market flows.
func (m *market) steers(a *area) bool { return a.meshed() && !m.coupling.Meshes[a.Index].OneBus }

// joinsNetworks reports whether both ends of a tie steer.
func (m *market) joinsNetworks(tie coupling.Tie) bool {
	return m.steers(m.Areas[tie.Sides[0].Area]) && m.steers(m.Areas[tie.Sides[1].Area])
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
	return m.prices()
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
// Each time that settling has been resumed, they must come nearer.
func (m *market) stillSteering(rounds, resumed int) bool {
	s := m.settings.Kirchhoff
	nearMW := s.StuckMW / math.Pow(4, float64(resumed))
	return rounds < s.SettleRounds && !m.every(func(a *area) bool { return a.StandIn || !m.steers(a) || a.within(nearMW) })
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
