package method

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// An alternative is another way for one area to decide its units, which the coordinator compares with the other areas' before
// anybody takes it. Only its exports and its residual cross the border. Fixing and closing choose among them here, and branch
// and price mixes them.
type alternative struct {
	// Area is as that answer would leave it.
	Area *area
	// Cost is what it loses against the area's present decision.
	Cost float64
}

// awaitsChoice reports whether a task asks for one. Its answer has no prices, and changes nothing until it is chosen.
func awaitsChoice(task *pb.Task) bool {
	return task.GetFix() != nil && task.ExpectedResidual != nil || task.GetConfirm().GetBid()
}

// givesAlternatives is false for an area that cannot change its units, or takes long to.
func (r *Run) givesAlternatives(a *area) bool { return !r.slowToDecide(a) && !r.isHeld(a.Index) }

// A need is so many MW that the present decisions leave wanting in one place. Each that is left costs the Price, and each
// to spare the SparePrice. ReliefMW has what each alternative would give.
type need struct {
	MW, Price, SparePrice float64
	ReliefMW              []float64
}

// lossOf is the cost of what some alternatives leave of the needs.
func lossOf(needs []need, chosen []int) (loss float64) {
	for _, n := range needs {
		for _, k := range chosen {
			n.MW -= n.ReliefMW[k]
		}
		loss += max(n.Price*n.MW, -n.SparePrice*n.MW)
	}
	return loss
}

// cheapestChoice takes alternatives, which are all of different areas, so that they cost least together with the largest loss in any view
// of the needs. It takes or drops up to two at a time while that gains, since two large ones often fit where neither does alone.
func cheapestChoice(offered []alternative, views ...[]need) (best []int) {
	costOf := func(chosen []int) (cost float64) {
		for _, needs := range views {
			cost = max(cost, lossOf(needs, chosen))
		}
		for _, n := range chosen {
			cost += offered[n].Cost
		}
		return cost
	}
	toggled := func(chosen []int, n int) []int {
		if at := slices.Index(chosen, n); at >= 0 {
			return slices.Delete(slices.Clone(chosen), at, at+1)
		}
		return append(slices.Clip(chosen), n)
	}
	// Answers come in any order, which must not decide between equals.
	order := make([]int, len(offered))
	for n := range order {
		order[n] = n
	}
	slices.SortFunc(order, func(n, k int) int { return offered[n].Area.Index - offered[k].Area.Index })
	for least, gained := costOf(nil), true; gained; {
		from := best
		gained = false
		for i, n := range order {
			for _, k := range order[:i+1] {
				trial := toggled(from, n)
				if k != n {
					trial = toggled(trial, k)
				}
				if cost := costOf(trial); cost < least-1e-9*math.Abs(least) {
					best, least, gained = trial, cost, true
				}
			}
		}
	}
	slices.Sort(best)
	return best
}
