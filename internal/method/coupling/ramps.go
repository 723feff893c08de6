package coupling

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// RoundingMW is how far a valid plan may pass a limit or a ramp.
const RoundingMW = 0.005

// allowForThePast gives the tie the same allowed flows as its ends do. With fewer the bound would be false. With
// many more the targets would leave what either end can do, and only creep back.
//
// A tie that has tripped moves to the nearer limit at once. One that only rounding has stranded spreads that
// over its steps. If a ramp is instead a mistake in the files, it is dropped here, and the areas say so.
func (tie *Tie) allowForThePast() {
	reachableMW := table.Clamp(tie.InitialMW, tie.LowMW[0]-tie.RampMW[0], tie.HighMW[0]+tie.RampMW[0])
	if math.Abs(reachableMW-tie.InitialMW) > RoundingMW {
		tie.InitialMW = reachableMW
	}
	statedMW := slices.Clone(tie.RampMW)
	for t, shortMW := tie.firstStranded(); t >= 0; t, shortMW = tie.firstStranded() {
		const leastMW = 1e-9 // which no sum of ramps loses again
		eased := false
		for before, ramp := range tie.RampMW[:t+1] {
			tie.RampMW[before] = min(ramp+shortMW+leastMW, statedMW[before]+RoundingMW)
			eased = eased || tie.RampMW[before] > ramp
		}
		if !eased {
			tie.RampMW[t], statedMW[t] = math.Inf(1), math.Inf(1)
		}
	}
}

// firstStranded returns the first period whose limits the ramps do not reach, or -1, and by how much they miss.
func (tie *Tie) firstStranded() (period int, shortMW float64) {
	low, high := tie.InitialMW, tie.InitialMW
	for t, ramp := range tie.RampMW {
		if low, high = max(low-ramp, tie.LowMW[t]), min(high+ramp, tie.HighMW[t]); low > high && !math.IsInf(ramp, 1) {
			return t, low - high
		}
	}
	return -1, 0
}

// rampNoiseMW allows for a solver's tolerance, since flows may be an area's own.
const rampNoiseMW = 1e-5

// KeepsRamps reports whether flows are within every ramp, but for rounding.
func (tie *Tie) KeepsRamps(flowsMW []float64) bool { return !tie.passesRamps(flowsMW, RoundingMW) }

func (tie *Tie) passesRamps(flowsMW []float64, byMW float64) bool {
	beforeMW := tie.InitialMW
	for t, mw := range flowsMW {
		if math.Abs(mw-beforeMW) > tie.RampMW[t]+byMW {
			return true
		}
		beforeMW = mw
	}
	return false
}

// negligibleMW is more than the rounding of flows leaves, even beside a limit of a billion MW.
const negligibleMW = 1e-4

// RangeMW returns the range in which the flow of one period may move while the others stay.
func (tie *Tie) RangeMW(flowsMW []float64, t int) (lowMW, highMW float64) {
	beforeMW := tie.InitialMW
	if t > 0 {
		beforeMW = flowsMW[t-1]
	}
	lowMW, highMW = max(tie.LowMW[t], beforeMW-tie.RampMW[t]), min(tie.HighMW[t], beforeMW+tie.RampMW[t])
	if next := t + 1; next < len(flowsMW) {
		lowMW, highMW = max(lowMW, flowsMW[next]-tie.RampMW[next]), min(highMW, flowsMW[next]+tie.RampMW[next])
	}
	return lowMW, highMW
}

// IsFree reports whether neither a limit nor a ramp holds the flow of one period.
func (tie *Tie) IsFree(flowsMW []float64, t int) bool {
	lowMW, highMW := tie.RangeMW(flowsMW, t)
	return lowMW+negligibleMW < flowsMW[t] && flowsMW[t] < highMW-negligibleMW
}

// A tieWork is the memory of nearest and minimise. Their result lasts until it is used again.
type tieWork struct {
	flowsMW, gains []float64
	cost, spare    derivative
}

