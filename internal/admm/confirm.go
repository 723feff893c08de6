package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// The promise allows the ends of a tie to differ by 0.5 MW. That is not free energy: the run
	// aims at exactMW, and takes toleratedMW only when settling further cannot do better.
	exactMW           = 1e-3
	toleratedMW       = 0.25
	mostConfirmPasses = 5
)

// confirm has every area meet its targets exactly and validate the plan. An area that cannot, being
// at the edge of what its units allow, gets its way, and its neighbours confirm again.
func (r *Run) confirm() {
	if !r.every(idle) || r.resettle() {
		return
	}
	agreed := r.confirmed() && r.mismatchMW() <= toleratedMW
	if agreed {
		r.Settling.Agreed = true
		r.keepIfBetter()
	}
	if r.StageRounds == 0 && !agreed || r.confirmed() && r.mismatchMW() > exactMW && r.StageRounds < mostConfirmPasses {
		r.yield(func(a *area) bool { return a.Confirmed })
		r.ask(func(a *area) *pb.Task {
			if a.Confirmed && (a.within(exactMW/2) || a.Anchored) {
				return nil
			}
			return r.confirmation(a)
		})
	}
	if r.every(idle) {
		r.leaveConfirming()
	}
}

func (r *Run) leaveConfirming() {
	switch {
	case r.Pumping.Found && r.Settling.Agreed && r.Agreement.GapBound <= knob("narrow", 3e-3)*r.Pricing.Traded:
		r.conclude()
	case r.Pumping.Found:
		r.Pumping.Found = false
		r.resumeSettling()
	case r.Settling.GoalMW > finelySettledMW && (!r.confirmed() || r.totalMismatchMW() > toleratedMW):
		r.Settling.GoalMW = finelySettledMW
		r.enter(stageSettle)
	case r.Settling.Agreed:
		r.conclude()
	default:
		r.Settling.Exhausted = true
		r.FailedConfirmations++
		r.startRepairing()
	}
}

func (r *Run) totalMismatchMW() float64 {
	sum := 0.0
	for _, mw := range r.mismatchesMW().flatten() {
		sum += math.Abs(mw)
	}
	return sum
}

func (r *Run) confirmed() bool { return r.every(func(a *area) bool { return a.Confirmed }) }

func (r *Run) confirmation(a *area) *pb.Task {
	task := &pb.Task{Kind: pb.Task_KIND_CONFIRM, TargetsMw: a.Terms.ExportsMW.flatten(), Variation: r.FailedConfirmations}
	if a.Anchored && !a.Pinned {
		// It has had no say in these targets, so it may decline those that would cost it far more
		// than it quoted. At the market's prices instead, it could swing by thousands of MW.
		task.Multipliers = a.Latest.Multipliers.flatten()
	}
	return task
}

func (a *area) within(mw float64) bool {
	for i, row := range a.Terms.ExportsMW {
		for t := range row {
			if math.Abs(a.offTargetMW(i, t)) > mw {
				return false
			}
		}
	}
	return true
}

// yield moves each flow to the end that is further from its target, of those that count.
func (r *Run) yield(counts func(*area) bool) {
	shift := newTable(len(r.Ties), r.Periods)
	for _, a := range r.Areas {
		if !counts(a) {
			continue
		}
		for i, e := range a.Ends {
			for t := range r.Periods {
				if off := e.Sign * a.offTargetMW(i, t); math.Abs(off) > math.Abs(shift[e.Tie][t]) {
					shift[e.Tie][t] = off
				}
			}
		}
	}
	r.retarget(func(k, t int) float64 { return shift[k][t] })
}

// retarget shifts the flows within their limits, and the areas' targets with them.
func (r *Run) retarget(shiftMW func(k, t int) float64) {
	r.FlowsMW = tabulate(len(r.Ties), r.Periods, func(k, t int) float64 {
		return clamp(r.FlowsMW[k][t]+shiftMW(k, t), r.Ties[k].LowMW[t], r.Ties[k].HighMW[t])
	})
	for _, a := range r.Areas {
		a.Terms.ExportsMW = r.exportsOf(a, r.FlowsMW)
	}
}
