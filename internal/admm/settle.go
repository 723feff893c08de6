package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	settledMW         = 0.2
	finelySettledMW   = 0.02
	leastSettleRounds = 5
	mostSettleRounds  = 50
)

// settling is the state of the third stage. With every commitment fixed the problem is convex again.
type settling struct {
	Start     *snapshot
	GoalMW    float64
	Agreed    bool // on these commitments
	Exhausted bool // settling has done all that it can
}

func (r *Run) startSettling() {
	r.stiffen(knob("relax", 0.3))
	r.Settling = settling{Start: r.snapshot(), GoalMW: knob("goal", settledMW)}
	r.enter(stageSettle)
}

func (r *Run) settle() {
	if r.tooStale() {
		return
	}
	r.reviewAnchors()
	r.clear()
	trace("settle %d: mismatch %.2f MW, valued %.5f, dual %.5f", r.Round, r.mismatchMW(), r.valuedMismatch()/r.valueTraded(), r.estimatedGap()/r.valueTraded())
	switch {
	case (r.StageRounds > 0 || r.every(anchored)) && !r.anywhere(r.unsettled),
		r.StageRounds >= mostSettleRounds/2 && r.mismatchMW() <= settledMW && !r.anywhere((*area).shortIn):
		r.enter(stageConfirm)
	case (r.StageRounds > 0 || r.every(anchored)) && r.anywhere(r.stuck):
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
			return knob("grow2", 2.5), knob("grow2", 2.5)
		default:
			return knob("grow", 1.5), knob("grow", 1.5)
		}
	})
	a.WasOffMW = offMW
}

func (r *Run) unsettled(a *area, t int) bool {
	return a.shortIn(t) || !a.Anchored && furthestMW(a.Latest, a.Terms, t) > r.Settling.GoalMW
}

// stuck reports whether the commitments, the area's own or others', keep it from its targets.
func (r *Run) stuck(a *area, t int) bool {
	return a.shortIn(t) || r.unsettled(a, t) && (r.strain(a, t) > 1 && r.StageRounds >= leastSettleRounds || r.StageRounds >= mostSettleRounds || r.Settling.Exhausted)
}

// strain says how far the area's multipliers have run from the relaxation's. With no agreement
// in reach they grow without limit, in every area that could help and in no other.
func (r *Run) strain(a *area, t int) float64 {
	if a.Anchored {
		return 0
	}
	strain := 0.0
	for i := range a.Ends {
		strain = max(strain, math.Abs(a.Terms.Multipliers[i][t])/r.usualPrice(a, i, t))
	}
	// After a repair that did not help, allow that the price may truly be that high.
	return strain / (knob("strain", 15) * float64(1+min(r.Repairing.Attempts[t], 10)))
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
