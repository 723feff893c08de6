package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	settledMW        = 0.2
	mostSettleRounds = 80
)

// settling is the state of the third stage. With every commitment fixed the problem is convex again.
type settling struct {
	Start  *snapshot
	Rounds int
	GoalMW float64
}

func (r *Run) startSettling() {
	r.Settling = settling{Start: r.snapshot(), GoalMW: knob("goal", settledMW)}
	r.enter(stageSettle)
}

func (r *Run) settle() {
	if r.tooStale() {
		return
	}
	for _, a := range r.Areas {
		r.rescale(a, func(t int) (float64, float64) {
			if r.StageRounds == 0 || a.furthestOffMW(t) <= r.Settling.GoalMW/2 {
				return 1, 1
			}
			return knob("grow", 1.5), knob("grow", 1.5)
		})
	}
	r.clear()
	trace("settle %d: mismatch %.2f MW, valued %.5f, dual %.5f", r.Round, r.mismatchMW(), r.valuedMismatch()/r.valueTraded(), r.valuedPriceGap()/r.valueTraded())
	switch {
	case r.StageRounds > 0 && r.everywhere(func(a *area, t int) bool { return a.furthestOffMW(t) <= r.Settling.GoalMW && !a.shortIn(t) }):
		r.enter(stageConfirm)
	case r.StageRounds > 0 && !r.everywhere(func(a *area, t int) bool { return !r.strained(a, t, 1) }):
		if n := r.Committing.Repairs; n > 0 && n&(n-1) == 0 {
			r.tryToDisprove(stageCommit)
		} else {
			r.repair()
		}
	default:
		r.Settling.Rounds++
		r.ask(func(a *area) *pb.Task { return a.task(pb.Task_KIND_SETTLE) })
	}
}

func (a *area) shortIn(t int) bool { return len(a.Short) > 0 && a.Short[t] }

func (r *Run) everywhere(holds func(a *area, t int) bool) bool {
	return r.every(func(a *area) bool {
		for t := range r.Periods {
			if !holds(a, t) {
				return false
			}
		}
		return true
	})
}

// strained reports whether an area's commitments keep it from agreeing in a period.
func (r *Run) strained(a *area, t int, sensitivity float64) bool {
	if a.shortIn(t) || r.Settling.Rounds >= mostSettleRounds && a.furthestOffMW(t) > r.Settling.GoalMW {
		return true
	}
	for i, e := range a.Ends {
		usual := r.TypicalPrice + math.Abs(r.Pricing.Prices[e.Tie][t])
		if math.Abs(a.Terms.Multipliers[i][t]) > sensitivity*knob("strain", 30)*usual*math.Pow(2, float64(r.Committing.Stuck[t])) {
			return true
		}
	}
	return false
}
