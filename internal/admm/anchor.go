package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// A lagging area cannot afford the dozens of rounds that committing and settling take. It commits
// first, in one call, and is then anchored: its supply curve becomes as good as vertical, and the
// others commit and settle around it.

// commitLaggards reports whether every lagging area has committed, and asks those that have not.
func (r *Run) commitLaggards() bool {
	done := func(a *area) bool { return a.Anchored || !r.lagging(a) }
	for _, a := range r.Areas {
		if !done(a) && idle(a) && a.Whole {
			r.anchor(a)
		}
	}
	r.ask(func(a *area) *pb.Task {
		if done(a) {
			return nil
		}
		task := a.task(pb.Task_KIND_COMMIT)
		task.CommitShare, task.Polish = 1, true
		return task
	})
	return r.every(done)
}

func (r *Run) anchor(a *area) {
	a.Anchored, a.Curve = true, a.Latest
	r.rescale(a, func(int) (float64, float64) { return math.Inf(1), math.Inf(1) })
}

// anchoredTask has an anchored area confirm its plan while the others are still at work. It does
// so again only if the flows have moved all the same, as they do between two anchored areas.
func (r *Run) anchoredTask(a *area) *pb.Task {
	if a.Confirmed && a.within(toleratedMW/2) || !a.Confirmed && a.short() {
		return nil
	}
	return a.confirmation()
}
