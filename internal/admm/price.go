package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// An area's curve moves this share of the way from its terms to its answer. One half is ADMM
	// and one is Peaceman-Rachford splitting (Eckstein and Bertsekas 1992).
	plainStep   = 0.5
	pricingStep = 0.75
)

// pricing is the state of the first stage, in which areas solve their convex relaxations.
type pricing struct {
	NextCheck uint32 // the earliest round for the next stopping test
	NextReach uint32 // the earliest round for the next try at proving that no agreement exists
	// Prices has one multiplier for each tie and period, at which every area proved its bound.
	Prices    table
	Converged *snapshot
	Traded    float64 // the value traded then
}

// open asks every area for a first answer on its own terms, and takes the money scale from them.
func (r *Run) open() {
	if !r.poll(func(a *area) *pb.Task {
		return &pb.Task{Kind: pb.Task_KIND_PRICE, TargetsMw: r.exportsOf(a, r.FlowsMW).flatten()}
	}) {
		return
	}
	var prices []float64
	for _, a := range r.Areas {
		for _, multiplier := range a.Latest.Multipliers.flatten() {
			if math.Abs(multiplier) > 1/largestNumber {
				prices = append(prices, math.Abs(multiplier))
			}
		}
	}
	if r.TypicalPrice = median(prices); r.TypicalPrice == 0 {
		r.TypicalPrice = 1 // nothing has a price, so any scale serves
	}
	for _, a := range r.Areas {
		a.Penalty = openingPenalty(r.TypicalPrice, a.CapacityMW, r.Periods)
		if plainRule() {
			a.Penalty = r.plainPenalty(a)
		}
	}
	r.enter(stagePrice)
}

func (r *Run) price() {
	if r.tooStale() {
		return
	}
	r.clear()
	r.accelerate()
	trace("price %d: mismatch %.2f MW, valued %.5f, dual %.5f, traded %.4g", r.Round, r.mismatchMW(), r.valuedMismatch()/r.valueTraded(), r.valuedPriceGap()/r.valueTraded(), r.valueTraded())
	switch {
	case r.StageRounds > 0 && r.Round >= r.Pricing.NextReach && r.suspect():
		r.Pricing.NextReach = 3*r.Round/2 + 3
		r.tryToDisprove(stagePrice)
	case r.StageRounds > 0 && r.Round >= r.Pricing.NextCheck && r.every(idle) && r.worthChecking():
		r.Pricing.Prices = r.meanMultipliers()
		r.enter(stageBound)
	default:
		r.ask(func(a *area) *pb.Task {
			// A lagging area's calls are precious: let the others respond to its last one first.
			if r.lagging(a) && r.Round < a.AnsweredIn+uint32(knob("rest", 3)) && r.StageRounds > 0 {
				return nil
			}
			return a.task(pb.Task_KIND_PRICE)
		})
	}
}

// learnSlopes moves an area's penalty toward the slopes between its last two answers.
func (r *Run) learnSlopes(a *area, previous point) {
	if plainRule() {
		r.applyPlainRule(a, a.Terms)
	} else if len(a.Ends) > 0 {
		trust := knob("trust", 0.5) / (1 + float64(a.Solves)/knob("fade", 20))
		r.rescale(a, a.Penalty.secantFactors(previous, a.Latest, trust))
	}
}

func (r *Run) rescale(a *area, factors func(t int) (net, split float64)) {
	a.Penalty = a.Penalty.scaled(openingWeight(r.TypicalPrice, a.CapacityMW), factors)
}

// bound has every area prove a lower bound at the same prices, and applies the stopping test.
func (r *Run) bound() {
	if !r.poll(func(a *area) *pb.Task {
		return &pb.Task{Kind: pb.Task_KIND_BOUND, Multipliers: r.rowsOf(a, r.Pricing.Prices).flatten()}
	}) {
		return
	}
	if !r.pricesConverged() {
		r.Pricing.NextCheck = r.Round + max(4, r.Round/5)
		// The flows agree but the prices are wrong, so the penalty is holding the flows back. This
		// is residual balancing (He et al. 2000), on the residual that counts.
		for _, a := range r.Areas {
			r.rescale(a, func(int) (float64, float64) { return 0.5, 0.5 })
		}
		r.enter(stagePrice)
		return
	}
	r.Pricing.Converged = r.snapshot()
	r.Pricing.Traded = r.valueTraded()
	for _, a := range r.Areas {
		a.BoundState = a.State
	}
	r.startCommitting()
}
