package method

import (
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The pump moves each flow to the end that missed it, and takes market flows as they came. Where the result
// is too far from the loop law, it is rerouted. Mostly a circulation does that, which changes no area's
// dispatch. Where a tie or a line is full, net exports and market flows must give way as well, and least
// those that an area has shown it cannot move.
type rerouting struct {
	// NearMW is how far from the law each period may be left. It shrinks where that overloaded a line.
	NearMW []float64
	// Astray has the periods that were too far from it at the last move.
	Astray []bool
	// These count, by area and period, the rounds in which it missed its net export, the split of that
	// between its ties, and its market flows.
	Net, Split, Market table.Table
}

func startRerouting(m *market) *rerouting {
	if !m.coupling.Meshed() {
		return nil
	}
	zeros := func() table.Table { return table.Zeros(len(m.Areas), m.coupling.Periods) }
	return &rerouting{slices.Repeat([]float64{m.settings.Kirchhoff.NearMW}, m.coupling.Periods), nil, zeros(), zeros(), zeros()}
}

// noteMisses takes in a round, before the flows move.
func (r *rerouting) noteMisses(b *branch) {
	m := b.Market
	count := func(misses *float64, missed bool) {
		if missed {
			*misses++
		}
	}
	for _, a := range m.Areas {
		offMW := a.Terms.ExportsMW.Map(a.offTargetMW)
		sizesMW := offMW.Map(func(i, t int) float64 { return math.Abs(offMW[i][t]) })
		for t := range r.NearMW {
			count(&r.Net[a.Index][t], math.Abs(offMW[:a.Ties].Net(t)) > exactMW)
			count(&r.Split[a.Index][t], !m.coupling.Meshes[a.Index].OneBus && sizesMW[:a.Ties].Net(t) > exactMW)
			count(&r.Market[a.Index][t], sizesMW[a.Ties:].Net(t) > overloadMW)
		}
	}
	for t, undeliverable := range b.Undeliverable {
		if undeliverable {
			r.NearMW[t] = 0
		}
	}
	b.Undeliverable = nil
}

// reroute returns flows near the wanted ones that are close enough to the law.
func (r *rerouting) reroute(m *market, wantedMW table.Table) table.Table {
	r.Astray = nil
	physicalMW, curves := m.coupling.Physical(wantedMW), make([]coupling.Curve, len(m.Areas))
	for t, nearMW := range r.NearMW {
		r.Astray = append(r.Astray, !m.tiesDeliver(wantedMW, physicalMW, t, max(nearMW, exactMW/10), overloadMW/4))
	}
	if !slices.Contains(r.Astray, true) {
		return wantedMW
	}
	for i, a := range m.Areas {
		curves[i] = r.reluctance(m, a, m.coupling.Exports(i, wantedMW))
	}
	lawfulMW := m.coupling.ClearPeriods(curves, wantedMW)
	return m.coupling.Project(wantedMW.Map(func(k, t int) float64 {
		if r.Astray[t] {
			return lawfulMW[k][t]
		}
		return wantedMW[k][t]
	}))
}

// reluctance is a curve without prices, whose slopes say how unwilling the area is to leave some exports.
func (r *rerouting) reluctance(m *market, a *area, exportsMW table.Table) coupling.Curve {
	const free, vertical = 1e-6, 1e6
	s := m.settings.Kirchhoff
	firmness := func(misses table.Table, t int) float64 {
		if a.Pinned {
			return vertical
		}
		return min(math.Pow(s.Firming, misses[a.Index][t]), vertical)
	}
	curve := coupling.Curve{ExportsMW: exportsMW, Multipliers: table.Zeros(len(a.Ends), m.coupling.Periods), MarketFlows: len(a.Ends) - a.Ties}
	for t := range r.NearMW {
		curve.Net = append(curve.Net, firmness(r.Net, t))
	}
	curve.Own = exportsMW.Map(func(i, t int) float64 {
		switch tie := m.coupling.Ties[a.Ends[i].Tie]; {
		case tie.Market && m.coupling.Meshes[a.Index].OneBus:
			return vertical * vertical
		case tie.Market:
			return s.MarketFirmness * firmness(r.Market, t)
		case tie.Reactance != 0 && r.Split[a.Index][t] == 0:
			return free
		}
		return firmness(r.Split, t)
	})
	return curve
}
