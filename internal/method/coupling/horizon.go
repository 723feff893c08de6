package coupling

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// The steps of clearOverRamps end when they have shrunk to this share of the first, or to a negligible
// size. A clearing is itself one step of an iteration that starts from the last clearing's flows, so an
// error in proportion to the step slows that a little and does not change where it ends.
const (
	rampAccuracy  = 0.01
	mostRampSteps = 50
)

// overRelaxation lengthens each of those steps (Eckstein and Bertsekas 1992).
const overRelaxation = 1.6

// clearOverRamps clears all periods together. It is ADMM between two problems that are easy: each period
// by itself, and each tie with a ramp by itself. The first sees those ties without limits, but drawn
// toward flows that the second allows.
func (c *Coupling) clearOverRamps(curves []Curve, startMW, startRents table.Table) (flowsMW, rents table.Table) {
	var ramped []int
	for k, tie := range c.Ties {
		if !math.IsInf(slices.Min(tie.RampMW), 1) {
			ramped = append(ramped, k)
		}
	}
	allowedMW := c.Project(startMW)
	weights, pullsMW := c.startPulls(curves, startRents)
	draw := func(p *periodProblem, k, t int) {
		p.linear[k] += weights[k][t] * (pullsMW[k][t] - allowedMW[k][t])
		p.split[k] += weights[k][t]
	}
	// The loop law may leave a tie no choice, so one that has a reactance is only ever drawn.
	pin := func(p *periodProblem, t int) {
		for _, k := range ramped {
			if c.Ties[k].Reactance == 0 {
				p.low[k], p.high[k] = allowedMW[k][t], allowedMW[k][t]
			} else {
				draw(p, k, t)
			}
		}
	}
	flowsMW = c.clearPeriods(curves, allowedMW, pin)
	c.addDifferencesInPrice(curves, flowsMW, weights, pullsMW)
	for step, firstMW := 0, 0.0; step < mostRampSteps; step++ {
		sizeMW := 0.0
		for _, k := range ramped {
			wantedMW := make([]float64, c.Periods)
			for t, was := range allowedMW[k] {
				wantedMW[t] = was + overRelaxation*(flowsMW[k][t]-was) + pullsMW[k][t]
			}
			for t, mw := range c.Ties[k].nearest(wantedMW, weights[k]) {
				sizeMW += math.Abs(mw-allowedMW[k][t]) + math.Abs(mw-flowsMW[k][t])
				allowedMW[k][t], pullsMW[k][t] = mw, wantedMW[t]-mw
			}
		}
		if firstMW = max(firstMW, sizeMW); sizeMW <= max(rampAccuracy*firstMW, 1e-6) {
			break
		}
		flowsMW = c.clearPeriods(curves, flowsMW, func(p *periodProblem, t int) {
			for _, k := range ramped {
				draw(p, k, t)
				p.low[k], p.high[k] = math.Inf(-1), math.Inf(1)
			}
		})
	}
	for _, k := range ramped {
		flowsMW[k] = allowedMW[k]
	}
	return c.clearPeriods(curves, flowsMW, pin), pullsMW.Map(func(k, t int) float64 { return weights[k][t] * pullsMW[k][t] })
}

// startPulls returns ADMM's weights, and its multipliers divided by them. A weight is the geometric mean of the
// tie's slope when other ties make up for it and when none does.
//
// The difference in price across a tie with a reactance is mostly that of the loop law, so it goes on from its
// rents of the last clearing. To begin from nothing each time would leave every clearing with the same error.
func (c *Coupling) startPulls(curves []Curve, rents table.Table) (weights, pullsMW table.Table) {
	weights = table.Of(len(c.Ties), c.Periods, func(k, t int) float64 {
		from, to := curves[c.Ties[k].Sides[0].Area], curves[c.Ties[k].Sides[1].Area]
		split := from.Split[t] + to.Split[t]
		return math.Sqrt(split * (split + from.Net[t] + to.Net[t]))
	})
	return weights, weights.Map(func(k, t int) float64 {
		if rents == nil || c.Ties[k].Reactance == 0 {
			return 0
		}
		return rents[k][t] / weights[k][t]
	})
}

// addDifferencesInPrice makes those the multipliers of the other ties, so flows that are already the best stay where they are.
func (c *Coupling) addDifferencesInPrice(curves []Curve, flowsMW, weights, pullsMW table.Table) {
	for area, curve := range curves {
		for i, multipliers := range curve.MultipliersAt(c.Exports(area, flowsMW)) {
			end := c.Ends[area][i]
			if c.Ties[end.Tie].Reactance != 0 {
				continue
			}
			for t, multiplier := range multipliers {
				pullsMW[end.Tie][t] += end.Sign * multiplier / weights[end.Tie][t]
			}
		}
	}
}
