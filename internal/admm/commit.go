package admm

import (
	"math"
"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// committing is the state of the second stage, in which areas fix their commitments a few at a
// time, so that the others can make up for each rounding while they still have choices left.
type committing struct {
	Repairs int
	// Stuck counts, for each period, the repairs that it has needed.
	Stuck []int
}

func (r *Run) startCommitting() {
	r.Committing = committing{Stuck: make([]int, r.Periods)}
	r.enter(stageCommit)
}

func (r *Run) commit() {
	if r.tooStale() {
		return
	}
	rounds := knob("crounds", 16)
	quiet := 0.0
	if r.Committing.Repairs > 0 {
		quiet = knob("quiet", 5)
		rounds = knob("rrounds", 8)
	}
	k := float64(r.StageRounds) - quiet
	if k >= rounds+knob("tail", 3) && r.every(func(a *area) bool { return idle(a) && a.Whole }) {
		r.startSettling()
		return
	}
	if k >= 0 && k < rounds {
		for _, a := range r.Areas {
			r.rescale(a, func(t int) (float64, float64) {
				f := math.Pow(knob("stiff", 10)*math.Pow(knob("caution", 8), float64(r.Committing.Stuck[t])), 1/rounds)
				if k == 0 {
					f *= knob("stiff0", 2)
				}
				return f, f
			})
		}
	}
	r.clear()
	trace("commit %d: mismatch %.2f MW, valued %.5f, dual %.5f", r.Round, r.mismatchMW(), r.valuedMismatch()/r.valueTraded(), r.valuedPriceGap()/r.valueTraded())
	r.ask(func(a *area) *pb.Task {
		task := a.task(pb.Task_KIND_COMMIT)
		if k >= 0 {
			task.CommitShare = min(1, max(knob("share", 0.2), 1/max(rounds-k, 1)))
		}
		if j := int(k - rounds); j >= 0 && j < int(knob("tail", 3)-2) && knob("polish", 0) > 0 && (j+slices.Index(r.Areas, a))%int(knob("polish", 0)) == 0 {
			task.CommitShare = 2
		}
		task.Release, a.Release = a.Release, nil
		if r.Committing.Repairs > 2 {
			task.Variation = r.Round
		}
		return task
	})
}

// repair returns to the commit stage after the commitments proved unable to agree.
func (r *Run) repair() {
	c := &r.Committing
	c.Repairs++
	stuck := make([]bool, r.Periods)
	for _, a := range r.Areas {
		a.Release = nil
		for t := range r.Periods {
			if !r.strained(a, t, 0.2) {
				continue
			}
			stuck[t] = true
			if a.Release == nil {
				a.Release = make([]bool, r.Periods)
			}
			margin := 2 << min(c.Stuck[t], 8)
			for s := max(t-margin, 0); s < min(t+margin+1, r.Periods); s++ {
				a.Release[s] = true
			}
		}
	}
	trace("repair %d: %s", c.Repairs, r.describePeriods(func(t int) bool { return stuck[t] }))
	for t := range stuck {
		if stuck[t] {
			c.Stuck[t] = c.Stuck[t]%5 + 1
		}
	}
	start := *r.Settling.Start
	start.Penalties = r.Pricing.Converged.Penalties
	r.restore(&start)
	r.enter(stageCommit)
}
