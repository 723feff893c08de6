package method

import (
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The prices that prove a bound are not always fit to publish. Any price between those of its two ends shows that
// a full tie should be full, so the stopping test passes long after the ends' own prices have moved away.

// publishedPrices returns each tie's price, and the price at its second end less that at its first. Where pricing
// has converged and the tie is free, that is the price of the bound. Otherwise it is halfway between the ends' own,
// and NaN if one of those is not known.
func (e *equilibrium) publishedPrices() (middles, spreads table.Table) {
	m := e.Market
	multiplier := func(a *area, i, t int) float64 {
		if quoted := e.Quoted[a.Index]; quoted != nil {
			return quoted[i][t]
		}
		if !e.Converged || m.isFree(a.Ends[i].Tie, t) {
			return a.Curve.Multipliers[i][t]
		}
		if a.Unpriced {
			return math.NaN()
		}
		if a.WithoutRents != nil {
			return a.WithoutRents[i][t]
		}
		if a.Plan != nil && a.Plan.Multipliers != nil {
			return a.Plan.Multipliers[i][t]
		}
		return a.Latest.Multipliers[i][t]
	}
	means := m.sumByTie(func(a *area, i, t int) float64 { return multiplier(a, i, t) * a.share(i) })
	// A multiplier is what an area pays to export, so a price is its negative.
	middles = means.Map(func(k, t int) float64 {
		if e.Converged && m.isFree(k, t) {
			return -e.Prices[k][t]
		}
		return -means[k][t]
	})
	return middles, m.sumByTie(func(a *area, i, t int) float64 { return a.Ends[i].Sign * multiplier(a, i, t) })
}

func (m *market) isFree(k, t int) bool { return m.coupling.Ties[k].IsFree(m.FlowsMW[k], t) }

// hasFullTie reports whether a limit or a ramp ever holds the flow on one of the area's ties.
func (m *market) hasFullTie(a *area) bool {
	for t := range m.coupling.Periods {
		if slices.ContainsFunc(a.Ends[:a.Ties], func(end coupling.End) bool { return !m.isFree(end.Tie, t) }) {
			return true
		}
	}
	return false
}

// noteQuote keeps an area's own multipliers on today's data, for a run that may end on inherited prices.
func (e *equilibrium) noteQuote(a *area, multipliers table.Table) {
	if e.Quoted == nil {
		e.Quoted = map[int]table.Table{}
	}
	e.Quoted[a.Index] = multipliers
}

// notePlansPrices is for a slow area that is asked only to confirm. On a free tie its plan is often at a kink, where
// its multipliers say little, and there the bound vouches for the inherited price.
func (e *equilibrium) notePlansPrices(a *area) {
	if m := e.Market; !e.Converged && e.Quoted[a.Index] == nil {
		e.noteQuote(a, a.Latest.Multipliers.Map(func(i, t int) float64 {
			if m.isFree(a.Ends[i].Tie, t) {
				return m.Areas[a.Index].Curve.Multipliers[i][t]
			}
			return a.Latest.Multipliers[i][t]
		}))
	}
}
