package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// Whole plans may swing for ever because no price balances their units, and a search can then make them agree. Or they swing because
// an engine's costs change from call to call, and then no flows have converged. Where no area has a relaxation, only revealed
// preference tells the two apart: whatever its costs, an engine cannot gain by exchanging its answers to two sets of terms.

// steadiness is what an engine's latest plans show of that.
type steadiness struct {
	Last      *storedTask
	ExportsMW []float64
	// Fits and Misfits count the plans by how they compare with the one before. A heuristic has some of the latter.
	Fits, Misfits int
}

const steadyPlans = 3

func steady(a *area) bool {
	return !a.IntegerOnly || a.Steadiness.Fits >= steadyPlans*(1+a.Steadiness.Misfits)
}

// noteSteadiness begins only when it will soon be needed, since it makes a checkpoint larger.
func (r *Run) noteSteadiness(a *area, task *pb.Task, exportsMW []float64) {
	if !a.IntegerOnly || r.SlowCalls.Count+steadyPlans < r.Settings.IntegerOnly.SwingingCalls {
		return
	}
	was := a.Steadiness
	if a.Steadiness.Last, a.Steadiness.ExportsMW = (&storedTask{task}), exportsMW; was.Last == nil {
		return
	}
	before, now := was.Last.task.GetPlan().GetTerms(), task.GetPlan().GetTerms()
	chosen, exchanged := charge(before, was.ExportsMW)+charge(now, exportsMW), charge(before, exportsMW)+charge(now, was.ExportsMW)
	if chosen <= exchanged+r.Settings.Price.SamePrice*math.Abs(exchanged) {
		a.Steadiness.Fits++
	} else {
		a.Steadiness.Misfits++
	}
}

// charge is what an engine's terms add to its cost. They have no weights on net export.
func charge(terms *pb.Terms, exportsMW []float64) (sum float64) {
	for n, mw := range exportsMW {
		sum += terms.Multipliers[n]*mw + terms.TieWeights[n]*math.Pow(mw-terms.TargetsMw[n], 2)/2
	}
	return sum
}
