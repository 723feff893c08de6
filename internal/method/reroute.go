package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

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
	// Cuts has each period's latest.
	Cuts [][]coupling.Cut
}

func startRerouting(m *market) *rerouting {
	if !m.coupling.Meshed() {
		return nil
	}
	zeros := func() table.Table { return table.Zeros(len(m.Areas), m.coupling.Periods) }
	return &rerouting{slices.Repeat([]float64{m.settings.Kirchhoff.NearMW}, m.coupling.Periods), nil, zeros(), zeros(), zeros(), make([][]coupling.Cut, m.coupling.Periods)}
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
	flowsMW := wantedMW.Map(func(k, t int) float64 { return wantedMW[k][t] })
	for t, astray := range r.Astray {
		if astray {
			for k, mw := range m.coupling.ClearWithin(curves, r.Cuts[t], m.settings.Kirchhoff.CutFirmness, wantedMW, t) {
				flowsMW[k][t] = mw
			}
		}
	}
	return m.coupling.Project(flowsMW)
}

// learnCuts takes in an area's latest answer. Where it missed a target in spite of a high premium, it is at
// the edge of what it can do, and the rise in its multipliers is that edge's normal, as in Benders' method.
func (r *rerouting) learnCuts(m *market, a *area, before table.Table, misses []int) {
	s, offMW := m.settings.Kirchhoff, a.Terms.ExportsMW.Map(a.offTargetMW)
	for t := range r.Cuts {
		cut, missed := coupling.Cut{Area: a.Index}, false
		for i, row := range offMW {
			cut.Normal = append(cut.Normal, before[i][t]-a.Latest.Multipliers[i][t])
			missed = missed || math.Abs(row[t]) > exactMW && (i < a.Ties || misses[t] >= s.MissesBeforeCuts)
		}
		if size := floats.Norm(cut.Normal, 2); missed && !a.shortIn(t) && size > 0 {
			for i := range cut.Normal {
				cut.Normal[i] /= size
				cut.MostMW += cut.Normal[i] * a.Latest.ExportsMW[i][t]
			}
			cut.MostMW -= s.CutMarginMW
			r.Cuts[t] = append(r.Cuts[t][max(len(r.Cuts[t])-s.MostCuts, 0):], cut)[max(1-s.MostCuts, 0):]
		}
	}
}

// reluctance is a curve without prices, whose slopes say how unwilling the area is to leave some exports.
func (r *rerouting) reluctance(m *market, a *area, exportsMW table.Table) coupling.Curve {
	const free, vertical = 1e-6, 1e6
	s := m.settings.Kirchhoff
	firmness := func(misses table.Table, t int) float64 {
		if pinned(a) {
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
