package method

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// followPlan takes the place of pinning for a slow area with market flows. No neighbour could follow its
// plan tie by tie, so it must be called again to confirm. Until then its stand-in keeps near the plan.
func (m *market) followPlan(a *area) {
	a.Pinned, a.Curve.ExportsMW = false, a.withNetOf(a.Curve.ExportsMW, a.Plan.ExportsMW.Net)
	m.stiffenArea(a, m.settings.Kirchhoff.PlanFirmness)
}

// meshedPlanTerms describes the rest of the market to a slow area. It cannot move one tie's flow alone, so it
// is told how its own price would respond to its net export.
func (m *market) meshedPlanTerms(a *area, weight func(slope float64, t int) float64) *pb.Terms {
	stepMW := max(m.settings.SlowAreas.SteepestShare*a.CapacityMW, m.noiseMW(a))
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
