package coupling

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// The steps over the ramps end when they have shrunk to this share of the first, or to a negligible
// size. A clearing is itself one step of an iteration that starts from the last clearing's flows, so an
// error in proportion to the step slows that a little and does not change where it ends.
const (
	rampAccuracy  = 0.01
	mostRampSteps = 50
)

// overRelaxation lengthens each of those steps (Eckstein and Bertsekas 1992).
const overRelaxation = 1.6

// A horizon clears all periods together. Where ramps bind, it is ADMM between two problems that are easy: each period
// by itself, and each tie with a ramp by itself. The first sees those ties without limits, but drawn toward flows
// that the second allows.
type horizon struct {
	*Coupling
	periods []*period
	// ramped is empty unless a ramp binds.
	ramped []rampedTie
}

// A rampedTie has ADMM's series for tie k. Its pulls are the multipliers divided by the weights, and `linear` and
// `split` are the periods' own terms.
type rampedTie struct {
	k                                                        int
	linear, split, weights, firstWeights, allowedMW, pullsMW []float64
	work                                                     *tieWork
}

// newHorizon has the caller give each period its costs.
func (c *Coupling) newHorizon(startMW, startRents table.Table, fill func(p *period, t int)) *horizon {
	h := &horizon{Coupling: c.prepared(), periods: make([]*period, c.Periods)}
	h.Each(c.Periods, func(t int) { h.periods[t] = c.periodAt(t, startMW, startRents, fill) })
	return h
}

// periodAt sets up a period. Its first rows are the limits.
func (c *Coupling) periodAt(t int, startMW, startRents table.Table, fill func(p *period, t int)) *period {
	p := newPeriod(c.network)
	for k := range c.Ties {
		p.z[k], p.low[k], p.high[k] = startMW[k][t], c.Ties[k].LowMW[t], c.Ties[k].HighMW[t]
	}
	p.rows = make([]row, len(c.Limits))
	fill(p, t)
	c.setLimits(p, c.LimitPrices(startRents), t)
	return p
}

func (h *horizon) flowsMW() table.Table {
	return table.Of(len(h.Ties), h.Periods, func(k, t int) float64 { return h.periods[t].z[k] })
}

// rents has those of the ties' ramps, and then the limits' prices. It is nil if there are none.
func (h *horizon) rents() table.Table {
	if len(h.ramped)+len(h.Limits) == 0 {
		return nil
	}
	rents := table.Zeros(len(h.Ties), h.Periods)
	for _, tie := range h.ramped {
		floats.MulTo(rents[tie.k], tie.weights, tie.pullsMW)
	}
	return append(rents, table.Of(len(h.Limits), h.Periods, func(l, t int) float64 { return max(h.periods[t].rows[l].price, 0) })...)
}

// clearApart clears each period by itself, and reports whether those flows keep the ramps.
func (h *horizon) clearApart() bool {
	h.Each(h.Periods, func(t int) {
		h.periods[t].solve()
		h.periods[t].dropFactors()
	})
	return !h.passesRamps(h.flowsMW(), rampNoiseMW)
}

func (c *Coupling) passesRamps(flowsMW table.Table, byMW float64) bool {
	for k := range c.Ties {
		if c.Ties[k].passesRamps(flowsMW[k], byMW) {
			return true
		}
	}
	return false
}

// startRamps begins ADMM.
func (h *horizon) startRamps(startMW, startRents table.Table) {
	for k, tie := range h.Ties {
		if !math.IsInf(slices.Min(tie.RampMW), 1) {
			h.ramped = append(h.ramped, h.newRampedTie(k, startMW[k], startRents))
		}
	}
	// The differences in price at the starting flows are the multipliers, so flows that are already the best stay.
	h.pin(1, h.LimitPrices(startRents))
	for _, tie := range h.ramped {
		for t, p := range h.periods {
			if h.Ties[tie.k].Reactance == 0 && !h.hasRoom(tie, t, -p.gradient[tie.k]) {
				tie.pullsMW[t] = -p.gradient[tie.k] / tie.weights[t]
			}
		}
	}
}

