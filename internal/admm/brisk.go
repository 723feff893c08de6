package admm

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Large areas lose next to nothing by rounding, and a narrow gap in the base version shows that
// these are such areas. A warm run then tries a short way first, and commits in a few rounds without
// a search. That is safe because the gap is proven, not assumed: if it comes out wide, or a few
// repairs are not enough, the run starts cold. journal/warm-starts.md has the measurements.
const (
	// The widest gap that is taken from the short way, as a share of the value traded.
	briskGap     = 3e-3
	briskRounds  = 3
	briskRepairs = 3
)

// commitBriskly takes the place of commit, and reports whether it did. A lagging area has no calls
// to spare for a try that may fail.
func (r *Run) commitBriskly() bool {
	if r.Committing.Passes > 1 || slices.ContainsFunc(r.Areas, r.lagging) {
		r.Base.Brisk = false
	}
	if !r.Base.Brisk || !r.every(idle) {
		return r.Base.Brisk
	}
	if r.StageRounds == briskRounds {
		r.startSettling()
		return true
	}
	r.stiffen(math.Pow(diveStiffening, 1.0/briskRounds))
	r.clear()
	r.ask(func(a *area) *pb.Task {
		task := a.task(pb.Task_KIND_ROUND)
		task.CommitShare = 1 / float64(briskRounds-r.StageRounds)
		return task
	})
	return true
}

// leaveShortWay starts cold if the run is on the short way and has time for the long one, and
// reports whether it did.
func (r *Run) leaveShortWay() bool {
	if !r.Base.Brisk || r.Left < r.Span/2 {
		return false
	}
	r.startCold()
	return true
}
