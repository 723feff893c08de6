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
	return m.estimatedGap(integerOnly) <= leniency*r.toleratedLoss(m) && m.relativeDualResidual() <= leniency*s.DualTolerance &&
		m.periodsBalance(leniency)
}

// periodsBalance tests the primal residual alone, in each period whose price is still on its way. Soft weights make the
// product small however much power is lacking, while the price of a scarce hour has yet to climb a hundredfold.
// Once a price has turned back, what is left is the size of whole units, and no price would mend that.
func (m *market) periodsBalance(leniency float64) bool {
	tolerance := leniency * m.settings.IntegerOnly.BalanceTolerance * m.valueTraded()
	for t := range m.coupling.Periods {
		value := 0.0
		for _, a := range m.Areas {
			if a.IntegerOnly && a.ByRounds && a.priceIsDrifting(t) {
				offMW := math.Abs(a.Latest.ExportsMW[:a.Ties].Net(t) - a.Terms.ExportsMW[:a.Ties].Net(t))
				value += max(offMW-m.noiseMW(a), 0) * m.usualPrice(a, a.Terms.Multipliers, t)
			}
		}
		if value > tolerance {
			return false
		}
	}
	return true
}

// noteAskedPrices keeps the last few multipliers under which an engine has planned.
func (m *market) noteAskedPrices(a *area, asked point) {
	a.AskedBefore = append(slices.Clone(a.AskedBefore[max(len(a.AskedBefore)+1-m.settings.IntegerOnly.DriftCalls, 0):]), asked.Multipliers)
}

// priceIsDrifting reports whether each of those calls has moved the area's price of a period the same way.
func (a *area) priceIsDrifting(t int) bool {
	var prices []float64
	for _, multipliers := range append(slices.Clone(a.AskedBefore), a.Terms.Multipliers) {
		prices = append(prices, multipliers[:a.Ties].Net(t))
	}
	rising := slices.IsSorted(prices)
	slices.Reverse(prices)
	return rising || slices.IsSorted(prices)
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
