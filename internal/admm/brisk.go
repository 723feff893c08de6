package admm

import (
	"math"

	pb "tieline/internal/gen/tieline/v1"
)

// Large areas lose next to nothing by rounding, and a narrow gap in the base version shows that
// these are such areas. The run then tries a short way first: it leaves pricing early, and commits
// in a few rounds without a search. That is safe because the gap is proven, not assumed. If it
// comes out wide, the run takes up pricing again and goes on as a cold one would.

const (
	// The widest gap that is taken from the short way, as a share of the value traded.
	briskGap      = 3e-3
	briskLeniency = 2
	briskRepairs  = 1
	briskRounds   = 3
	// The penalties grow by this factor over those rounds.
	briskStiffening = 20
)

// brisk reports whether the run is on the short way. A lagging area has no calls to spare for a
// try that may fail.
func (r *Run) brisk() bool {
	return r.Base.Brisk && r.Committing.Passes <= 1 && r.every(func(a *area) bool { return !r.lagging(a) && !a.Anchored })
}

// commitBriskly takes the place of commit.
func (r *Run) commitBriskly() {
	if !r.every(idle) {
		return
	}
	rounds := int(knob("brounds", briskRounds))
	if r.StageRounds >= rounds {
		r.startSettling()
		return
	}
	r.stiffen(math.Pow(knob("bstiff", briskStiffening), 1/float64(rounds)))
	r.clear()
	share := 1 / float64(rounds-r.StageRounds)
	r.ask(func(a *area) *pb.Task {
		task := a.task(pb.Task_KIND_ROUND)
		task.CommitShare = share
		return task
	})
}

// leaveShortWay starts cold if the run is on the short way and has time for the long one, and reports
// whether it did. An agreement stays until there is one with a narrower gap.
func (r *Run) leaveShortWay() bool {
	if !r.Base.Brisk || r.Left < r.Span/2 {
		return false
	}
	r.startCold()
	return true
}
