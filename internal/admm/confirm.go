package admm

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// The promise allows the ends of a tie to differ by 0.5 MW. That is not free energy: the run
	// aims at exactMW, and takes toleratedMW only when a few passes cannot do better.
	exactMW           = 1e-3
	toleratedMW       = 0.25
	mostConfirmPasses = 5
)

// An agreement is an Agreement over the periods that the run may change.
type agreement struct {
	FlowsMW  table
	States   []uint64
	GapBound float64
}

// confirm has every area meet its targets exactly and validate the plan. An area that cannot, being
// at the edge of what its units allow, gets its way, and its neighbours confirm again.
func (r *Run) confirm() {
	if !r.poll(r.confirmation) {
		return
	}
	valid := r.every(func(a *area) bool { return a.Confirmed })
	mismatchMW := r.mismatchMW()
	trace("confirm %d: valid %v mismatch %.4f", r.Round, valid, mismatchMW)
	switch {
	case valid && mismatchMW > exactMW && r.StageRounds < mostConfirmPasses:
		r.yield()
		r.ask(func(a *area) *pb.Task {
			if a.within(exactMW / 2) {
				return nil
			}
			return r.confirmation(a)
		})
	case valid && mismatchMW <= toleratedMW:
		r.agree()
	case valid && r.Settling.GoalMW > 0.01:
		r.Settling.GoalMW /= 4
		r.enter(stageSettle)
	default:
		r.repair()
	}
}

func (r *Run) confirmation(a *area) *pb.Task {
	return &pb.Task{Kind: pb.Task_KIND_CONFIRM, TargetsMw: a.Terms.ExportsMW.flatten()}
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

// yield moves each flow to the end that is further from its target.
func (r *Run) yield() {
	shift := newTable(len(r.Ties), r.Periods)
	for _, a := range r.Areas {
		for i, e := range a.Ends {
			for t := range r.Periods {
				if off := e.Sign * a.offTargetMW(i, t); math.Abs(off) > math.Abs(shift[e.Tie][t]) {
					shift[e.Tie][t] = off
				}
			}
		}
	}
	r.FlowsMW = tabulate(len(r.Ties), r.Periods, func(k, t int) float64 {
		return clamp(r.FlowsMW[k][t]+shift[k][t], r.Ties[k].LowMW[t], r.Ties[k].HighMW[t])
	})
	for _, a := range r.Areas {
		a.Terms.ExportsMW = r.exportsOf(a, r.FlowsMW)
	}
}

// agree publishes the mean of each tie's two ends. Both keep the tie's limits and ramps, so it does.
//
// With one price λ for both ends, the areas' bounds min[f + λ·x] add up to a lower bound on the
// central optimum. A residual is f(x) + λ·x less that bound, so the residuals less Σ λ·x, which is
// the value of the remaining mismatch, bound the schedule's excess cost.
func (r *Run) agree() {
	found := &agreement{FlowsMW: r.sumByTie(func(a *area, i, t int) float64 {
		return a.Ends[i].Sign * a.Latest.ExportsMW[i][t] / 2
	})}
	for _, a := range r.Areas {
		found.States = append(found.States, a.State)
		found.GapBound += a.Residual - r.rowsOf(a, r.Pricing.Prices).dot(a.Latest.ExportsMW)
	}
	found.GapBound = max(found.GapBound, 0)
	trace("agreed: gap %.5g = %.5f of traded", found.GapBound, found.GapBound/r.valueTraded())
	r.Agreement = found
	r.finish()
}

func (r *Run) publishable(found *agreement) *Agreement {
	result := &Agreement{States: map[string]uint64{}, GapBound: found.GapBound}
	for i, a := range r.Areas {
		result.States[a.Name] = found.States[i]
	}
	for k, tie := range r.Ties {
		result.Flows = append(result.Flows, &pb.Flow{Tie: tie.Name, Mw: slices.Concat(tie.PastMW, found.FlowsMW[k])})
	}
	return result
}