// newRampedTie takes for a weight the geometric mean of the tie's slope when other ties make up for it and when none does.
//
// The difference in price across a tie with a reactance is mostly that of the loop law, so it goes on from its
// rents of the last clearing. To begin from nothing each time would leave every clearing with the same error.
func (h *horizon) newRampedTie(k int, startMW []float64, startRents table.Table) rampedTie {
	series := table.Zeros(6, h.Periods)
	tie := rampedTie{k, series[0], series[1], series[2], series[3], series[4], series[5], &tieWork{}}
	for t, p := range h.periods {
		tie.linear[t], tie.split[t], tie.weights[t] = p.linear[k], p.split[k], math.Sqrt(p.split[k]*p.slope(k))
		if startRents != nil && h.Ties[k].Reactance != 0 {
			tie.pullsMW[t] = startRents[k][t] / tie.weights[t]
		}
	}
	copy(tie.firstWeights, tie.weights)
	copy(tie.allowedMW, h.Ties[k].nearest(startMW, tie.weights, tie.work))
	return tie
}

// followRamps takes ADMM's steps. The periods must have been solved with the ties pinned, or drawn.
func (h *horizon) followRamps() {
	sizesMW := make([]float64, len(h.ramped))
	for step, firstMW := 0, 0.0; step < mostRampSteps; step++ {
		h.Each(len(h.ramped), func(n int) { sizesMW[n] = h.follow(h.ramped[n]) })
		sizeMW := floats.Sum(sizesMW)
		if firstMW = max(firstMW, sizeMW); sizeMW <= max(rampAccuracy*firstMW, 1e-6) {
			return
		}
		h.draw()
	}
}

// enforceLimits takes the steps again under ever stiffer weights, while the flows are far beyond a limit, or far within one
// that has a price. That moves by the weight times the distance, so under the soft weights of flat costs it would take thousands of clearings to arrive.
func (h *horizon) enforceLimits() {
	const growth, mostTries = 2, 20
	for range mostTries {
		if !h.mispricesLimits() {
			return
		}
		h.stepAgain(func(tie rampedTie, t int) float64 { return growth * tie.weights[t] })
	}
}

// stepAgain goes on from the same multipliers under new weights.
func (h *horizon) stepAgain(weight func(tie rampedTie, t int) float64) {
	for _, tie := range h.ramped {
		for t, was := range tie.weights {
			tie.weights[t] = weight(tie, t)
			tie.pullsMW[t] *= was / tie.weights[t]
		}
	}
	h.draw()
	h.followRamps()
	h.pin(1, h.LimitPrices(h.rents()))
}

func (h *horizon) mispricesLimits() bool {
	const farShare = 0.01
	flowsMW := h.flowsMW()
	farMW := max(farShare*flowsMW.Largest(), keptMW)
	for l, excessesMW := range h.ExcessesMW(flowsMW) {
		for t, mw := range excessesMW {
			if !(mw <= farMW) || mw < -farMW && h.periods[t].rows[l].price > 0 {
				return true
			}
		}
	}
	return false
}

// follow is a tie's half of a step, and returns its size.
func (h *horizon) follow(tie rampedTie) (sizeMW float64) {
	wantedMW := tie.pullsMW
	for t, was := range tie.allowedMW {
		wantedMW[t] += was + overRelaxation*(h.periods[t].z[tie.k]-was)
	}
	for t, mw := range h.Ties[tie.k].nearest(wantedMW, tie.weights, tie.work) {
		sizeMW += math.Abs(mw-tie.allowedMW[t]) + math.Abs(mw-h.periods[t].z[tie.k])
		tie.allowedMW[t], tie.pullsMW[t] = mw, wantedMW[t]-mw
	}
	return sizeMW
}

// draw is the periods' half of a step.
func (h *horizon) draw() {
	h.Each(h.Periods, func(t int) {
		p := h.periods[t]
		for n := range h.ramped {
			h.ramped[n].draw(p, t, math.Inf(-1), math.Inf(1))
		}
		for l := range h.Limits {
			p.loosen(l, h.Limits[l].MostMW[t], 0)
		}
		p.solve()
	})
}

