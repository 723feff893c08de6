package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/book"
	"tieline/internal/method/table"
)

// This file turns the areas' offers into a book for each period, and a book into bids or supply curves. An area's
// prices cross the border as shifts from its own price in the relaxation.

// ownMultipliers are an area's in the relaxation, and ownPrice is their mean as a price.
func (r *Run) ownMultipliers(a *area) table.Table {
	return r.Equilibrium.Market.Areas[a.Index].Latest.Multipliers
}

func (r *Run) ownPrice(a *area, t int) float64 {
	return -r.ownMultipliers(a).Net(t) / float64(a.Ties)
}

// levels lists the prices at which an area offers. They are densest near the price of its supply curve, where the trade will mostly be.
// Their scale is logarithmic beyond the typical price, since in a scarce hour its units may cost anything from
// that to a thousand times as much.
func (r *Run) levels(a *area, t int) (prices []float64) {
	s, typical := r.Settings.Offers, r.Equilibrium.Market.TypicalPrice
	own := math.Asinh(r.ownPrice(a, t) / typical)
	lowest, highest := min(own, 0)-math.Asinh(s.LowestPrices), max(own, 0)+math.Log(s.HighestFactor)
	middle := table.Clamp(math.Asinh(-a.Curve.Multipliers.Net(t)/float64(a.Ties)/typical), lowest, highest)
	for k := range 2 * s.Levels {
		place, reach := (float64(k-s.Levels)+0.5)/float64(s.Levels), highest-middle
		if place < 0 {
			reach = lowest - middle
		}
		prices = append(prices, typical*math.Sinh(middle+reach*place*place))
	}
	return prices
}

func (r *Run) offerTask(a *area) *pb.OfferTask {
	shifts := table.Zeros(2*r.Settings.Offers.Levels, r.Coupling.Periods)
	for t := range r.Coupling.Periods {
		for k, price := range r.levels(a, t) {
			shifts[k][t] = price - r.ownPrice(a, t)
		}
	}
	return &pb.OfferTask{Multipliers: r.ownMultipliers(a).Flatten(), Shifts: shifts.Flatten()}
}

// stepped prices what an area adds between two levels at their mean. It can do no more than at the outermost
// levels, but a book must be able to start from any flows, so more is priced beyond them all.
func (r *Run) stepped(a *area, offeredMW table.Table, t int) (offer book.Offer) {
	levels := r.levels(a, t)
	span, middle := levels[len(levels)-1]-levels[0], len(levels)/2
	offer.Prices = []float64{levels[0] - span}
	for k := range levels {
		if offer.EdgesMW = append(offer.EdgesMW, offeredMW[k][t]); k > 0 {
			offer.Prices = append(offer.Prices, (levels[k-1]+levels[k])/2)
		}
	}
	offer.Prices = append(offer.Prices, levels[len(levels)-1]+span)
	// At extreme prices, ramps can make an area export less at a higher level. The middle is the most to be trusted.
	for k := middle + 1; k < len(levels); k++ {
		offer.EdgesMW[k] = max(offer.EdgesMW[k], offer.EdgesMW[k-1])
	}
	for k := middle - 1; k >= 0; k-- {
		offer.EdgesMW[k] = min(offer.EdgesMW[k], offer.EdgesMW[k+1])
	}
	return offer
}

// clearedBook starts from the market's flows, and moves each within its range. Those of a slow area stay as they are,
// and so do those that a shared limit holds.
func (b *branch) clearedBook(offeredMW []table.Table, t int, rangeMW func(k int) (low, high float64)) *book.Book {
	m, trades := b.Market, &book.Book{Offers: make([]book.Offer, len(offeredMW))}
	for i, a := range m.Areas {
		if len(offeredMW[i]) > 0 {
			trades.Offers[i] = b.run.stepped(a, offeredMW[i], t)
		}
	}
	excessesMW := m.coupling.ExcessesMW(b.run.Best.FlowsMW)
	for k, flowMW := range m.FlowsMW.Column(t) {
		from, to := m.ends(k)
		reachMW := 2 * from.CapacityMW // This binds only on a tie without a practical limit.
		if from.StandIn || to.StandIn || banded(from) || banded(to) || m.coupling.IsLimited(k, t, excessesMW) {
			reachMW = 0
		}
		lowMW, highMW := rangeMW(k)
		trades.Ties = append(trades.Ties, book.Tie{
			From: from.Index, To: to.Index, FlowMW: flowMW, LowMW: max(lowMW, flowMW-reachMW), HighMW: min(highMW, flowMW+reachMW),
		})
	}
	trades.Clear()
	return trades
}

// netBids sums the others' offers for an area. It leaves out the ties' ramps, since a unit that starts changes the
// flows of many periods alike.
func (b *branch) netBids(a *area, offeredMW []table.Table) *pb.NetBids {
	c, most := b.run.Coupling, 0
	leastMW, steps := make([]float64, c.Periods), make([][]book.Step, c.Periods)
	for t := range c.Periods {
		limitsMW := func(k int) (low, high float64) { return c.Ties[k].LowMW[t], c.Ties[k].HighMW[t] }
		leastMW[t], steps[t] = b.clearedBook(offeredMW, t, limitsMW).Bids(a.Index)
		most = max(most, len(steps[t]))
	}
	edgesMW, shifts := table.Zeros(most+1, c.Periods), table.Zeros(most, c.Periods)
	edgesMW[0] = leastMW
	for t := range c.Periods {
		for k := range most {
			if edgesMW[k+1][t] = edgesMW[k][t]; k < len(steps[t]) {
				edgesMW[k+1][t] += steps[t][k].MW
				shifts[k][t] = steps[t][k].Price - b.run.ownPrice(a, t)
			}
		}
	}
	return &pb.NetBids{EdgesMw: edgesMW.Flatten(), Shifts: shifts.Flatten()}
}

// adoptTrades puts the areas' supply curves through the flows at which their offers clear. The periods are cleared one
// at a time, as far as the ramps to the next and the last allow.
func (b *branch) adoptTrades(offeredMW []table.Table) {
	r, m := b.run, b.Market
	m.FlowsMW = table.Each(m.FlowsMW, slices.Clone) // Other markets share the old table.
	for n := range r.Settings.Offers.Sweeps * r.Coupling.Periods {
		t := n % r.Coupling.Periods
		for k, tie := range b.clearedBook(offeredMW, t, func(k int) (low, high float64) { return r.Coupling.Ties[k].RangeMW(m.FlowsMW[k], t) }).Ties {
			m.FlowsMW[k][t] = tie.FlowMW
		}
	}
	m.setFlows(m.FlowsMW)
	for _, a := range m.chosen(called) {
		a.Curve.ExportsMW = a.Terms.ExportsMW
		a.Latest, a.Confirmed, a.Penalty, a.OffMW = a.Curve, false, r.Equilibrium.Market.Areas[a.Index].Penalty, nil
	}
}
