package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// With every commitment fixed the problem is convex again. In the third stage the weights grow until
// the areas are near their targets, or until it is plain that these commitments cannot agree.
// Confirming closes what is left.
const (
	settledMW = 1
	// The dive's penalties are softened first, so that flows can still move to where they are cheaper.
	settlingSoftening = 0.3
	// A weight grows by the first factor where an area is off its targets, and by the second where
	// it has not closed a fifth of the distance since its last answer.
	steadyGrowth, stalledGrowth = 2, 5
	// A multiplier this many times its usual size shows a gap that no price will close. In the first
	// rounds it may only be overshooting.
	strainedPrices                      = 15
	leastSettleRounds, mostSettleRounds = 5, 10
)

type settling struct {
	Start *snapshot
	Again bool // on the commitments with which the areas have confirmed
}

func (r *Run) startSettling() {
	r.stiffen(settlingSoftening)
	r.Settling = settling{Start: r.snapshot()}
	r.enter(stageSettle)
}

func (r *Run) settleAgain() {
	r.Settling.Again = true
	for _, a := range r.Areas {
		if a.Anchored {
			r.pin(a)
		}
	}
	r.restore(r.Settling.Start)
	r.enter(stageSettle)
}

func (r *Run) settle() {
	if r.tooStale() {
		return
	}
	r.reviewAnchors()
	r.clear()
	if r.every(anchored) || r.StageRounds > 0 && r.settled() {
		r.enter(stageConfirm)
		return
	}
	r.ask(func(a *area) *pb.Task {
		if a.Anchored {
			return nil
		}
		return a.task(pb.Task_KIND_SETTLE)
	})
}

// tighten is target cascading's rule (Tosserams et al. 2006): weights grow where an area is still
// off its targets, and faster where it has come no closer.
func (r *Run) tighten(a *area, asked point) {
	offMW := make([]float64, r.Periods)
	for t := range offMW {
		offMW[t] = furthestMW(a.Latest, asked, t)
	}
	r.rescale(a, func(t int) (net, split float64) {
		switch {
		case offMW[t] <= toleratedMW/2:
			return 1, 1
		case a.WasOffMW != nil && offMW[t] > 0.8*a.WasOffMW[t]:
			return stalledGrowth, stalledGrowth
		default:
			return steadyGrowth, steadyGrowth
		}
	})
	a.WasOffMW = offMW
}

func (r *Run) settled() bool {
	return r.StageRounds >= mostSettleRounds || r.StageRounds >= leastSettleRounds && r.anywhere(r.strained) ||
		!r.anywhere(func(a *area, t int) bool { return furthestMW(a.Latest, a.Terms, t) > settledMW })
}

func (r *Run) strained(a *area, t int) bool {
	for i := range a.Ends {
		if !a.Anchored && math.Abs(a.Terms.Multipliers[i][t]) > strainedPrices*r.usualPrice(a, i, t) {
			return true
		}
	}
	return false
}
