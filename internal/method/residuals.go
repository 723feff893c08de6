package method

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// These measure how far a market is from agreement. Those in money can be compared with the value
// traded, so that no test depends on the currency or its scale.

// valuation is the price at which the tests value a MW.
func (m *market) valuation(multiplier float64) float64 {
	factor := m.settings.Price.ValuationRange
	return table.Clamp(math.Abs(multiplier), 1/factor*m.TypicalPrice, factor*m.TypicalPrice)
}

// valueTraded is that of the areas' net exports, so flows round a loop do not count. Gaps are shares of it.
func (m *market) valueTraded() float64 { return m.valueOf(netMW) }

// valueCarried also has the flows that the loop law sends through an area, whose mismatches the rounds must close too.
func (m *market) valueCarried() float64 { return m.valueOf(m.carriedMW) }

func netMW(a *area, t int) float64 { return math.Abs(a.Terms.ExportsMW.Net(t)) }

// valueOf counts a tenth of any price spikes. It takes areas that hardly trade to exchange a few MW, however large their ties are.
func (m *market) valueOf(mw func(a *area, t int) float64) float64 {
	value := m.valueOfExports(mw)
	if !m.short() {
		value += m.valueOfSpikes(mw) / m.settings.Price.ValuationRange
	}
	return max(value, m.leastValue())
}

// valueTradedAsQuoted is at the prices of the latest answers, for a market whose own are inherited.
func (m *market) valueTradedAsQuoted() float64 {
	m = m.copy()
	m.TypicalPrice = m.quotedPrice()
	for _, a := range m.Areas {
		a.Terms.Multipliers = a.Latest.Multipliers
	}
	return m.valueTraded()
}

// pricingScale is what pricing's tolerances are shares of. Whole plans jump by a unit's size however little is traded in the
// end, so beside them it is at least a share of the trade that those jumps have shown.
func (m *market) pricingScale() float64 {
	return max(m.valueCarried(), m.settings.SlowAreas.PeakShare*m.PeakTradeMW*m.TypicalPrice)
}

func (m *market) scaleWithoutSpikes() float64 {
	return max(m.valueOfExports(m.carriedMW), m.leastValue(), m.settings.SlowAreas.PeakShare*m.PeakTradeMW*m.TypicalPrice)
}

func (m *market) leastValue() float64 {
	return m.sum(m.leastTradeMW) * float64(m.coupling.Periods) * m.TypicalPrice / 2
}

func (m *market) notePeakTrade() {
	offeredMW := m.sumOverPeriods(func(a *area, t int) float64 { return math.Abs(a.Latest.ExportsMW[:a.Ties].Net(t)) / 2 })
	m.PeakTradeMW = max(m.PeakTradeMW, offeredMW)
}

func (m *market) leastTradeMW(a *area) float64 {
	return min(m.settings.Price.LeastTradeMW, m.settings.Price.LeastTradedShare*max(a.CapacityMW, 1))
}

func (m *market) valueOfExports(mw func(a *area, t int) float64) float64 {
	return m.sumOverPeriods(func(a *area, t int) float64 {
		return m.valuation(a.Terms.Multipliers.Net(t)/float64(max(a.Ties, 1))) * mw(a, t) / 2
	})
}

// valueOfSpikes is what the valuation leaves out where prices are over a hundred times the typical one. A quarter-hour at such a
// price can be worth more than the rest of the day, and the solvers' own errors grow with it.
func (m *market) valueOfSpikes(mw func(a *area, t int) float64) float64 {
	return m.sumOverPeriods(func(a *area, t int) float64 { return m.spike(a, t) * mw(a, t) / 2 })
}

func (m *market) spike(a *area, t int) float64 {
	return max(m.usualPrice(a, a.Terms.Multipliers, t)-math.Pow(m.settings.Price.ValuationRange, 2)*m.TypicalPrice, 0)
}

// primalResidual is how far the areas are from their targets, in money. A stand-in counts by its estimated gap instead,
// since the split between its ties may cost nothing. A spike counts as it does in the value traded.
func (m *market) primalResidual() float64 {
	factor, counted := m.settings.Price.ValuationRange, 1.0
	if m.short() || m.some(standIn) { // Beside an engine's whole units, there may be no price at which the flows meet.
		counted = 0
	}
	return m.with(m.chosen(called)).sumOverEnds(func(a *area, i, t int) float64 {
		multiplier := a.Terms.Multipliers[i][t]
		spike := max(math.Abs(multiplier)/factor-factor*m.TypicalPrice, 0)
		return (m.valuation(multiplier) + counted*spike) * math.Abs(a.offTargetMW(i, t))
	})
}

