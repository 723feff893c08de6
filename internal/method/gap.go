package method

import "tieline/internal/method/table"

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
	return max(gap+m.coupling.Bound(multipliers), 0)
}