func (tie *rampedTie) draw(p *period, t int, lowMW, highMW float64) {
	k, split := tie.k, tie.split[t]+tie.weights[t]
	p.factored = p.factored && p.split[k] == split
	p.linear[k] = tie.linear[t] + tie.weights[t]*(tie.pullsMW[t]-tie.allowedMW[t])
	p.split[k], p.low[k], p.high[k] = split, lowMW, highMW
}

// LargeCells is the least product of ties and periods in a large study.
const LargeCells = 2000

func (h *horizon) largeWithoutLoops() bool { return !h.Meshed() && len(h.Ties)*h.Periods >= LargeCells }

// hasRoom reports whether a flow can follow a pull, which is then no multiplier. In a spike it would throw the flow hundreds of MW.
func (h *horizon) hasRoom(tie rampedTie, t int, pull float64) bool {
	const roomMW = 1
	lowMW, highMW := h.Ties[tie.k].roomAround(tie.allowedMW, t)
	mw := tie.allowedMW[t] + math.Copysign(roomMW, pull)
	return h.largeWithoutLoops() && lowMW < mw && mw < highMW
}

// unpin clears the periods again, with each ramped tie free within its share of the ramps' slack. The steps over the ramps end
// some MW short in a long horizon, and in a price spike each of those would move the price by hundreds of typical ones.
func (h *horizon) unpin() {
	h.Each(h.Periods, func(t int) {
		p := h.periods[t]
		for _, tie := range h.ramped {
			p.low[tie.k], p.high[tie.k] = h.Ties[tie.k].roomAround(tie.allowedMW, t)
			p.linear[tie.k], p.split[tie.k], p.factored = tie.linear[t], tie.split[t], false
		}
		p.solve()
		p.dropFactors()
	})
}

// roomAround is how far a flow may move in one period while those beside it move too. Each takes half of a ramp's slack.
func (tie *Tie) roomAround(flowsMW []float64, t int) (lowMW, highMW float64) {
	lowMW, highMW = tie.LowMW[t], tie.HighMW[t]
	beside := func(otherMW, rampMW float64) {
		lowMW, highMW = max(lowMW, (flowsMW[t]+otherMW-rampMW)/2), min(highMW, (flowsMW[t]+otherMW+rampMW)/2)
	}
	if t == 0 {
		beside(tie.InitialMW, tie.RampMW[0])
	} else {
		beside(flowsMW[t-1], tie.RampMW[t])
	}
	if t+1 < len(flowsMW) {
		beside(flowsMW[t+1], tie.RampMW[t+1])
	}
	return min(lowMW, flowsMW[t]), max(highMW, flowsMW[t])
}

// pin clears the periods with the ramped ties at their allowed flows. The loop law may leave a tie no choice, so one that
// has a reactance is only ever drawn. The others may be unable to keep a limit by themselves. So each limit gives way, by
// a share of what the pinned ties would have, as its price rises above the given one.
func (h *horizon) pin(share float64, limitPrices table.Table) {
	h.Each(h.Periods, func(t int) {
		p := h.periods[t]
		yields := p.step
		clear(yields)
		for n := range h.ramped {
			if tie := &h.ramped[n]; h.Ties[tie.k].Reactance == 0 {
				p.low[tie.k], p.high[tie.k], yields[tie.k] = tie.allowedMW[t], tie.allowedMW[t], share/tie.weights[t]
			} else {
				tie.draw(p, t, h.Ties[tie.k].LowMW[t], h.Ties[tie.k].HighMW[t])
			}
		}
		for l := range h.Limits {
			give, mostMW := floats.Dot(h.dense[t][l].squares, yields), h.Limits[l].MostMW[t]
			if limitPrices != nil {
				mostMW -= give * limitPrices[l][t]
			}
			p.loosen(l, mostMW, give)
		}
		p.solve()
	})
}
