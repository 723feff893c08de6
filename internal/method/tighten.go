package method

import pb "tieline/internal/gen/tieline/v1"

// Much of a wide gap may not be the schedule's fault. Some area needs a fraction of a large unit, and its bound pays for only
// that fraction. No attempt can win that back, but the area can prove it unavoidable by a little branching. So
// that comes before any search for a cheaper schedule. journal/whole-unit-bounds.md has the measurements.

const mostTightened = 8

// tightensBounds asks the areas that have a large share of a wide gap, once each. It reports whether it has opened a round.
func (b *branch) tightensBounds(m *market) bool {
	r, e, sum := b.run, b.run.Equilibrium, m.optimalityResidual()
	if !b.isMain() || r.Budget.late() || r.Budget.roundsAreLong() || r.within(sum, r.Settings.Improve.NarrowGap) || sum <= r.Settings.Improve.GoodEnoughMoney {
		return false
	}
	b.askAside(func(a *area) *pb.Task {
		residual := m.Areas[a.Index].Residual
		if _, asked := e.Unavoidable[a.Index]; asked || a.StandIn || a.IntegerOnly || r.Budget.dearToCall(a.Index) || residual*float64(min(len(m.Areas), mostTightened)) < sum {
			return nil
		}
		r.noteUnavoidable(a.Index, 0)
		return &pb.Task{
			SearchSeconds: r.Settings.SlowAreas.BriefCall.Seconds(),
			Kind:          &pb.Task_Bound{Bound: &pb.BoundTask{Multipliers: a.BoundMultipliers.Flatten(), AttainedResidual: residual}},
		}
	})
	return len(b.Calls) > 0
}

// agreed ends a stage that has reached an agreement, unless its bounds are to be tightened first.
func (b *branch) agreed(m *market) event {
	if !goodEnough(b) && !b.run.Budget.improvedLongEnough() && (!holding(b) || b.run.Base.Narrowed && m.gap() <= b.run.allowedGap()) && b.tightensBounds(m) {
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
		r.Best.Unavoidable = r.Equilibrium.unavoidable()
	}
}

func (e *equilibrium) unavoidable() (sum float64) {
	for area := range e.Market.Areas {
		sum += e.Unavoidable[area]
	}
	return sum
}

// provenGap is the one that is published.
func (g *agreement) provenGap() float64 { return max(g.GapBound-g.Unavoidable, 0) }
