package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// offer answers an OfferTask. Its search tries every unit commitment.
func (f *fleet) offer(task *pb.OfferTask, s *fleetState, answer *pb.Answer) {
	periods, was := len(f.demandMW), s.periods
	shifts := table.Unflatten(task.GetShifts(), len(task.GetShifts())/periods, periods)
	offeredMW := table.Zeros(len(shifts), periods)
	s.periods = f.each(&pb.Terms{Multipliers: task.GetMultipliers()}, nil, func(t int, terms periodTerms) dispatch {
		price, d := -terms.multipliers[0], was[t]
		fixings, isFree := d.fixings, slices.Contains(task.GetFreePeriods(), uint32(t))
		if isFree && task.GetBids() != nil {
			fixings = f.bestAgainst(t, price, task.GetBids())
			d.fixings, answer.Recommitted = fixings, answer.Recommitted || !slices.Equal(fixings, d.fixings)
		} else if isFree {
			fixings = make([]decision, len(f.units))
		}
		for k := range shifts {
			offeredMW[k][t] = f.surplusMW(t, fixings, price+shifts[k][t])
		}
		return d
	})
	answer.OfferedMw = offeredMW.Flatten()
}

// surplusMW is what the units give beyond the demand at a price.
func (f *fleet) surplusMW(t int, fixings []decision, price float64) float64 {
	alone := fleet{units: f.units, demandMW: f.demandMW}
	return alone.respond(&dispatch{fixings: fixings, outputsMW: make([]float64, len(f.units))}, t, periodTerms{}, price)
}

// bestAgainst treats each bid as one more unit, which must run.
func (f *fleet) bestAgainst(t int, price float64, bids *pb.NetBids) (best []decision) {
	periods := len(f.demandMW)
	edgesMW := table.Unflatten(bids.GetEdgesMw(), len(bids.GetEdgesMw())/periods, periods)
	joint := fleet{units: slices.Clone(f.units), demandMW: slices.Clone(f.demandMW)}
	joint.demandMW[t] += edgesMW[len(edgesMW)-1][t]
	for k := range edgesMW[1:] {
		if mw := edgesMW[k+1][t] - edgesMW[k][t]; mw > 0 {
			joint.units = append(joint.units, unit{mostMW: mw, price: price + bids.GetShifts()[k*periods+t]})
		}
	}
	least := math.Inf(1)
	for bits := range 1 << len(f.units) {
		fixings := slices.Repeat([]decision{unitOn}, len(joint.units))
		for n := range f.units {
			fixings[n] = unitOff + decision(bits>>n&1)
		}
		if cost := joint.solve(t, periodTerms{}, fixings).cost; cost < least {
			best, least = fixings[:len(f.units)], cost
		}
	}
	return best
}