// nearest returns the flows within the tie's limits and ramps that have the least weighted sum of squared
// distances from the wanted ones.
func (tie *Tie) nearest(wantedMW, weights []float64, work *tieWork) []float64 {
	work.flowsMW, work.gains = append(work.flowsMW[:0], wantedMW...), append(work.gains[:0], wantedMW...)
	flowsMW, gains := work.flowsMW, work.gains
	for t, mw := range wantedMW {
		flowsMW[t], gains[t] = table.Clamp(mw, tie.LowMW[t], tie.HighMW[t]), weights[t]*mw
	}
	if tie.passesRamps(flowsMW, rampNoiseMW) {
		return tie.minimise(weights, gains, work)
	}
	return flowsMW
}

// minimise returns the flows z, within the tie's limits and ramps, that minimise the sum over periods
// of ½·weight·z² − gain·z. It is dynamic programming on the derivative of the least cost up to each
// period, which is piecewise linear in that period's flow (as in Johnson 2013, for the fused lasso).
func (tie *Tie) minimise(weights, gains []float64, work *tieWork) []float64 {
	flowsMW, start := append(work.flowsMW[:0], gains...), vertex{tie.InitialMW, 0}
	cost, spare, beforeMW := append(work.cost[:0], start, start), work.spare, tie.InitialMW
	for t, ramp := range tie.RampMW {
		if math.IsInf(ramp, 1) {
			cost = append(cost[:0], vertex{tie.LowMW[t], 0}, vertex{tie.HighMW[t], 0})
		} else {
			spare = cost.widened(beforeMW, ramp, spare[:0])
			cost = spare.within(tie.LowMW[t], tie.HighMW[t], cost[:0])
		}
		for i, v := range cost {
			cost[i].slope += weights[t]*v.mw - gains[t]
		}
		flowsMW[t] = cost.minimiser()
		beforeMW = flowsMW[t]
	}
	for t := len(flowsMW) - 1; t > 0; t-- {
		flowsMW[t-1] = table.Clamp(flowsMW[t-1], flowsMW[t]-tie.RampMW[t], flowsMW[t]+tie.RampMW[t])
	}
	work.flowsMW, work.cost, work.spare = flowsMW, cost, spare
	return flowsMW
}

// A derivative belongs to a convex function of one flow. Its vertices rise in both coordinates, and
// the first and last are the ends of the function's domain.
type derivative []vertex

type vertex struct{ mw, slope float64 }

// minimiser finds where the derivative first reaches zero.
func (d derivative) minimiser() float64 {
	i := slices.IndexFunc(d, func(v vertex) bool { return v.slope >= 0 })
	switch i {
	case 0:
		return d[0].mw
	case -1:
		return d[len(d)-1].mw
	}
	below, above := d[i-1], d[i]
	return below.mw - below.slope*(above.mw-below.mw)/(above.slope-below.slope)
}

// widened appends to an empty derivative that of the least cost within one ramp of a flow.
func (d derivative) widened(minimiserMW, rampMW float64, wide derivative) derivative {
	for len(d) > 0 && d[0].slope < 0 {
		wide, d = append(wide, vertex{d[0].mw - rampMW, d[0].slope}), d[1:]
	}
	wide = append(wide, vertex{minimiserMW - rampMW, 0}, vertex{minimiserMW + rampMW, 0})
	for _, v := range d {
		if v.slope > 0 || v.mw > minimiserMW {
			wide = append(wide, vertex{v.mw + rampMW, v.slope})
		}
	}
	return wide
}

// within appends to an empty derivative this one on a narrower domain.
func (d derivative) within(lowMW, highMW float64, kept derivative) derivative {
	for i, to := range d[1:] {
		from := d[i]
		if to.mw < lowMW || from.mw > highMW {
			continue
		}
		at := func(mw float64) vertex {
			return vertex{mw, from.slope + (to.slope-from.slope)*(mw-from.mw)/(to.mw-from.mw)}
		}
		first, last := from, to
		if from.mw < lowMW {
			first = at(lowMW)
		}
		if to.mw > highMW {
			last = at(highMW)
		}
		if len(kept) == 0 {
			kept = append(kept, first)
		}
		kept = append(kept, last)
	}
	if len(kept) == 0 { // Rounding has left the domain just short of the limits.
		mw := table.Clamp(d[0].mw, lowMW, highMW)
		return derivative{{mw, 0}, {mw, 0}}
	}
	return kept
}
