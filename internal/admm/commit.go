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
}

func (r *Run) startCommitting() {
	if r.startScrutiny() {
		return
	}
	r.Committing = committing{Passes: r.Committing.Passes + 1}
	r.Committing.Length = min(int(knob("crounds", 16)), max(r.affordableRounds()/4, 2))
	troubled := r.Repairing.Attempts
	r.Repairing = repairing{Attempts: make([]int, r.Periods)}
	for _, a := range r.Areas {
		a.Afresh, a.Whole, a.Anchored = true, false, false
	}
	r.restore(r.Pricing.Converged)
	r.stiffen([]float64{knob("stiff0", 2), 10, 0.3, 1}[(r.Committing.Passes-1)%4])
	// Where the last pass needed repairs, this one rounds with less reliance on the others.
	for _, a := range r.Areas {
		r.rescale(a, func(t int) (float64, float64) {
			if troubled == nil || troubled[t] == 0 {
				return 1, 1
			}
			caution := math.Pow(10, float64((r.Committing.Passes-1)%3))
			return caution, caution
		})
	}
	r.enter(stageCommit)
}

// stiffen raises every penalty. As units are fixed the rest of the system responds less to prices,
// and an area that rounds should count on it less.
func (r *Run) stiffen(factor float64) {
	for _, a := range r.Areas {
		r.rescale(a, func(int) (float64, float64) { return factor, factor })
	}
}

// resist raises an area's penalty where it stays far from its targets: it has counted on help that
// does not come, and the price must say so while there are still units left to decide.
func (r *Run) resist(a *area, asked point) {
	offMW := make([]float64, r.Periods)
	for t := range offMW {
		offMW[t] = furthestMW(a.Latest, asked, t)
	}
	r.rescale(a, func(t int) (net, split float64) {
		if a.WasOffMW != nil && offMW[t] > max(0.8*a.WasOffMW[t], knob("far", 0.002)*a.CapacityMW) {
			return knob("resist", 1), knob("resist", 1)
		}
		return 1, 1
	})
	a.WasOffMW = offMW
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

func (r *Run) commitTask(a *area) *pb.Task {
	task := a.task(pb.Task_KIND_COMMIT)
	task.Variation = uint32(r.Committing.Passes - 1)
	if a.Afresh {
		task.Release, a.Afresh = slices.Repeat([]bool{true}, r.Periods), false
	}
	return task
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
		task := r.commitTask(a)
		task.CommitShare = max(knob("share", 0.2), 1/float64(max(c.Length-c.Step+1, 1)))
		// Areas take turns, or they would all answer the same price with the same correction.
		turns := int(knob("turns", 2))
		j := c.Step - c.Length - 1
		task.Polish = j >= 0 && j < int(knob("tail", 6)-2) && (j+slices.Index(r.Areas, a))%turns == 0 || c.Step == int(knob("early", -1))+slices.Index(r.Areas, a)%2
		return task
	})
}