// calmResidual is that of the periods without a price spike.
func (m *market) calmResidual() float64 {
	isCalm := make([]bool, m.coupling.Periods)
	for t := range isCalm {
		isCalm[t] = m.every(func(a *area) bool { return m.spike(a, t) == 0 })
	}
	return m.with(m.chosen(called)).sumOverEnds(func(a *area, i, t int) float64 {
		if !isCalm[t] {
			return 0
		}
		return m.valuation(a.Terms.Multipliers[i][t]) * math.Abs(a.offTargetMW(i, t))
	})
}

// imbalance is the value of what the areas together make too much or too little, period by period. Under soft weights that
// moves no price at first, so the estimated gap overlooks it.
func (m *market) imbalance() (value float64) {
	ordinary := m.settings.Fix.TemperedPrices * m.TypicalPrice // Up to that, smaller units will make up for it.
	worth := m.sumByTie(func(a *area, i, t int) float64 {
		multiplier := a.Terms.Multipliers[i][t]
		return (multiplier - table.Clamp(multiplier, -ordinary, ordinary)) * a.offTargetMW(i, t)
	})
	for t := range m.coupling.Periods {
		value += math.Abs(worth.Net(t))
	}
	return value
}

// dualResidual is the root mean square distance of the areas' own prices from their multipliers.
func (m *market) dualResidual() float64 {
	squares := m.sumOverEnds(func(a *area, i, t int) float64 { return a.offPrice(i, t) * a.offPrice(i, t) })
	return math.Sqrt(squares / float64(max(2*len(m.coupling.Ties)*m.coupling.Periods, 1)))
}

// optimalityResidual adds up how far each area's latest answer is from its best one, as it has proven.
func (m *market) optimalityResidual() float64 {
	return m.sum(func(a *area) float64 { return a.Residual })
}

// estimatedGap multiplies the primal residual by the dual one. A MW off target costs only as much as
// the area's own price differs from its multiplier, so this follows the true gap as neither does alone.
func (m *market) estimatedGap(chosen func(*area) bool) float64 {
	return m.with(m.chosen(chosen)).sumOverEnds(func(a *area, i, t int) float64 { return math.Abs(a.offTargetMW(i, t) * a.offPrice(i, t)) })
}

func (a *area) offTargetMW(i, t int) float64 {
	return a.Latest.ExportsMW[i][t] - a.Terms.ExportsMW[i][t]
}

func (a *area) offPrice(i, t int) float64 {
	return a.Latest.Multipliers[i][t] - a.Terms.Multipliers[i][t]
}

// within reports whether the area's latest exports are so near to its targets everywhere.
func (a *area) within(mw float64) bool { return a.Terms.ExportsMW.Map(a.offTargetMW).Largest() <= mw }

func (m *market) sum(term func(*area) float64) (sum float64) {
	for _, a := range m.Areas {
		sum += term(a)
	}
	return sum
}

// sumOverPeriods takes several areas at once, so the term must change nothing.
func (m *market) sumOverPeriods(term func(a *area, t int) float64) (sum float64) {
	byArea := make([]float64, len(m.Areas))
	m.coupling.Each(len(byArea), func(n int) {
		byArea[n] = floats.Sum(table.Row(m.coupling.Periods, func(t int) float64 { return term(m.Areas[n], t) }))
	})
	for _, own := range byArea {
		sum += own
	}
	return sum
}

func (m *market) sumOverEnds(term func(a *area, i, t int) float64) float64 {
	return m.sumOverPeriods(func(a *area, t int) (sum float64) {
		for i := range a.Ends {
			sum += term(a, i, t)
		}
		return sum
	})
}

// mismatchesMW has the disagreement between the latest answers at the two ends of each tie.
func (m *market) mismatchesMW() table.Table {
	return m.sumByTie(func(a *area, i, t int) float64 {
		if a.Latest.ExportsMW == nil || i >= a.Ties {
			return 0
		}
		return a.Latest.ExportsMW[i][t]
	})
}

func (m *market) mismatchMW() float64 { return m.mismatchesMW().Largest() }

func (m *market) totalMismatchMW() float64 { return floats.Norm(m.mismatchesMW().Flatten(), 1) }
