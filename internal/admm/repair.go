package admm

import (
	"math"
	"math/rand/v2"
	"slices"
)

// When settling shows that the commitments cannot agree, the run repairs them. This file finds the
// gaps and who could close them; auction.go chooses among those areas.
const (
	// Areas strained by this share of what stops settling are part of the same shortage.
	involvedStrain = 0.2
	// A bidder aims this far past the gap, so that the repair does not end on a knife's edge.
	headroomMW = 1
	// After so many attempts at one period, areas take turns instead of bidding; after so many more,
	// the run suspects that no agreement exists at all.
	attemptsBeforeTurns = 3
	attemptsBeforeProof = 6
	// A pass is given up for a new one after so many repairs that left no fewer periods stuck, or
	// so many in a row that nobody won. It gets more the more it has mended, and fewer if it
	// would only better an agreement.
	mostRepairs         = 40
	mostFruitless       = 8
	mostOptionalRepairs = 5
)

type repairing struct {
	Total     int   // in this pass
	Fruitless int   // the latest auctions in a row that nobody won
	NextProof int   // the total at which to try again to prove that no agreement exists
	Attempts  []int // for each period
	// The fewest periods that an auction was about, and the total then.
	Fewest, NarrowedAt int
	MismatchesMW       table // when the auction opened
	GapMW              []float64
	Bidders            []*bidder
	// MissedPeriods are those in which an anchored area has missed its targets.
	MissedPeriods []int
}

// A call asks some areas to move so far in one period.
type call struct {
	Areas  []*area
	MW     float64
	Shared bool // other areas could close the gap too
}

func (r *Run) startRepairing() {
	p := &r.Repairing
	p.Total++
	switch {
	case p.Total > briskRepairs && r.leaveShortWay():
	case r.Agreement != nil && p.Total > mostOptionalRepairs:
		r.conclude()
	case p.Total-p.NarrowedAt > mostRepairs+3*p.NarrowedAt || p.Fruitless >= mostFruitless+p.NarrowedAt:
		r.startCommitting()
	default:
		r.openAuction()
	}
}

func (r *Run) openAuction() {
	p := &r.Repairing
	random := rand.New(rand.NewPCG(uint64(r.Round), 0))
	calls := make([]call, r.Periods)
	p.MismatchesMW = r.mismatchesMW()
	p.GapMW = make([]float64, r.Periods)
	for t := range calls {
		var involved []*area
		if involved, p.GapMW[t] = r.shortage(t); len(involved) > 0 {
			calls[t] = newCall(involved, p.GapMW[t], p.Attempts[t], random)
			p.Attempts[t]++
		}
	}
	open := len(slices.DeleteFunc(slices.Clone(calls), func(c call) bool { return len(c.Areas) == 0 }))
	if p.Fewest == 0 || open < p.Fewest && r.StageRounds >= leastSettleRounds {
		p.Fewest, p.NarrowedAt = open, p.Total
	}
	r.inviteAll(calls)
	if slices.Max(p.Attempts) >= attemptsBeforeProof && p.Total >= p.NextProof {
		p.NextProof = 4 * p.Total
		r.tryToDisprove(stageRepair)
	} else {
		r.enter(stageRepair)
	}
}

// shortage finds the areas that could close a period's gap, and its size. The multipliers point
// them out: they run away on both sides of a stuck tie and beyond, as far as ties have room.
func (r *Run) shortage(t int) (involved []*area, gapMW float64) {
	mismatchesMW, counted := r.Repairing.MismatchesMW, make([]bool, len(r.Ties))
	for _, a := range r.Areas {
		if !r.stuck(a, t) && (a.shareMW(mismatchesMW, t) <= exactMW || r.strain(a, t) <= involvedStrain) {
			continue
		}
		involved = append(involved, a)
		for _, e := range a.Ends {
			if !counted[e.Tie] {
				counted[e.Tie], gapMW = true, gapMW+math.Abs(mismatchesMW[e.Tie][t])
			}
		}
	}
	return involved, gapMW
}

// shareMW adds up one period's mismatches on the area's own ties.
func (a *area) shareMW(mismatchesMW table, t int) float64 {
	sum := 0.0
	for _, e := range a.Ends {
		sum += math.Abs(mismatchesMW[e.Tie][t])
	}
	return sum
}

// newCall asks all for the gap. When that does not help, the way out may be for one area to
// overshoot and the others to come back. So in turn one is asked for a random multiple of the gap,
// which also keeps a repair from retracing an earlier one, and then the others for what is left.
func newCall(involved []*area, gapMW float64, attempts int, random *rand.Rand) call {
	c := call{involved, gapMW + headroomMW, len(involved) > 1}
	turn := attempts - attemptsBeforeTurns
	if turn < 0 || !c.Shared {
		return c
	}
	leader := turn / 2 % len(involved)
	if turn%2 == 0 {
		c.Areas, c.MW = involved[leader:leader+1], c.MW*math.Exp2(4*random.Float64())
		if turn >= int(knob("hop", 2))*len(involved) {
			c.MW = involved[leader].CapacityMW * (2*random.Float64() - 1)
		}
	} else {
		c.Areas = slices.Delete(involved, leader, leader+1)
	}
	return c
}
