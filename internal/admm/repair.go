package admm

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Repair is an auction. When the commitments cannot agree, every area under strain searches for
// one with which it closes the whole gap alone, and bids the rise in its optimality residual. The
// best bid for each period wins, and the others keep the commitments that they had. Were all to
// respond at once, a dozen units would start where one will do.

const (
	// Areas strained by this share of what stops settling are part of the same shortage.
	involvedStrain = 0.2
	// A bidder aims this far past the gap, so that the repair does not end on a knife's edge.
	headroomMW    = 1
	plainAttempts = 3
	// After so many repairs the commitments are given up, and decided afresh in another way.
	mostRepairs = 20
)

type repairing struct {
	Fruitless int // the latest auctions in a row that nobody won
	Total     int
	NextReach int
	Attempts  []int // for each period
	GapMW     []float64
	Bidders   []*bidder
}

// A bidder is an area's part in one auction.
type bidder struct {
	Area      int
	TargetsMW table
	Released  []bool
	PinShares []float64
	// What it had before, which it keeps if it loses.
	State  uint64
	Latest point
	Short  []bool
}

func (r *Run) startRepairing() {
	p := &r.Repairing
	if p.Total++; r.Agreement != nil && p.Total > 5 {
		r.conclude()
		return
	}
	if p.Total > mostRepairs*r.Committing.Passes || p.Fruitless >= 4+r.Committing.Passes%4 {
		r.startCommitting()
		return
	}
	random := rand.New(rand.NewPCG(uint64(r.Round), 0))
	p.GapMW, p.Bidders = make([]float64, r.Periods), nil
	calls := make([]call, r.Periods)
	for t := range calls {
		calls[t] = r.callFor(t, random)
	}
	for t, c := range calls {
		if len(c.Areas) > 0 {
			p.Attempts[t]++
		}
	}
	for index := range r.Areas {
		if b := r.invite(index, calls); b != nil {
			p.Bidders = append(p.Bidders, b)
		}
	}
	trace("repair %d: %s; gaps %.2f; %d bidders", p.Total, r.describePeriods(func(t int) bool { return len(calls[t].Areas) > 0 }), slices.DeleteFunc(slices.Clone(p.GapMW), func(v float64) bool { return v == 0 }), len(p.Bidders))
	if slices.Max(p.Attempts) >= int(knob("reachat", 6)) && p.Total >= p.NextReach {
		p.NextReach = 4 * p.Total
		r.tryToDisprove(stageRepair)
	} else {
		r.enter(stageRepair)
	}
}

// A call asks some areas to move so far in one period.
type call struct {
	Areas []*area
	MW    float64
}

func (r *Run) callFor(t int, random *rand.Rand) call {
	var c call
	for _, a := range r.Areas {
		if r.stuck(a, t) || r.strain(a, t) > involvedStrain && r.StageRounds >= leastSettleRounds && furthestMW(a.Latest, a.Terms, t) > exactMW {
			c.Areas = append(c.Areas, a)
			r.Repairing.GapMW[t] += distanceMW(a.Latest.ExportsMW, a.Terms.ExportsMW, t)
		}
	}
	c.MW = r.Repairing.GapMW[t] + headroomMW
	// When auctions do not help, the way out may be for one area to overshoot and another to come
	// back. So areas take turns, and are often asked for a random multiple of the gap, which also
	// keeps a repair from retracing an earlier one.
	if attempts := r.Repairing.Attempts[t]; attempts >= plainAttempts && len(c.Areas) > 1 {
		c.Areas = []*area{c.Areas[attempts%len(c.Areas)]}
		if random.IntN(2) == 0 {
			c.MW *= math.Exp2(4 * random.Float64())
		}
	}
	return c
}

