package method

import (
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
			return a.Penalty.Split[t]
		}
		return a.Steering[t] * a.Penalty.Net[t]
	})
}

// meshedCurve is the supply curve of such an area. If it is pinned, its dispatch cannot change, but the law
// still decides how its net export divides between its AC ties.
func (m *market) meshedCurve(a *area) coupling.Curve {
	curve := coupling.Curve{
		ExportsMW: a.Curve.ExportsMW, Multipliers: a.Curve.Multipliers, Net: a.Penalty.Net, Split: a.Penalty.Split,
		Own: a.weights(), MarketFlows: len(a.Ends) - a.Ties,
	}
	vertical := slices.Repeat([]float64{m.settings.Penalty.Stiffest * m.openingWeight(a)}, m.coupling.Periods)
	if a.Pinned {
		curve.ExportsMW, curve.Net = a.Latest.ExportsMW, vertical
	}
	for i, end := range a.Ends {
		if tie := m.coupling.Ties[end.Tie]; a.Pinned && tie.Reactance == 0 || tie.Market && m.coupling.Meshes[a.Index].OneBus {
			curve.Own[i] = vertical
		}
	}
	return curve
}

// meshedPlanTerms describes the rest of the market to a slow area. It cannot move one tie's flow alone, so it
// is told how its own price would respond to its net export.
func (m *market) meshedPlanTerms(a *area, weight func(slope float64, t int) float64) *pb.Terms {
	stepMW := m.settings.SlowAreas.SteepestShare * a.CapacityMW
	pricesAt := func(sign float64) table.Table {
		trial := m.copy()
		moved := trial.Areas[a.Index]
		moved.Pinned, moved.Latest.ExportsMW = true, a.Terms.ExportsMW.Map(func(i, t int) float64 {
			if slices.Contains(m.coupling.Meshes[a.Index].Ends, i) {
				return a.Terms.ExportsMW[i][t] + sign*stepMW/float64(len(a.Ends)-a.Ties)
			}
			return a.Terms.ExportsMW[i][t]
		})
		trial.clear()
		return moved.Terms.Multipliers
	}
	above, below, own := pricesAt(1), pricesAt(-1), m.copy().Areas[a.Index]
	own.Penalty = penalty{}
	for t := range m.coupling.Periods {
		i := m.coupling.Meshes[a.Index].Ends[0]
		now := a.Terms.Multipliers[i][t]
		net := weight(min(above[i][t]-now, now-below[i][t])/stepMW, t)
		own.Penalty.Net, own.Penalty.Split = append(own.Penalty.Net, net), append(own.Penalty.Split, m.settings.SlowAreas.SplitShare*net)
	}
	return own.terms()
}

// steer changes the weights on the area's market flows, from what they were under earlier weights on its net export.
func (m *market) steer(a *area, net []float64, changed func(weight float64, t int) float64) {
	s := m.settings.Kirchhoff
	if a.Steering = slices.Clone(a.Steering); a.meshed() && !m.coupling.Meshes[a.Index].OneBus {
		for t, was := range a.Steering {
			a.Steering[t] = table.Clamp(changed(was*net[t], t)/a.Penalty.Net[t], s.LeastSteering, s.MostSteering)
		}
	}
}

// overMarketFlows sums the products of two of the area's tables over its market flows in one period.
func (a *area) overMarketFlows(x, y table.Table, t int) (sum float64) {
	for i := a.Ties; i < len(x); i++ {
		sum += x[i][t] * y[i][t]
	}
	return sum
}

// onTies leaves out the market flows.
func (a *area) onTies(p point) point {
	if p.ExportsMW == nil {
		return p
	}
	return point{p.ExportsMW[:a.Ties], p.Multipliers[:a.Ties]}
}
