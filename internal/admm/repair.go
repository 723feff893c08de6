package admm

import (
	"math"
	"slices"
)

// When settling shows that the commitments cannot agree, the run repairs them. This file finds the
// gaps and who could close them; auction.go chooses among those areas.
const (
	// Areas strained by this share of what stops settling are part of the same shortage.
	involvedStrain = 0.2
	// A bidder aims this far past the gap, so that the repair does not end on a knife's edge.
	headroomMW = 1
	// Auctions are given up after so many for one period, or so many in all.
	mostAttempts, mostAuctions = 3, 6
)

type repairing struct {
	Auctions     int   // in this pass
	Attempts     []int // for each period
	MismatchesMW table // when the auction opened
	GapMW        []float64
	Bidders      []*bidder
	// MissedPeriods are those in which an anchored area has missed its targets.
	MissedPeriods []int
}

// A call asks some areas to move so far in one period.
type call struct {
	Areas []*area
	MW    float64
}

func (r *Run) startRepairing() {
	p := &r.Repairing
	switch {
	case (r.Committing.Narrow && knob("ps", 0) > 0 || knob("always", 0) > 0) && r.Pumping.Misses == nil:
		r.startPumping()
	case r.Pumping.Misses == nil && slices.Max(p.Attempts) < int(knob("att", mostAttempts)) && p.Auctions < 2*int(knob("att", mostAttempts)):
		r.openAuction()
	case r.Agreement != nil: // it was only looking for a better one
		r.conclude()
	case r.Pumping.Misses == nil:
		r.startPumping()
	default:
		r.startCommitting()
	}
}

func (r *Run) openAuction() {
	p := &r.Repairing
	p.Auctions++
	p.MismatchesMW, p.GapMW = r.mismatchesMW(), make([]float64, r.Periods)
	calls := make([]call, r.Periods)
	for t := range calls {
		var involved []*area
		if involved, p.GapMW[t] = r.shortage(t); len(involved) > 0 {
			calls[t] = call{involved, p.GapMW[t] + headroomMW}
			p.Attempts[t]++
		}
	}
	r.inviteAll(calls)
	r.enter(stageRepair)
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
