package method

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// plansHaveSettled is the stopping test for integer-only areas. It needs no bound. It takes their residuals
// at their latest plans: how far the market has since moved their targets (primal) and their prices (dual).
// The product of the two estimates what the plans lose. The dual residual is also tested alone, because stiff
// weights make the product small whatever the prices are.
//
// Both tolerances widen in a run that has made many calls or is short of time, by no more than any other does.
func plansHaveSettled(b *branch) bool {
	r, m, s := b.run, b.Market, b.run.Settings.IntegerOnly
	leniency := r.Settings.Price.MostLeniency
	if !r.Budget.hurried() {
		leniency = table.Clamp(float64(r.SlowCalls.Count)/s.StrictCalls, 1, leniency)
	}
	return m.estimatedGap(integerOnly) <= leniency*r.toleratedLoss(m) && m.relativeDualResidual() <= leniency*s.DualTolerance
}

// toleratedLoss is a share of the value traded. But whole units leave a loss at any prices, however little is
// traded, and most in scarce hours. A run whose calls are cheap allows for that only as they add up.
func (r *Run) toleratedLoss(m *market) float64 {
	s := r.Settings.IntegerOnly
	share, lumpShare := r.Settings.SlowAreas.MostDistance, 1.0
	if slices.ContainsFunc(m.Areas, func(a *area) bool { return a.ByRounds }) {
		share, lumpShare = s.RoundsShare*share, s.RoundsShare
	}
	lumps, traded := 0.0, m.valueTraded()
	for _, a := range m.Areas {
		for t := range m.coupling.Periods {
			scarcity := max(m.usualPrice(a, a.Terms.Multipliers, t)-2*m.TypicalPrice, 0)
			if traded += scarcity * math.Abs(a.Terms.ExportsMW.Net(t)) / 2; a.IntegerOnly {
				lumps += m.noiseMW(a) * (lumpShare*m.TypicalPrice + scarcity)
			}
		}
	}
	if lumps = min(lumps, s.MostLumps*traded); !r.Budget.anySlow() {
		lumps /= r.Settings.Price.MostLeniency
	}
	return max(share*m.valueTraded(), lumps)
}

// relativeDualResidual is the mean distance of these areas' prices from their terms, in usual prices.
func (m *market) relativeDualResidual() float64 {
	sum, count := 0.0, 0
	for _, a := range m.Areas {
		for n := 0; a.IntegerOnly && n < a.Ties*m.coupling.Periods; n++ {
			i, t := n/m.coupling.Periods, n%m.coupling.Periods
			sum, count = sum+math.Abs(a.offPrice(i, t))/m.usualPrice(a, a.Terms.Multipliers, t), count+1
		}
	}
	return sum / float64(max(count, 1))
}
