package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/book"
	"tieline/internal/method/table"
)

// This file turns the areas' offers into a book for each period, and a book into bids or supply curves. An area's
// prices are written as shifts from its own price in the relaxation.

// ownMultipliers are an area's in the relaxation, and ownPrice is their mean as a price.
func (r *Run) ownMultipliers(a *area) table.Table {
	return r.Equilibrium.Market.Areas[a.Index].Latest.Multipliers
}

func (r *Run) ownPrice(a *area, t int) float64 {
	return -r.ownMultipliers(a).Net(t) / float64(a.Ties)
}

// levels lists the prices at which an area offers. They are densest near its own, where the trade will mostly be.
// Their scale is logarithmic beyond the typical price, since in a scarce hour its units may cost anything from
// that to a thousand times as much.
func (r *Run) levels(a *area, t int) (prices []float64) {
	s, typical := r.Settings.Offers, r.Equilibrium.Market.TypicalPrice
	own := math.Asinh(r.ownPrice(a, t) / typical)
	lowest, highest := min(own, 0)-math.Asinh(s.LowestPrices), max(own, 0)+math.Log(s.HighestFactor)
	for k := range 2 * s.Levels {
		place, reach := (float64(k-s.Levels)+0.5)/float64(s.Levels), highest-own
		if place < 0 {
			reach = lowest - own
		}
		prices = append(prices, typical*math.Sinh(own+reach*place*place))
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
	levels, edgeMW := r.levels(a, t), math.Inf(-1)
	span := levels[len(levels)-1] - levels[0]
	offer.Prices = []float64{levels[0] - span}
	for k, level := range levels {
		edgeMW = max(edgeMW, offeredMW[k][t]) // Ramps can make an area export less at a higher level.
		offer.EdgesMW = append(offer.EdgesMW, edgeMW)
		if k > 0 {
			offer.Prices = append(offer.Prices, (levels[k-1]+level)/2)
		}
	}
	offer.Prices = append(offer.Prices, levels[len(levels)-1]+span)
	return offer
}

// clearedBook starts from the market's flows. Those of a slow area stay as they are.
func (b *branch) clearedBook(offeredMW []table.Table, t int, ramps bool) *book.Book {
	m, trades := b.Market, &book.Book{Offers: make([]book.Offer, len(offeredMW))}
	for i, a := range m.Areas {
		if len(offeredMW[i]) > 0 {
			trades.Offers[i] = b.run.stepped(a, offeredMW[i], t)
		}
	}
	for k, tie := range m.coupling.Ties {
		flowMW, from, to := m.FlowsMW[k][t], tie.Sides[0].Area, tie.Sides[1].Area
		lowMW, highMW := tie.LowMW[t], tie.HighMW[t]
		if ramps {
			lowMW, highMW = tie.RangeMW(m.FlowsMW[k], t)
		}
		reachMW := 2 * m.Areas[from].CapacityMW // This binds only on a tie without a practical limit.
		if m.Areas[from].StandIn || m.Areas[to].StandIn {
			reachMW = 0
		}
		lowMW, highMW = max(lowMW, flowMW-reachMW), min(highMW, flowMW+reachMW)
		trades.Ties = append(trades.Ties, book.Tie{From: from, To: to, FlowMW: flowMW, LowMW: lowMW, HighMW: highMW})
	}
	trades.Clear()
	return trades
}

// netBids sums the others' offers for an area.
func (b *branch) netBids(a *area, offeredMW []table.Table, ramps bool, bias float64) *pb.NetBids {
	periods, most := b.run.Coupling.Periods, 0
	leastMW, steps := make([]float64, periods), make([][]book.Step, periods)
	for t := range periods {
		leastMW[t], steps[t] = b.clearedBook(offeredMW, t, ramps).Bids(a.Index)
		most = max(most, len(steps[t]))
	}
	edgesMW, shifts := table.Zeros(most+1, periods), table.Zeros(most, periods)
	edgesMW[0] = leastMW
	for t := range periods {
		for k := range most {
			if edgesMW[k+1][t] = edgesMW[k][t]; k < len(steps[t]) {
				edgesMW[k+1][t] += steps[t][k].MW
				shifts[k][t] = steps[t][k].Price - b.run.ownPrice(a, t) + bias*b.Market.usualPrice(a, b.run.ownMultipliers(a), t)
			}
		}
	}
	return &pb.NetBids{EdgesMw: edgesMW.Flatten(), Shifts: shifts.Flatten()}
}

// adoptTrades puts the areas' supply curves through the flows and prices at which their offers clear.
func (b *branch) adoptTrades(offeredMW []table.Table) {
	r, m := b.run, b.Market
	periods := r.Coupling.Periods
	flowsMW, shifts := m.FlowsMW.Map(func(k, t int) float64 { return m.FlowsMW[k][t] }), table.Zeros(len(m.Areas), periods)
	m.FlowsMW = flowsMW
	// Each period is cleared within the ramps to its neighbours, and each sweep lets the flows move further.
	for n := range r.Settings.Offers.Sweeps * periods {
		t := n % periods
		trades := b.clearedBook(offeredMW, t, true)
		for k, tie := range trades.Ties {
			flowsMW[k][t] = tie.FlowMW
		}
		for i, a := range m.Areas {
			if a.Ties > 0 {
				low, high := trades.PriceRange(i)
				shifts[i][t] = table.Clamp(r.ownPrice(a, t), low, high) - r.ownPrice(a, t)
			}
		}
	}
	m.setFlows(flowsMW)
	for i, a := range m.Areas {
		if called(a) {
			own := r.ownMultipliers(a)
			a.Curve = point{a.Terms.ExportsMW, own.Map(func(end, t int) float64 { return own[end][t] - shifts[i][t] })}
			a.Latest, a.Confirmed = a.Curve, false
			a.Penalty, a.OffMW = r.Equilibrium.Market.Areas[i].Penalty, nil
			m.stiffenArea(a, r.Settings.Offers.Stiffness)
		}
	}
}
