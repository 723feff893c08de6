package method

import (
	"math"

	"tieline/internal/method/table"
)

// A flow round a loop of ties usually costs nothing, so ADMM leaves whatever its first rounds put there.
// But the loop may also relieve an area's network, which the coordinator cannot see. The areas' prices
// tell the two cases apart: an area that quotes the same price on its ties does not care how its export is
// split between them. A loop is removed if that holds at every area on its way. If an area's network then
// objects, its next prices differ, and the clearing brings back as much of the loop as is useful. It then counts
// as congested for the rest of the run, or the loop would be removed and brought back again and again.

// quotesAlike reports whether the area's latest prices show it indifferent between two ties. They cannot show
// that for a tie with a reactance, whose flow follows Kirchhoff's laws.
func (m *market) quotesAlike(a *area, i, j, t int) bool {
	ties, prices := m.coupling.Ties, a.Latest.Multipliers
	return ties[a.Ends[i].Tie].IsControllable() && ties[a.Ends[j].Tie].IsControllable() && m.alike(prices[i][t], prices[j][t], m.settings.Price.SamePrice)
}

// learnCongestion marks the periods in which the area's latest prices differ between ties whose flows are free to choose.
func (m *market) learnCongestion(a *area) {
	congested, last := make([]bool, m.coupling.Periods), -1
	copy(congested, a.Congested)
	for i, end := range a.Ends {
		if tie := m.coupling.Ties[end.Tie]; tie.IsControllable() && tie.LossFactor == 0 {
			for t := range congested {
				congested[t] = congested[t] || last >= 0 && !m.quotesAlike(a, i, last, t)
			}
			last = i
		}
	}
	a.Congested = congested
}

// withoutLoops returns the market's flows without the loops that pass only through the chosen areas.
func (m *market) withoutLoops(chosen func(*area) bool) table.Table {
	return m.coupling.WithoutLoops(m.FlowsMW, func(i, t int) bool {
		return chosen(m.Areas[i]) && m.Areas[i].hasOnePrice(t) && !m.gainsByLosses(m.Areas[i], t)
	})
}

// gainsByLosses says whether an area has a tie with losses at a negative price. A loop then pays, and to remove it
// in every round would keep the prices from converging.
func (m *market) gainsByLosses(a *area, t int) bool {
	for i := range a.Ties {
		if m.coupling.Ties[a.Ends[i].Tie].LossFactor*a.Latest.Multipliers[i][t] > 0 {
			return true
		}
	}
	return false
}

func (a *area) hasOnePrice(t int) bool { return a.Congested != nil && !a.Congested[t] }

// removeLoops moves the areas' curves and answers along with their targets, since by their own prices the
// moved answers are just as good.
func (m *market) removeLoops(chosen func(*area) bool) {
	flowsMW := m.withoutLoops(chosen)
	loopsMW := m.FlowsMW.Minus(flowsMW)
	if loopsMW.Largest() == 0 {
		return
	}
	for _, a := range m.Areas {
		byMW := m.coupling.Exports(a.Index, loopsMW)
		a.Curve.ExportsMW, a.Latest.ExportsMW = a.Curve.ExportsMW.Minus(byMW), a.Latest.ExportsMW.Minus(byMW)
	}
	m.setFlows(flowsMW)
}

// movable is false for an area whose latest answer has a validated plan behind it.
func movable(a *area) bool { return !a.Pinned && !a.Confirmed }

// forcedMW adds up, for each period, the least flows that the ties allow. Those may have sent power round a loop. Since that costs
// nothing, it would be kept for ever, so a version's flows are given up once less is forced.
func (r *Run) forcedMW(withRamps bool) []float64 {
	c := r.Coupling
	leastMW := table.Of(len(c.Ties), c.Periods, func(k, t int) float64 { return table.Clamp(0, c.Ties[k].LowMW[t], c.Ties[k].HighMW[t]) })
	if withRamps {
		leastMW = c.Project(leastMW)
	}
	return table.Row(c.Periods, leastMW.Map(func(k, t int) float64 { return math.Abs(leastMW[k][t]) }).Net)
}
