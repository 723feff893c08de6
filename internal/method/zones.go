package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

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
	prices := m.prices()
	if m.every(func(a *area) bool { return called(a) && len(a.Quotes) > max(a.Ties, mostQuotes)/2 }) {
		quotes := func(area int) []table.Table { return m.Areas[area].Quotes }
		prices, spread = m.coupling.FitToQuotes(prices, m.FlowsMW, quotes, quoteNoise*m.TypicalPrice), 0
	}
	tolls := m.coupling.Tolls(m.coupling.LimitPrices(prices))
	for _, a := range m.Areas {
		for i, end := range a.Ends {
			if byTangent(a) {
				floats.AddScaledTo(prices[end.Tie], a.BoundMultipliers[i], -end.Sign/2, tolls[end.Tie])
				leeway[end.Tie] = m.settings.Price.TangentLeeway
			}
		}
	}
	for t := range m.coupling.Periods {
		z := zoning{market: m, t: t, tolls: tolls, ties: make([]zonedTie, len(leeway))}
		for k := range z.ties {
			z.ties[k] = zonedTie{zone: k, price: prices[k][t], weight: 1 / (leeway[k] * leeway[k]), free: m.isFree(k, t)}
		}
		z.joinAlike(prices, spread, false)
		z.joinAlike(prices, spread, true)
		z.levelUnlimited()
		for k := range z.ties {
			prices[k][t] = z.price(k)
		}
	}
	return prices
}

// So many quotes show how an area's prices may differ, apart from this share of the typical price.
const mostQuotes, quoteNoise = 9, 5e-4

func (a *area) noteQuote() {
	if !a.meshed() {
		a.Quotes = append([]table.Table{a.Latest.Multipliers}, a.Quotes[:min(len(a.Quotes), mostQuotes-1)]...)
	}
}

func (m *market) forgetQuotes() {
	for _, a := range m.Areas {
		a.Quotes = nil
	}
}

// A zoning groups the ties of one period into zones, whose prices move together.
type zoning struct {
	*market
	t     int
	tolls table.Table
	ties  []zonedTie
}

// A zonedTie's price is above that of another tie of its zone by an offset. The tie that names
// itself has the zone's price, and the weight of that in a mean.
type zonedTie struct {
	zone                  int
	offset, price, weight float64
	free                  bool
}

func (z *zoning) find(k int) (zone *zonedTie, offset float64) {
	for ; z.ties[k].zone != k; k = z.ties[k].zone {
		offset += z.ties[k].offset
	}
	return &z.ties[k], offset
}

func (z *zoning) price(k int) float64 {
	zone, offset := z.find(k)
	return zone.price + offset
}

// inland is what lies between a tie's price and that at its bus in an area: half of its toll, and half of its loss.
func (z *zoning) inland(a *area, i int) float64 {
	end := a.Ends[i]
	lost := math.Copysign(z.coupling.Ties[end.Tie].LossFactor/2, a.Latest.ExportsMW[i][z.t])
	return end.Sign*z.tolls[end.Tie][z.t]/2 - a.Terms.Multipliers[i][z.t]*lost/(1+lost)
}

// joinAlike gives two of an area's ties that are not full one price at their buses, if the area last quoted the
// same on both, or the market's differ by less than a share. Round a loop the losses may not allow that, so the ties
// that have them come last. An idle one has a range of prices, and joins none.
func (z *zoning) joinAlike(prices table.Table, spread float64, withLosses bool) {
	for _, a := range z.Areas {
		lossy := func(i int) bool { return z.coupling.Ties[a.Ends[i].Tie].LossFactor > 0 }
		free := func(i int) bool {
			return z.ties[a.Ends[i].Tie].free && (!lossy(i) || math.Abs(a.Latest.ExportsMW[i][z.t]) > toleratedMW)
		}
		atBus := func(i int) float64 { return prices[a.Ends[i].Tie][z.t] + z.inland(a, i) }
		for i := range a.Ties {
			for j := range i {
				if (lossy(i) || lossy(j)) == withLosses && free(i) && free(j) && (z.alike(atBus(i), atBus(j), spread) || z.quotesAlike(a, i, j, z.t)) {
					z.join(a.Ends[i].Tie, a.Ends[j].Tie, z.inland(a, j)-z.inland(a, i))
				}
			}
		}
	}
}

// join puts one tie's price above another's by a difference, unless they are in one zone already.
func (z *zoning) join(k, other int, difference float64) {
	from, own := z.find(k)
	if to, others := z.find(other); from != to {
		from.zone, from.offset, to.weight = to.zone, others+difference-own, to.weight+from.weight
		to.price += from.weight / to.weight * (from.price - from.offset - to.price)
	}
}

// levelUnlimited moves the zones' prices as little as it can, so that no unlimited transit earns anything.
func (z *zoning) levelUnlimited() {
	var allowed table.Projector
	for _, a := range z.Areas {
		if a.Unlimited.Largest() <= z.settings.Price.SamePrice {
			continue
		}
		if allowed == nil {
			allowed = table.Identity(len(z.ties))
		}
		for _, transit := range z.freeUnlimited(a, z.t) {
			byZone, earned := make([]float64, len(z.ties)), 0.0
			for i, end := range a.Ends {
				zone, _ := z.find(end.Tie)
				byZone[zone.zone] += transit[i] / math.Sqrt(zone.weight)
				earned += transit[i] * (z.price(end.Tie) + z.inland(a, i))
			}
			way := allowed.Exclude(byZone, z.settings.Price.SamePrice)
			length := earned / floats.Dot(way, way)
			for k, share := range way {
				z.ties[k].price -= length * share / math.Sqrt(z.ties[k].weight)
			}
		}
	}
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
	if a.Unlimited.Largest() == 0 {
		return
	}
	transits := table.Projector(a.Unlimited.Map(func(i, j int) float64 { return a.Unlimited[i][j] }))
	for t := range m.coupling.Periods {
		prices := table.Of(1, len(a.Ends), func(_, i int) float64 { return a.Latest.Multipliers[i][t] })
		transits.Exclude(prices[0], m.settings.Price.SamePrice*max(prices.Largest(), m.TypicalPrice))
	}
	a.Unlimited = table.Table(transits)
}
