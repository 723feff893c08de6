package method

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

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
	weights := slices.Repeat([]float64{1}, len(m.coupling.Ties))
	for _, a := range m.chosen(byTangent) {
		if m.stiffenArea(a, 0); a.Band.Last.ExportsMW != nil { // Its curve has left the tangent's point.
			a.Curve = a.Latest
		}
	}
	if m.some(byTangent) {
		m.clear()
	}
	if m.coupling.Meshed() {
		return m.lawfulPrices()
	}
	prices := m.prices()
	if m.every(func(a *area) bool { return byTangent(a) || called(a) && len(a.Quotes) > max(a.Ties, mostQuotes)/2 }) {
		quotes := func(area int) []table.Table {
			if a := m.Areas[area]; byTangent(a) { // A quote that never changes lets no price differ from it.
				return []table.Table{a.BoundMultipliers}
			}
			return m.Areas[area].Quotes
		}
		prices, spread = m.coupling.FitToQuotes(prices, m.FlowsMW, quotes, quoteNoise*m.TypicalPrice), 0
	}
	tolls := m.coupling.Tolls(m.coupling.LimitPrices(prices))
	for _, a := range m.chosen(byTangent) {
		for i, end := range a.Ends {
			floats.AddScaledTo(prices[end.Tie], a.BoundMultipliers[i], -end.Sign/2, tolls[end.Tie])
			weights[end.Tie] = m.settings.Penalty.Stiffest // Its price hardly gives way to the others'.
		}
	}
	for t := range m.coupling.Periods {
		z := zoning{market: m, t: t, tolls: tolls, ties: make([]zonedTie, len(weights))}
		for k := range z.ties {
			z.ties[k] = zonedTie{zone: k, price: prices[k][t], weight: weights[k], free: m.isFree(k, t)}
		}
		z.joinAlike(prices, spread, false)
		z.joinAlike(prices, spread, true)
		for k := range z.ties {
			prices[k][t] = z.price(k)
		}
	}
	return prices
}

// So many quotes show how an area's prices may differ, apart from this share of the typical price.
const mostQuotes, quoteNoise = 9, 5e-4

func (a *area) noteQuote() { a.Quotes = withQuote(a.Quotes, a.Latest.Multipliers[:a.Ties]) }

func withQuote(quotes []table.Table, latest table.Table) []table.Table {
	return append([]table.Table{latest}, quotes[:min(len(quotes), mostQuotes-1)]...)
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

func (m *market) alike(price, other, share float64) bool {
	return math.Abs(price-other) <= share*max(math.Abs(price), m.TypicalPrice)
}
