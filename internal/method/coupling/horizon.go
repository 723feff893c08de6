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
func (c *Coupling) clearOverRamps(curves []Curve, startMW table.Table) table.Table {
	var ramped []int
	for k, tie := range c.Ties {
		if !math.IsInf(slices.Min(tie.RampMW), 1) {
			ramped = append(ramped, k)
		}
	}
	allowedMW := c.Project(startMW)
	var weights, pullsMW table.Table
	draw := func(p *periodProblem, k, t int) {
		p.linear[k] += weights[k][t] * (pullsMW[k][t] - allowedMW[k][t])
		p.split[k] += weights[k][t]
	}
	// The loop law may leave a tie no choice, so one that has a reactance is only ever drawn.
	pin := func(p *periodProblem, t int) {
		for _, k := range ramped {
			if c.Ties[k].Reactance == 0 {
				p.low[k], p.high[k] = allowedMW[k][t], allowedMW[k][t]
			} else if weights != nil {
				draw(p, k, t)
			}
		}
	}
	flowsMW := c.clearPeriods(curves, allowedMW, pin)
	weights, pullsMW = c.startPulls(curves, flowsMW)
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
	return c.clearPeriods(curves, flowsMW, pin)
}

// startPulls returns ADMM's weights, and its multipliers divided by them. Those are the differences in
// price across the ties, so flows that are already the best stay where they are. A weight is the geometric
// mean of the tie's slope when other ties make up for it and when none does.
func (c *Coupling) startPulls(curves []Curve, flowsMW table.Table) (weights, pullsMW table.Table) {
	weights = flowsMW.Map(func(k, t int) float64 {
		from, to := curves[c.Ties[k].Sides[0].Area], curves[c.Ties[k].Sides[1].Area]
		split := from.Split[t] + to.Split[t]
		return math.Sqrt(split * (split + from.Net[t] + to.Net[t]))
	})
	pullsMW = table.Zeros(len(c.Ties), c.Periods)
	for area, curve := range curves {
		for i, multipliers := range curve.MultipliersAt(c.Exports(area, flowsMW)) {
			end := c.Ends[area][i]
			if c.Ties[end.Tie].Reactance != 0 { // Its difference in price is mostly that of the loop law.
				continue
			}
			for t, multiplier := range multipliers {
				pullsMW[end.Tie][t] += end.Sign * multiplier / weights[end.Tie][t]
			}
		}
	}
	return weights, pullsMW
}
