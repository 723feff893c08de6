package method

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// provingPrices returns the multipliers at which the areas are to prove their bounds, one for each tie
// and period. Any would give a true bound, and these give a tight one.
//
// ADMM leaves the prices on an area's ties slightly apart. At prices alone the area would then import
// all that it can on one tie and export it on another, and its bound would fall by the difference times
// the ties' spare capacity, which may be unlimited. So ties that meet in an area, are not full, and
// have nearly the same price form a zone, and all get the zone's mean.
//
// A slow area's bound is at its own multipliers, and holds for any exports: it is a tangent under its
// cost. The others' bounds fit that best at the prices that a curve as flat as the tangent would give.
func (m *market) provingPrices(spread float64, byTangent func(*area) bool) table.Table {
	m = m.copy()
	for _, a := range m.Areas {
		if byTangent(a) {
			m.setPenalty(a, func(int) (net, split float64) { return 0, 0 })
		}
	}
	if slices.ContainsFunc(m.Areas, byTangent) {
		m.clear()
	}
	prices := m.meanMultipliers()
	for t := range m.coupling.Periods {
		zones := m.zones(prices, t, spread)
		sums, weights := make([]float64, len(zones)), make([]float64, len(zones))
		for k, zone := range zones {
			price, weight := prices[k][t], 1.0
			for _, side := range m.coupling.Ties[k].Sides {
				if a := m.Areas[side.Area]; byTangent(a) {
					price, weight = a.BoundMultipliers[side.End][t], 1e9
				}
			}
			sums[zone], weights[zone] = sums[zone]+weight*price, weights[zone]+weight
		}
		for k, zone := range zones {
			prices[k][t] = sums[zone] / weights[zone]
		}
	}
	return prices
}

// zones labels each tie with one of the ties of its zone.
func (m *market) zones(prices table.Table, t int, spread float64) []int {
	zones := make([]int, len(prices))
	for k := range zones {
		zones[k] = k
	}
	find := func(k int) int {
		for zones[k] != k {
			k = zones[k]
		}
		return k
	}
	free := func(k int) bool {
		tie := m.coupling.Ties[k]
		return !tie.Market && tie.LowMW[t] < m.FlowsMW[k][t] && m.FlowsMW[k][t] < tie.HighMW[t]
	}
	for _, a := range m.Areas {
		for i, one := range a.Ends {
			for _, other := range a.Ends[:i] {
				p, q := prices[one.Tie][t], prices[other.Tie][t]
				if free(one.Tie) && free(other.Tie) && math.Abs(p-q) <= spread*max(math.Abs(p), m.TypicalPrice) {
					zones[find(one.Tie)] = find(other.Tie)
				}
			}
		}
	}
	for k := range zones {
		zones[k] = find(k)
	}
	return zones
}
