package method

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// roundingFactor is the most by which an area raises a residual when it rounds it up to two digits.
const roundingFactor = 1.1

// lastDigit is the most by which it has raised a given one.
func lastDigit(residual float64) float64 {
	return math.Pow(10, math.Ceil(math.Log10(math.Abs(residual)))-2)
}

// gap bounds how much more the areas' latest answers cost than the central optimum.
//
// Each area has proven a lower bound L on f + λ·x, for its cost f and some multipliers λ. Its residual
// is r = f(x) + λ·x − L, at its exports x. At the optimum its exports are those of some allowed flows,
// where Σ λ·x is at most the coupling's bound B, so the optimum costs at least Σ L − B. Therefore
//
//	Σ f(x) − optimum ≤ Σ r − Σ λ·x + B.
//
// If both ends of each tie have the same multipliers, B is zero and Σ λ·x is the value of the mismatch.
func (m *market) gap() float64 {
	gap := m.sum(func(a *area) float64 { return a.Residual - a.BoundMultipliers.Dot(a.Latest.ExportsMW) })
	multipliers := table.Each(m.Areas, func(a *area) table.Table { return a.BoundMultipliers })
	return m.floored(gap + m.coupling.Bound(multipliers, m.BoundLimitPrices))
}

// floored lets a gap be negative only if it is measured against some area's earlier plan. It then still ranks agreements.
func (m *market) floored(gap float64) float64 {
	if m.some(func(a *area) bool { return a.Unproven }) {
		return gap
	}
	return max(gap, 0)
}

// noteResidual takes the residual from an answer. Where the relaxation is weak, its last digit can be worth more
// than an attempt gains. So plans are ranked by adding up the changes from each to the next, unless that would
// differ from the residual by more than its rounding can explain.
func (a *area) noteResidual(task *pb.Task, answer *pb.Answer) {
	if a.Residual = answer.GetResidual(); !a.Unproven {
		a.Residual = max(a.Residual, 0)
	}
	a.Refinement = a.ConfirmedResidual + answer.GetResidualChange() - a.Residual
	if answer.ResidualChange == nil || math.Abs(a.Refinement) > (roundingFactor-1)*a.Residual {
		a.Refinement = 0
	}
	if (task.GetConfirm() != nil || task.GetPlan() != nil) && answer.GetStatus() == pb.Answer_STATUS_SOLVED {
		a.ConfirmedResidual = a.Residual + a.Refinement
	}
}

// refinedGap ranks agreements more finely than the gap does, but proves nothing.
func (m *market) refinedGap() float64 {
	return m.floored(m.gap() + m.sum(func(a *area) float64 { return a.Refinement }))
}

// Much of a wide gap may not be the schedule's fault. Some area needs a fraction of a large unit, and its bound pays for only
// that fraction. No attempt can win that back, but the area can prove it unavoidable by a little branching. So
// that comes before any search for a cheaper schedule. journal/whole-unit-bounds.md has the measurements.

// isLargeShare says whether a residual is at least a quarter of the sum, or twice the mean. Among fewer than four areas the mean will do.
func isLargeShare(residual, sum float64, areas int) bool {
	return residual*float64(max(min(areas, 4), areas/2)) >= sum
}

// tightensBounds asks the areas that have a large share of a wide gap, once each. It reports whether it has opened a round.
func (b *branch) tightensBounds(m *market) bool {
	const fullShare = 0.15 // An area with less of the gap has less time, since all the others wait.
	r, e, sum := b.run, b.run.Equilibrium, m.optimalityResidual()
	if !b.isMain() || r.Budget.late() || r.Budget.roundsAreLong() || r.narrow(sum) || e.Market.canProve(r) || sum <= r.Settings.Improve.GoodEnoughMoney {
		return false
	}
	b.askAside(func(a *area) *pb.Task {
		residual := m.Areas[a.Index].Residual
		if _, asked := e.Unavoidable[a.Index]; asked || a.StandIn || a.IntegerOnly || r.Budget.dearToCall(a.Index) || !isLargeShare(residual, sum, len(m.Areas)) {
			return nil
		}
		r.noteUnavoidable(a.Index, 0)
		return &pb.Task{
			SearchSeconds: r.Settings.SlowAreas.BriefCall.Seconds() * min(residual/(fullShare*sum), 1),
			Kind:          &pb.Task_Bound{Bound: &pb.BoundTask{Multipliers: a.BoundMultipliers.Flatten(), AttainedResidual: residual}},
		}
	})
	return len(b.Calls) > 0
}

// agreed ends a stage that has reached an agreement, unless its bounds are to be tightened first.
func (b *branch) agreed(m *market) event {
	if !goodEnough(b) && !b.run.Budget.userTimeEndsIn(0) && (!holding(b) || b.run.Base.Narrowed && m.gap() <= b.run.allowedGap()) && b.tightensBounds(m) {
		return pending
	}
	return finished
}

func tightens(task *pb.Task) bool { return task.GetBound().GetAttainedResidual() > 0 }

// noteUnavoidable leaves the residuals as they are, so that agreements from before and after can be compared.
func (r *Run) noteUnavoidable(area int, residual float64) {
	if r.Equilibrium.Unavoidable == nil {
		r.Equilibrium.Unavoidable = map[int]float64{}
	}
	if r.Equilibrium.Unavoidable[area] = residual; r.Best != nil && !r.Best.EarlierBounds {
		r.Best.Unavoidable = max(r.Best.Unavoidable, r.Equilibrium.unavoidable())
	}
}

func (e *equilibrium) unavoidable() float64 {
	if e.Proof != nil { // Its root began with that sum.
		return e.Proof.unavoidable()
	}
	return e.Market.sum(func(a *area) float64 { return e.Unavoidable[a.Index] })
}

// provenGap is the one that is published.
func (g *agreement) provenGap() float64 { return max(g.GapBound-g.Unavoidable, 0) }
