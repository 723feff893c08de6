package method

import (
	"math"
	"slices"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// provingPrices returns the multipliers at which the areas are to prove their bounds, one for each tie
// and period. Any would give a true bound, and these give a tight one.
//
// A transit is a change in an area's exports that sums to zero, such as an import on one tie that leaves
// on another. ADMM leaves the prices on an area's ties slightly wrong. At prices alone the area would then
// make as much as it can of any transit that costs it nothing, and its bound would fall by the error times
// the ties' spare capacity, which may be unlimited. So these are the nearest prices to the market's at
// which no such transit earns anything.
//
// A slow area's bound is at its own multipliers, and holds for any exports: it is a tangent under its
// cost. The others' bounds fit that best at the prices that a curve as flat as the tangent would give.
func (m *market) provingPrices(spread float64, byTangent func(*area) bool) table.Table {
	m = m.copy()
	leeway := slices.Repeat([]float64{1}, len(m.coupling.Ties))
	for _, a := range m.Areas {
		if byTangent(a) {
			m.setPenalty(a, func(int) (net, split float64) { return 0, 0 })
		}
	}
	if slices.ContainsFunc(m.Areas, byTangent) {
		m.clear()
	}
	if m.coupling.Meshed() {
		return m.lawfulPrices()
	}
	prices := m.meanMultipliers()
	for _, a := range m.Areas {
		for i, end := range a.Ends {
			if byTangent(a) {
				prices[end.Tie], leeway[end.Tie] = slices.Clone(a.BoundMultipliers[i]), m.settings.Price.TangentLeeway
			}
		}
	}
	for t := range m.coupling.Periods {
		allowed, scaled := table.Identity(len(prices)), make([]float64, len(prices))
		for _, a := range m.Areas {
			for _, transit := range append(m.zoneTransits(a, prices, t, spread), m.freeUnlimited(a, t)...) {
				byTie := make([]float64, len(prices))
				for i, end := range a.Ends {
					byTie[end.Tie] = transit[i] * leeway[end.Tie]
				}
				allowed.Exclude(byTie, m.settings.Price.SamePrice)
			}
		}
		for k := range scaled {
			scaled[k] = prices[k][t] / leeway[k]
		}
		for k, price := range allowed.Apply(scaled) {
			prices[k][t] = price * leeway[k]
		}
	}
	return prices
}

// zoneTransits lists the transits between two ties that are not full, if the area last quoted the same
// price on both, or the market's prices differ by less than a share. Ties so joined get one price.
func (m *market) zoneTransits(a *area, prices table.Table, t int, spread float64) (transits table.Table) {
	free := func(end coupling.End) bool { return m.coupling.Ties[end.Tie].IsFree(m.FlowsMW[end.Tie], t) }
	for i, one := range a.Ends[:a.Ties] {
		for j, other := range a.Ends[:i] {
			if (m.quotesAlike(a, i, j, t) || m.alike(prices[one.Tie][t], prices[other.Tie][t], spread)) && free(one) && free(other) {
				transit := make([]float64, len(a.Ends))
				transit[i], transit[j] = 1, -1
				transits = append(transits, transit)
			}
		}
	}
	return transits
}

func (m *market) alike(price, other, share float64) bool {
	return math.Abs(price-other) <= share*max(math.Abs(price), m.TypicalPrice)
}

// unlimitedTransits projects onto the transits among an area's ties that have no practical limit. In a
// network some of them may take three ties or more, and yet load no line that has a limit.
func unlimitedTransits(c *coupling.Coupling, area int) table.Table {
	ends := c.Ends[area]
	transits := table.Identity(len(ends))
	for i, end := range ends {
		if tie := c.Ties[end.Tie]; !tie.IsUnlimited() || !tie.IsControllable() {
			transits[i][i] = 0
		}
	}
	transits.Exclude(slices.Repeat([]float64{1}, len(ends)), 0)
	return table.Table(transits)
}

// freeUnlimited leaves out the transits over a tie that is full after all, since its price has a rent.
func (m *market) freeUnlimited(a *area, t int) table.Table {
	transits := table.Projector(a.Unlimited.Map(func(i, j int) float64 { return a.Unlimited[i][j] }))
	for i, alone := range table.Identity(len(a.Ends)) {
		if k := a.Ends[i].Tie; !m.coupling.Ties[k].IsFree(m.FlowsMW[k], t) {
			transits.Exclude(alone, m.settings.Price.SamePrice)
		}
	}
	return table.Table(transits)
}

// learnUnlimited drops the transits that earn something at the area's latest prices. At its own prices
// no transit pays that it could extend for nothing, so its network must limit those.
func (m *market) learnUnlimited(a *area) {
	transits := table.Projector(a.Unlimited.Map(func(i, j int) float64 { return a.Unlimited[i][j] }))
	for t := range m.coupling.Periods {
		prices := table.Of(1, len(a.Ends), func(_, i int) float64 { return a.Latest.Multipliers[i][t] })
		transits.Exclude(prices[0], m.settings.Price.SamePrice*max(prices.Largest(), m.TypicalPrice))
	}
	a.Unlimited = table.Table(transits)
}
