package method

import (
	"iter"
	"math"
	"slices"

	"tieline/internal/method/table"
)

// Pricing can end while a few MW are lacking in a scarce hour, and its price is still on its way: see refute.go. If an area with
// a stand-in then supplies them cheaply enough, the schedule is good and is published. But that area has cast doubt on the price.
// Its marginal cost is no better: it may have left off a cheaper unit that the relaxation would run in part. So the price is unknown.
// The same holds for an area that is called in every round, if pricing ended with all such areas waiting at a step in their costs,
// or if the price climbed as far in sharpening.go without coming to rest.
// A price is also unknown if it is far from a marginal cost that an exporter gave twice: in pricing's last answer, and with its units fixed.
// And it is unknown if it fails the check in pricecheck.go.

// contradictingShare is by how much of a price an area's marginal cost must exceed it.
const contradictingShare = 0.25

// stepSlope is how many times as steep as its weight an area's costs are at a step.
const stepSlope = 10

// steadyShare is by how much of itself a marginal cost may change, and count as the same.
const steadyShare = 0.02

// noCostShown contradicts no price.
var noCostShown = math.Inf(-1)

// correctPrices makes each price unknown that the best agreement contradicts. It returns the cost that has been shown for each
// of those, and minus infinity for the others, or nil if there is none.
func (r *Run) correctPrices(prices table.Table) (shownCosts table.Table) {
	m, sharp := r.Equilibrium.Market, r.Equilibrium.Sharp
	confirmedAfresh := r.Equilibrium.Converged && !r.Best.Held && r.Best.Areas != nil
	inherited := r.Best.Held && r.Base.ShownCosts != nil
	if r.Coupling.Meshed() || !confirmedAfresh && !inherited && r.Equilibrium.RelaxedCosts == nil {
		return nil
	}
	for t := range r.Coupling.Periods {
		if sharp != nil && sharp.Periods[t] { // Pricing went on until nothing was lacking.
			continue
		}
		for zone, ties := range m.freeZones(t) {
			cost := noCostShown
			if confirmedAfresh {
				climbed := sharp != nil && sharp.Reached != nil && r.contradicts(sharp.Reached[ties[0]][t], prices[ties[0]][t])
				if cost = r.shownCost(zone, t, climbed); !r.contradicts(cost, prices[ties[0]][t]) {
					cost = r.steadyCost(zone, t, prices)
				}
			} else if inherited {
				cost = r.inheritedCost(zone, ties, t)
			}
			if !r.isFarFrom(cost, prices[ties[0]][t]) {
				if cost = r.unanimousCost(zone, t, prices); cost == noCostShown {
					continue
				}
			}
			if shownCosts == nil {
				shownCosts = prices.Map(func(int, int) float64 { return noCostShown })
			}
			for _, k := range ties {
				shownCosts[k][t] = cost
			}
			for _, a := range zone { // The price of a full tie is halfway between those of its ends, so it is in doubt too.
				for _, end := range a.Ends[:a.Ties] {
					prices[end.Tie][t] = math.NaN()
				}
			}
		}
	}
	return shownCosts
}

// knownSpreads leaves out those of the full ties whose price is unknown.
func (m *market) knownSpreads(middles, spreads table.Table) table.Table {
	return spreads.Map(func(k, t int) float64 {
		if math.IsNaN(middles[k][t]) && m.isFull(k, t) {
			return math.NaN()
		}
		return spreads[k][t]
	})
}

func (r *Run) contradicts(cost, price float64) bool {
	return cost-price > contradictingShare*max(math.Abs(price), r.Equilibrium.Market.TypicalPrice)
}

// isFarFrom is contradicts in either direction.
func (r *Run) isFarFrom(cost, price float64) bool {
	return cost != noCostShown && r.contradicts(price+math.Abs(cost-price), price)
}