// invite stretches an area's own share of each gap to the whole. It returns nil if it has none.
func (r *Run) invite(index int, calls []call) *bidder {
	a := r.Areas[index]
	b := &bidder{Area: index, Released: make([]bool, r.Periods), State: a.State, Latest: a.Latest, Short: a.Short}
	stretch := make([]float64, r.Periods)
	for t := range r.Periods {
		if !slices.Contains(calls[t].Areas, a) {
			continue
		}
		if ownMW := distanceMW(a.Latest.ExportsMW, a.Terms.ExportsMW, t); ownMW > 0 {
			stretch[t] = calls[t].MW / ownMW
		}
		// Minimum times tie a period to its neighbours. Each attempt releases more of them, up to
		// the whole horizon, and then starts small again.
		margin := 2 << ((r.Repairing.Attempts[t] - 1) % 6)
		for s := max(t-margin, 0); s < min(t+margin+1, r.Periods); s++ {
			b.Released[s] = true
		}
	}
	if !slices.Contains(b.Released, true) {
		return nil
	}
	// The way out may be to open a gap in another period, where the others can close it.
	elsewhere := []float64{1, 1, 0.03, 0.003}[(slices.Max(r.Repairing.Attempts)-1)%4]
	for t := range r.Periods {
		b.PinShares = append(b.PinShares, elsewhere)
		if slices.Contains(calls[t].Areas, a) {
			b.PinShares[t] = 1
		}
	}
	b.TargetsMW = tabulate(len(a.Ends), r.Periods, func(i, t int) float64 {
		return a.Latest.ExportsMW[i][t] - stretch[t]*a.offTargetMW(i, t)
	})
	return b
}

func (r *Run) repair() {
	p := &r.Repairing
	if !r.poll(func(a *area) *pb.Task {
		i := slices.IndexFunc(p.Bidders, func(b *bidder) bool { return r.Areas[b.Area] == a })
		if i < 0 {
			return nil
		}
		b := p.Bidders[i]
		attempts := slices.Max(p.Attempts)
		return &pb.Task{
			Kind:      pb.Task_KIND_RECOMMIT,
			TargetsMw: b.TargetsMW.flatten(),
			PinShares: b.PinShares,
			Release:   b.Released,
			Variation: uint32(attempts - 1),
			Polish:    attempts%4 == 0,
		}
	}) {
		return
	}
	won := r.award()
	if p.Fruitless++; won {
		p.Fruitless = 0
	}
	if r.inviteAnchored(won) {
		r.enter(stageRepair)
		return
	}
	r.Settling.Exhausted = false
	r.restore(r.Settling.Start)
	r.enter(stageSettle)
}

// award keeps the winners' new commitments, and reports whether there was a winner.
func (r *Run) award() bool {
	bidders := slices.Clone(r.Repairing.Bidders)
	slices.SortStableFunc(bidders, func(one, other *bidder) int { return cmp.Compare(r.bid(one), r.bid(other)) })
	openMW, awarded := slices.Clone(r.Repairing.GapMW), false
	for _, b := range bidders {
		a := r.Areas[b.Area]
		offeredMW, neededMW := 0.0, 0.0
		for t := range openMW {
			offeredMW += r.closedMW(b, t)
			neededMW += min(r.closedMW(b, t), openMW[t])
		}
		if (a.Recommitted || a.Anchored) && (neededMW > offeredMW/4 && (a.Anchored || a.Residual <= r.reservePrice()) || slices.Contains(b.Short, true)) {
			trace("  %s wins at %.4g a MW, residual %.4g", a.Name, r.bid(b), a.Residual)
			for t := range openMW {
				openMW[t] = max(openMW[t]-r.closedMW(b, t), 0)
			}
			awarded = true
			if a.Anchored {
				a.Curve.ExportsMW = a.Latest.ExportsMW
			}
			continue
		}
		a.State, a.Latest, a.Short = b.State, b.Latest, b.Short
	}
	return awarded
}

// reservePrice keeps a desperate bid from winning before a wider search has been tried.
func (r *Run) reservePrice() float64 {
	return knob("reserve", 0.02) * r.Pricing.Traded * math.Pow(4, float64(r.Repairing.Fruitless+r.Committing.Passes-2))
}

// bid is the price of a MW of the gaps closed.
func (r *Run) bid(b *bidder) float64 {
	closedMW := exactMW
	for t := range r.Periods {
		closedMW += r.closedMW(b, t)
	}
	// The constant lets the larger help win among bids that are free.
	return (r.Areas[b.Area].Residual + r.TypicalPrice) / closedMW
}

func (r *Run) closedMW(b *bidder, t int) float64 {
	before := distanceMW(b.Latest.ExportsMW, b.TargetsMW, t)
	after := distanceMW(r.Areas[b.Area].Latest.ExportsMW, b.TargetsMW, t)
	if before-after < exactMW {
		return 0
	}
	return min(before-after, r.Repairing.GapMW[t])
}
