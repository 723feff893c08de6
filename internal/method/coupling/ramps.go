package coupling

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// dropUnreachableRamps makes sure that the tie has some allowed flows. A tie that trips goes to zero
// at once, whatever its ramp. If the ramp is instead a mistake in the files, the areas say so.
func (tie Tie) dropUnreachableRamps() {
	low, high := math.Inf(-1), math.Inf(1)
	for t, ramp := range tie.RampMW {
		if low, high = max(low-ramp, tie.LowMW[t]), min(high+ramp, tie.HighMW[t]); low > high {
			tie.RampMW[t], low, high = math.Inf(1), tie.LowMW[t], tie.HighMW[t]
		}
	}
}

// breaksRamps allows for a solver's tolerance, since the flows may be an area's own.
func (tie Tie) breaksRamps(flowsMW []float64) bool {
	const noiseMW = 1e-5
	for t := 1; t < len(flowsMW); t++ {
		if math.Abs(flowsMW[t]-flowsMW[t-1]) > tie.RampMW[t]+noiseMW {
			return true
		}
	}
	return false
}

// minimise returns the flows z, within the tie's limits and ramps, that minimise the sum over periods
// of ½·weight·z² − gain·z. It is dynamic programming on the derivative of the least cost up to each
// period, which is piecewise linear in that period's flow (as in Johnson 2013, for the fused lasso).
func (tie Tie) minimise(weights, gains []float64) []float64 {
	flowsMW := make([]float64, len(gains))
	var cost derivative
	for t, ramp := range tie.RampMW {
		if math.IsInf(ramp, 1) {
			cost = derivative{{tie.LowMW[t], 0}, {tie.HighMW[t], 0}}
		} else {
			cost = cost.widened(flowsMW[t-1], ramp).within(tie.LowMW[t], tie.HighMW[t])
		}
		for i, v := range cost {
			cost[i].slope += weights[t]*v.mw - gains[t]
		}
		flowsMW[t] = cost.minimiser()
	}
	for t := len(flowsMW) - 1; t > 0; t-- {
		flowsMW[t-1] = table.Clamp(flowsMW[t-1], flowsMW[t]-tie.RampMW[t], flowsMW[t]+tie.RampMW[t])
	}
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

// widened is the derivative of the least cost within one ramp of a flow.
func (d derivative) widened(minimiserMW, rampMW float64) derivative {
	var below, above derivative
	for _, v := range d {
		if v.slope < 0 {
			below = append(below, vertex{v.mw - rampMW, v.slope})
		} else {
			above = append(above, vertex{v.mw + rampMW, v.slope})
		}
	}
	return slices.Concat(below, derivative{{minimiserMW - rampMW, 0}, {minimiserMW + rampMW, 0}}, above)
}

// within narrows the domain.
func (d derivative) within(lowMW, highMW float64) derivative {
	var kept derivative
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
