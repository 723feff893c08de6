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
			if a.IntegerOnly && a.ByRounds && m.priceHasFarToGo(a, t) {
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

// noteHistory keeps the last few multipliers under which an area has planned, and the exports that it had before.
func (m *market) noteHistory(a *area, earlier, asked point) {
	extend := func(history []table.Table, latest table.Table) []table.Table {
		return append(slices.Clone(history[max(len(history)+1-m.settings.IntegerOnly.DriftCalls, 0):]), latest)
	}
	a.AskedBefore, a.PlannedBeforeMW = extend(a.AskedBefore, asked.Multipliers), extend(a.PlannedBeforeMW, earlier.ExportsMW)
}

// priceHasFarToGo is false once a period's price has turned back for a reason. While the areas are out of balance and none
// has changed its plan, a turn is only the weights' doing.
func (m *market) priceHasFarToGo(a *area, t int) bool {
	return a.priceIsDrifting(t) || math.Abs(m.lackingMW(t)) > m.noiseMW(a) && m.every(func(other *area) bool {
		last := len(other.PlannedBeforeMW) - 1
		return called(other) || last < 0 || other.movedMW(other.PlannedBeforeMW[last], t) <= m.noiseMW(other)
	})
}

// movedMW is how far an area's latest net export is from an earlier one.
func (a *area) movedMW(earlierMW table.Table, t int) float64 {
	return math.Abs(a.Latest.ExportsMW[:a.Ties].Net(t) - earlierMW[:a.Ties].Net(t))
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
