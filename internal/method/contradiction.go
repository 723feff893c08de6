package method

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// Pricing can end while a few MW are lacking in a scarce hour, and its price is still on its way: see refute.go. If an area with
// a stand-in then supplies them cheaply enough, the schedule is good and is published. But that area has shown the price to be wrong.

// contradictingShare is by how much of a price an area's marginal cost must exceed it.
const contradictingShare = 0.25

// correctPrices replaces each price that the best agreement contradicts.
func (r *Run) correctPrices(prices table.Table) {
	m := r.Equilibrium.Market
	if !r.Equilibrium.Converged || r.Best.Held || r.Best.Areas == nil || r.Coupling.Meshed() {
		return
	}
	for t := range r.Coupling.Periods {
		var seen []*area
		for _, first := range m.Areas {
			if slices.Contains(seen, first) {
				continue
			}
			zone, ties := m.freeZone(first, t)
			if seen = append(seen, zone...); len(ties) == 0 {
				continue
			}
			if shown, contradicted := r.shownPrice(zone, t, prices[ties[0]][t]); contradicted {
				for _, k := range ties {
					prices[k][t] = shown
				}
			}
		}
	}
}

// freeZone returns the areas that share one's price in a period, and the ties between them that are not full.
func (m *market) freeZone(first *area, t int) (zone []*area, ties []int) {
	zone = []*area{first}
	for n := 0; n < len(zone); n++ {
		for i, end := range zone[n].Ends[:zone[n].Ties] {
			if m.isFull(end.Tie, t) {
				continue
			}
			ties = append(ties, end.Tie)
			if other, _ := m.neighbour(zone[n], i); !slices.Contains(zone, other) {
				zone = append(zone, other)
			}
		}
	}
	return zone, ties
}

// shownPrice is the marginal cost of the areas that supplied what pricing had left lacking in a zone. It is NaN if they differ, if
// one is an engine, which shows only what it was offered, or if some area was never asked whether it could do so more cheaply.
func (r *Run) shownPrice(zone []*area, t int, price float64) (shown float64, contradicted bool) {
	net := func(a *area) float64 { return a.Latest.ExportsMW[:a.Ties].Net(t) }
	lackingMW, movedMW := 0.0, 0.0
	for _, a := range zone {
		lackingMW += a.Terms.ExportsMW[:a.Ties].Net(t) - net(a)
		movedMW += math.Abs(net(r.Best.Areas[a.Index]) - net(a))
	}
	if lackingMW <= 2*toleratedMW || movedMW > 2*lackingMW { // Larger moves are those of whole units, which have no one price.
		return 0, false
	}
	exceeds := func(x, y float64) bool {
		return x-y > contradictingShare*max(math.Abs(y), r.Equilibrium.Market.TypicalPrice)
	}
	var costs []float64
	known := true
	for _, priced := range zone {
		a := r.Best.Areas[priced.Index]
		if a.MarginalCosts == nil {
			known = false
		} else if net(a)-net(priced) > lackingMW/4 {
			if called(priced) { // It fixed its units at the price, so a dear MW may only show that it left one off.
				return 0, false
			}
			cost := -a.MarginalCosts[:a.Ties].Net(t) / float64(a.Ties)
			costs, known = append(costs, cost), known && !a.IntegerOnly
		}
	}
	if len(costs) == 0 || !exceeds(slices.Min(costs), price) {
		return 0, false
	}
	if !known || exceeds(slices.Max(costs), slices.Min(costs)) {
		return math.NaN(), true
	}
	return median(costs), true
}
