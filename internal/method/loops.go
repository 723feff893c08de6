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

// learnCongestion marks the periods in which the area's latest prices show that it cares how its export is split.
func (m *market) learnCongestion(a *area) {
	congested := make([]bool, m.coupling.Periods)
	copy(congested, a.Congested)
	for t := range congested {
		congested[t] = congested[t] || m.mindsItsSplit(a, t)
	}
	a.Congested = congested
}

// mindsItsSplit reports whether the area would gain by passing power from one tie to another, as across a full line. Losses make
// a tie's price depend on its direction, so such a tie counts only in that of its flow. At a negative price they are a gain too.
func (m *market) mindsItsSplit(a *area, t int) bool {
	sells, buys := math.Inf(1), math.Inf(-1)
	for i, end := range a.Ends {
		tie, mw, price := &m.coupling.Ties[end.Tie], a.Latest.ExportsMW[i][t], -a.Latest.Multipliers[i][t]
		if tie.IsControllable() && (tie.LossFactor == 0 || mw > exactMW) {
			sells = min(sells, price)
		}
		if tie.IsControllable() && (tie.LossFactor == 0 || mw < -exactMW) {
			buys = max(buys, price)
		}
	}
	return buys > sells && !m.alike(buys, sells, m.settings.Price.SamePrice)
}

// withoutLoops returns the market's flows without the loops that pass only through the chosen areas.
func (m *market) withoutLoops(chosen func(*area) bool) table.Table {
	return m.coupling.WithoutLoops(m.FlowsMW, func(i, t int) bool { return chosen(m.Areas[i]) && m.Areas[i].hasOnePrice(t) })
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