// steadyCost is a marginal cost that is far from the price of a zone that pricing left out of balance. It is the same in the area's
// last answer there as in its confirmed plan, so it comes neither from a step in its costs nor from a unit that was left off.
// Only an exporter's counts, since an importer's falls below the true price as soon as a slow area plans to send it too much.
func (r *Run) steadyCost(zone []*area, t int, prices table.Table) float64 {
	if math.Abs(lackingIn(zone, t)) <= 2*toleratedMW {
		return noCostShown
	}
	for _, a := range zone {
		confirmed := r.Best.Areas[a.Index].MarginalCosts
		if confirmed == nil || a.Latest.ExportsMW[:a.Ties].Net(t) <= toleratedMW {
			continue
		}
		for i, end := range a.Ends[:a.Ties] {
			cost := -a.Latest.Multipliers[i][t]
			steady := math.Abs(confirmed[i][t]+cost) <= steadyShare*math.Abs(cost)
			if steady && !r.Equilibrium.Market.isFull(end.Tie, t) && r.isFarFrom(cost, prices[end.Tie][t]) {
				return cost
			}
		}
	}
	return noCostShown
}

// inheritedCost is for a run that keeps the base version's flows, in which nobody is asked to supply those MW again. What the
// base had been shown casts doubt on the price until pricing balances the zone.
func (r *Run) inheritedCost(zone []*area, ties []int, t int) float64 {
	cost := noCostShown
	if r.Equilibrium.Converged && math.Abs(lackingIn(zone, t)) <= 2*toleratedMW {
		return cost
	}
	for _, k := range ties {
		cost = max(cost, r.Base.ShownCosts[k][t])
	}
	return cost
}

// lackingIn is how much less a zone's latest answers export than its targets.
func lackingIn(zone []*area, t int) (lackingMW float64) {
	for _, a := range zone {
		lackingMW += a.Terms.ExportsMW[:a.Ties].Net(t) - a.Latest.ExportsMW[:a.Ties].Net(t)
	}
	return lackingMW
}

// noteSteps finds the periods in which the area's price has moved since an earlier answer, and its net export hardly at all.
// A fall counts too, since an area's own price wavers while that of the market climbs.
func (a *area) noteSteps(earlier point) {
	a.AtStep = make([]bool, len(a.Penalty.Net))
	for t, weight := range a.Penalty.Net {
		movedMW := a.Latest.ExportsMW[:a.Ties].Net(t) - earlier.ExportsMW[:a.Ties].Net(t)
		rise := (earlier.Multipliers[:a.Ties].Net(t) - a.Latest.Multipliers[:a.Ties].Net(t)) / float64(max(a.Ties, 1))
		a.AtStep[t] = math.Abs(rise) > weight*(stepSlope*math.Abs(movedMW)+exactMW)
	}
}

// freeZones yields each zone of a period that has a free tie.
func (m *market) freeZones(t int) iter.Seq2[[]*area, []int] {
	return func(yield func([]*area, []int) bool) {
		var seen []*area
		for _, first := range m.Areas {
			if slices.Contains(seen, first) {
				continue
			}
			zone, ties := m.freeZone(first, t)
			if seen = append(seen, zone...); len(ties) > 0 && !yield(zone, ties) {
				return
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

// shownCost is the least marginal cost of the areas that supplied what pricing had left lacking in a zone.
func (r *Run) shownCost(zone []*area, t int, climbed bool) float64 {
	net := func(a *area) float64 { return a.Latest.ExportsMW[:a.Ties].Net(t) }
	lackingMW, movedMW := lackingIn(zone, t), 0.0
	for _, a := range zone {
		movedMW += math.Abs(net(r.Best.Areas[a.Index]) - net(a))
	}
	if lackingMW <= 2*toleratedMW || movedMW > 2*lackingMW { // Larger moves are those of whole units, which have no one price.
		return noCostShown
	}
	// An area that set the price has since fixed its units at it, so a dear MW may only show that one was left off.
	priceWasSet := !climbed && slices.ContainsFunc(zone, func(a *area) bool { return called(a) && (a.AtStep == nil || !a.AtStep[t]) })
	var costs []float64
	for _, priced := range zone {
		a := r.Best.Areas[priced.Index]
		if a.MarginalCosts != nil && net(a)-net(priced) > lackingMW/4 {
			if called(priced) && priceWasSet {
				return noCostShown
			}
			costs = append(costs, -a.MarginalCosts[:a.Ties].Net(t)/float64(a.Ties))
		}
	}
	if len(costs) == 0 {
		return noCostShown
	}
	return slices.Min(costs)
}
