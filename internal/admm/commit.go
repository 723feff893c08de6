package admm

import (
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// committing is the state of the second stage. Areas fix their commitments a few at a time, so that
// the others can make up for each rounding while they still have choices left.
type committing struct {
	Passes int // through this stage, so far
	Length int // rounds over which this pass spreads its decisions
	Step   int
	// WholeFor counts the latest rounds in a row that left nothing fractional.
	WholeFor int
	Misses   int // confirmations at which an anchored area missed its targets
}

func (r *Run) startCommitting() {
	r.Committing = committing{Passes: r.Committing.Passes + 1}
	r.Committing.Length = min(int(knob("crounds", 16)), max(r.affordableRounds()/4, 2))
	r.Repairing = repairing{Attempts: make([]int, r.Periods)}
	for _, a := range r.Areas {
		a.State, a.Whole, a.Anchored = a.BoundState, false, false
	}
	r.restore(r.Pricing.Converged)
	r.stiffen(knob("stiff0", 2))
	r.enter(stageCommit)
}

// stiffen raises every penalty. As units are fixed the rest of the system responds less to prices,
// and an area that rounds should count on it less.
func (r *Run) stiffen(factor float64) {
	for _, a := range r.Areas {
		r.rescale(a, func(int) (float64, float64) { return factor, factor })
	}
}

// tempered keeps an answer's multipliers near the relaxation's. An area that a rounding has left
// short quotes the price of shortfall, and that would have everyone else fix the wrong units.
func (r *Run) tempered(a *area, answer point) point {
	return point{answer.ExportsMW, tabulate(len(a.Ends), r.Periods, func(i, t int) float64 {
		limit := knob("temper", 4) * r.usualPrice(a, i, t)
		return clamp(answer.Multipliers[i][t], -limit, limit)
	})}
}

// usualPrice is the size that a multiplier may be expected to have, once the prices have converged.
func (r *Run) usualPrice(a *area, i, t int) float64 {
	return r.TypicalPrice + math.Abs(r.Pricing.Prices[a.Ends[i].Tie][t])
}

func (r *Run) commit() {
	if r.brisk() {
		r.commitBriskly()
		return
	}
	if r.tooStale() || !r.commitLaggards() {
		return
	}
	c := &r.Committing
	whole := r.every(func(a *area) bool { return a.Whole })
	if c.WholeFor++; !whole {
		c.WholeFor = 0
	}
	if c.Step >= c.Length+int(knob("tail", 6)) && whole || r.every(anchored) {
		r.startSettling()
		return
	}
	next := c.Step + 1
	if c.WholeFor >= int(knob("wholefor", 3)) {
		next = max(next, c.Length)
	}
	r.stiffen(math.Pow(knob("stiff", 20), float64(min(next, c.Length)-min(c.Step, c.Length))/float64(c.Length)))
	c.Step = next
	r.clear()
	trace("commit %d: mismatch %.2f MW, valued %.5f, dual %.5f", r.Round, r.mismatchMW(), r.valuedMismatch()/r.valueTraded(), r.estimatedGap()/r.valueTraded())
	r.ask(func(a *area) *pb.Task {
		if a.Anchored {
			return nil
		}
		task := a.task(pb.Task_KIND_COMMIT)
		task.CommitShare = max(knob("share", 0.2), 1/float64(max(c.Length-c.Step+1, 1)))
		// Areas take turns, or they would all answer the same price with the same correction.
		turns := int(knob("turns", 2))
		j := c.Step - c.Length - 1
		task.Polish = j >= 0 && j < int(knob("tail", 6)-2) && (j+slices.Index(r.Areas, a))%turns == 0 || c.Step == int(knob("early", -1))+slices.Index(r.Areas, a)%2
		if c.Passes > 1 {
			task.Variation = uint32(c.Passes)
		}
		return task
	})
}
