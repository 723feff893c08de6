package admm

import (
	"math"
	"math/rand/v2"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Where auctions keep failing, few commitments fit together and prices do not point to them. The run
// then looks for any agreement at all, with a feasibility pump (Fischetti, Glover and Lodi 2005).
// Each area comes as near to the flows as any commitment lets it, the flows move to the end that
// stayed further away, and where that goes round in a circle they jump. Periods that agree stay put.
const (
	// The flows of a period jump after so many rounds without agreement.
	roundsPerJump = 3
	// The pump gives way to a new pass after so many rounds that left no fewer periods open, and
	// twice as many more as it has run to some purpose.
	pumpPatience = 24
	// Every so many rounds the areas search exactly.
	roundsPerExactSearch = 8
)

type pumping struct {
	Misses             []int // for each period, the rounds that it has been open
	Fewest, NarrowedAt int   // the fewest periods open after any round, and that round
	// Found says that the flows being confirmed are the pump's, which ignore what they cost.
	Found bool
	Quotes []point
}

func (r *Run) startPumping() {
	r.Pumping = pumping{Misses: make([]int, r.Periods), Fewest: r.Periods + 1}
	r.Pumping.Quotes = r.Settling.Calm.Curves
	r.enter(stagePump)
}

func (r *Run) pump() {
	if !r.every(idle) {
		return
	}
	p, mismatchesMW := &r.Pumping, r.mismatchesMW()
	open := func(a *area, t int) bool {
		return r.StageRounds > 0 && (a.shortIn(t) || a.shareMW(mismatchesMW, t) > exactMW)
	}
	if r.StageRounds > 0 {
		if !r.anywhere((*area).shortIn) && r.totalMismatchMW() <= toleratedMW/2 {
			r.leavePumping()
			return
		}
		if p.count(r.StageRounds, func(t int) bool {
			return !r.every(func(a *area) bool { return !open(a, t) })
		}); r.StageRounds > pumpPatience+3*p.NarrowedAt || r.Agreement != nil && r.StageRounds > 12 {
			r.startRepairing()
			return
		}
		r.yield(func(*area) bool { return true })
		r.jump(mismatchesMW)
	}
	r.ask(func(a *area) *pb.Task {
		released := p.released(func(t int) bool { return open(a, t) })
		if r.StageRounds > 0 && !slices.Contains(released, true) && a.within(exactMW) {
			return nil
		}
		task := &pb.Task{
			Kind:      pb.Task_KIND_RECOMMIT,
			TargetsMw: a.Terms.ExportsMW.flatten(),
			PinShares: p.pinShares(),
			Release:   released,
			Variation: uint32(r.StageRounds / roundsPerJump),
			Polish:    r.StageRounds%roundsPerExactSearch == roundsPerExactSearch-1,
		}
		if share := knob("prem", 300) / 300 * math.Pow(knob("pg", 3), float64(r.StageRounds)); share < 1 {
			task.Multipliers = p.Quotes[slices.Index(r.Areas, a)].Multipliers.flatten()
			task.PinShares = slices.Repeat([]float64{share}, r.Periods)
			task.Variation = 0
		}
		return task
	})
}

func (p *pumping) count(round int, open func(t int) bool) {
	count := 0
	for t := range p.Misses {
		if open(t) {
			p.Misses[t]++
			count++
		}
	}
	if count < p.Fewest {
		p.Fewest, p.NarrowedAt = count, round
	}
}

// released widens the open periods, the more the longer they stay open: minimum times tie a period
// to its neighbours.
func (p *pumping) released(open func(t int) bool) []bool {
	released := make([]bool, len(p.Misses))
	for t, misses := range p.Misses {
		if open(t) {
			release(released, t, 2<<(misses/roundsPerJump%5))
		}
	}
	return released
}

// pinShares make a period matter more the longer it has been open (Morris 1993). The way out may be
// to open a gap elsewhere, where the other areas can close it.
func (p *pumping) pinShares() []float64 {
	shares, most := make([]float64, len(p.Misses)), slices.Max(p.Misses)
	for t, misses := range p.Misses {
		shares[t] = math.Pow(float64(misses+roundsPerJump)/float64(most+roundsPerJump), knob("breakout", 2))
	}
	return shares
}

// jump moves the flows that are due for it either way, by anything from their mismatch to their range.
func (r *Run) jump(mismatchesMW table) {
	random := rand.New(rand.NewPCG(uint64(r.Round), 0))
	r.retarget(func(k, t int) float64 {
		tie, mismatchMW := r.Ties[k], math.Abs(mismatchesMW[k][t])
		if r.StageRounds < int(knob("nj", 6)) || mismatchMW <= exactMW || r.Pumping.Misses[t]%roundsPerJump != 0 {
			return 0
		}
		reach := math.Pow((tie.HighMW[t]-tie.LowMW[t])/mismatchMW, random.Float64())
		return math.Copysign(mismatchMW*reach, random.NormFloat64())
	})
}

func (r *Run) leavePumping() {
	r.Pumping.Found = !r.every(anchored)
	for _, a := range r.Areas {
		a.Pinned = a.Anchored
	}
	r.enter(stageConfirm)
}
