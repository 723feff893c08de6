package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// With every commitment fixed the problem is convex again. In the third stage the weights grow
// until every area is at its targets, or until it is plain that these commitments cannot agree.
const (
	// Areas this near their targets go on to confirm. If that fails they settle finely.
	settledMW       = 0.2
	finelySettledMW = 0.02
	// The dive's penalties are softened first, so that flows can still move to where they are cheaper.
	settlingSoftening = 0.3
	// A weight grows by the first factor where an area is off its targets, and by the second where
	// it has not closed a fifth of the distance since its last answer.
	steadyGrowth, stalledGrowth = 1.5, 2.5
	// A multiplier this many times its usual size shows a gap that no price will close. In the first
	// rounds it may only be overshooting; by the last, any gap counts.
	strainedPrices    = 15
	leastSettleRounds = 5
	mostSettleRounds  = 50
)

type settling struct {
	Start     *snapshot
	Calm      *snapshot // the last state before any multiplier began to run away
	GoalMW    float64
	Agreed    bool // on these commitments
	Exhausted bool // settling has done all that it can
}

func (r *Run) startSettling() {
	r.stiffen(knob("soft", settlingSoftening))
	r.Settling = settling{Start: r.snapshot(), GoalMW: settledMW}
	r.Settling.Calm = r.Settling.Start
	r.enter(stageSettle)
}

// resumeSettling begins again, on new commitments.
func (r *Run) resumeSettling() {
	r.Settling.Exhausted = false
	r.restore(r.Settling.Calm)
	r.Settling.Calm = r.Settling.Start // should that fail too, give the flows more freedom
	r.enter(stageSettle)
}

func (r *Run) settle() {
	if r.tooStale() {
		return
	}
	r.reviewAnchors()
	r.clear()
	if r.Repairing.Auctions < int(knob("calmn", 2)) && !r.anywhere(r.stirring) {
		r.Settling.Calm = r.snapshot()
	}
	answered := r.StageRounds > 0 || r.every(anchored)
	switch {
	case answered && r.settled():
		r.enter(stageConfirm)
	case answered && r.anywhere(r.stuck), r.Committing.Narrow && r.Pumping.Misses == nil && r.StageRounds > 0 && r.StageRounds == int(knob("ps", 0)):
		r.startRepairing()
	default:
		r.ask(func(a *area) *pb.Task {
			if a.Anchored {
				return nil
			}
			return a.task(pb.Task_KIND_SETTLE)
		})
	}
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
		case offMW[t] <= r.Settling.GoalMW/2:
			return 1, 1
		case a.WasOffMW != nil && offMW[t] > 0.8*a.WasOffMW[t]:
			return knob("stall", 5), knob("stall", 5)
		default:
			return knob("steady", 2), knob("steady", 2)
		}
	})
	a.WasOffMW = offMW
}

// settled reports whether to try confirming: at the goal, or near it after many rounds.
func (r *Run) settled() bool {
	lingering := r.StageRounds >= mostSettleRounds/2 && r.mismatchMW() <= settledMW
	return !r.anywhere(r.unsettled) || lingering && !r.anywhere((*area).shortIn)
}

func (r *Run) unsettled(a *area, t int) bool {
	goalMW := r.Settling.GoalMW
	if r.strain(a, t) > knob("sg", 0.3) {
		goalMW = finelySettledMW // many ends may be sharing a real gap
	}
	return a.shortIn(t) || !a.Anchored && furthestMW(a.Latest, a.Terms, t) > goalMW
}

func (r *Run) stirring(a *area, t int) bool {
	return a.shortIn(t) || !a.Anchored && r.usualPrices(a, t) > knob("calm", 2)
}

// usualPrices is the size of the area's largest multiplier, against what it usually is.
func (r *Run) usualPrices(a *area, t int) float64 {
	size := 0.0
	for i := range a.Ends {
		size = max(size, math.Abs(a.Terms.Multipliers[i][t])/r.usualPrice(a, i, t))
	}
	return size
}

// stuck reports whether the commitments, the area's own or others', keep it from its targets.
func (r *Run) stuck(a *area, t int) bool {
	exhausted := r.Settling.Exhausted || r.StageRounds >= mostSettleRounds
	return a.shortIn(t) && (r.StageRounds >= leastSettleRounds || exhausted || a.Anchored) || r.unsettled(a, t) && (r.strain(a, t) > 1 || exhausted)
}

// strain says how far the area's multipliers have run from the relaxation's. With no agreement
// in reach they grow without limit, in every area that could help and in no other.
func (r *Run) strain(a *area, t int) float64 {
	if a.Anchored || r.StageRounds < leastSettleRounds {
		return 0
	}
	// After a repair that did not help, allow that the price may truly be that high.
	return r.usualPrices(a, t) / (strainedPrices * float64(1+min(r.Repairing.Attempts[t], 10)))
}

func (a *area) shortIn(t int) bool { return len(a.Short) > 0 && a.Short[t] }

func (r *Run) anywhere(holds func(a *area, t int) bool) bool {
	for _, a := range r.Areas {
		for t := range r.Periods {
			if holds(a, t) {
				return true
			}
		}
	}
	return false
}
