package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// roundingFactor is the most by which an area raises a residual when it rounds it up to two digits.
const roundingFactor = 1.1

// gap bounds how much more the areas' latest answers cost than the central optimum.
//
// Each area has proven a lower bound L on f + λ·x, for its cost f and some multipliers λ. Its residual
// is r = f(x) + λ·x − L, at its exports x. At the optimum its exports are those of some allowed flows,
// where Σ λ·x is at most the coupling's bound B, so the optimum costs at least Σ L − B. Therefore
//
//	Σ f(x) − optimum ≤ Σ r − Σ λ·x + B.
//
// If both ends of each tie have the same multipliers, B is zero and Σ λ·x is the value of the mismatch.
func (m *market) gap() float64 {
	gap, multipliers := 0.0, make([]table.Table, len(m.Areas))
	for i, a := range m.Areas {
		gap += a.Residual - a.BoundMultipliers.Dot(a.Latest.ExportsMW)
		multipliers[i] = a.BoundMultipliers
	}
	return max(gap+m.coupling.Bound(multipliers, m.BoundLimitPrices), 0)
}

// noteResidual takes the residual from an answer. Where the relaxation is weak, its last digit can be worth more
// than an attempt gains. So plans are ranked by adding up the changes from each to the next, unless that would
// differ from the residual by more than its rounding can explain.
func (a *area) noteResidual(task *pb.Task, answer *pb.Answer) {
	a.Residual = answer.GetResidual()
	a.Refinement = a.ConfirmedResidual + answer.GetResidualChange() - a.Residual
	if answer.ResidualChange == nil || math.Abs(a.Refinement) > (roundingFactor-1)*a.Residual {
		a.Refinement = 0
	}
	if (task.GetConfirm() != nil || task.GetPlan() != nil) && answer.GetStatus() == pb.Answer_STATUS_SOLVED {
		a.ConfirmedResidual = a.Residual + a.Refinement
	}
}

// refinedGap ranks agreements more finely than the gap does, but proves nothing.
func (m *market) refinedGap() float64 {
	gap := m.gap()
	for _, a := range m.Areas {
		gap += a.Refinement
	}
	return max(gap, 0)
}
