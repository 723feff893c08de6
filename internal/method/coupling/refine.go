package coupling

import (
	"math"

	"tieline/internal/method/table"
)

// An Accuracy says, in money, how far a clearing may be from the best flows and prices. Where ramps meet shared limits, a
// clearing is otherwise only a step toward them, and under the soft weights of flat costs a very short one.
type Accuracy struct {
	Value float64
	// Valuation gives the worth of a MW beyond a limit that has some price.
	Valuation func(price float64) float64
}

// LimitsResidual is the value of the room that some flows leave under the limits that have a price, and of any excess.
func (c *Coupling) LimitsResidual(flowsMW, limitPrices table.Table, valuation func(price float64) float64) (value float64) {
	for l, excessesMW := range c.ExcessesMW(flowsMW) {
		for t, mw := range excessesMW {
			value += max(-mw*limitPrices[l][t], mw*valuation(limitPrices[l][t]))
		}
	}
	return value
}

// rampsResidual is how much more other flows could earn within the ties' own limits and ramps, at the prices that these
// flows call for and net of the tolls.
func (c *Coupling) rampsResidual(curves []Curve, flowsMW, limitPrices table.Table) float64 {
	value, multipliers := c.ExcessesMW(flowsMW).Dot(limitPrices), make([]table.Table, len(curves))
	for area := range curves {
		exportsMW := c.Exports(area, flowsMW)
		multipliers[area] = curves[area].MultipliersAt(exportsMW)
		value -= multipliers[area].Dot(exportsMW)
	}
	return max(value+c.Bound(multipliers, limitPrices), 0)
}

// refine takes the steps over the ramps again until they are accurate, and returns the best that it has seen.
//
// The curves' slopes may differ ten-thousandfold between ties and periods, and then no multiple of them suits all. So one
// stiffness is added to every weight. More of it mends the limits' residual and less the ramps', so it follows whichever
// is larger (Boyd et al. 2011, section 3.4.1).
func (h *horizon) refine(curves []Curve, accuracy *Accuracy) (bestMW, bestRents table.Table) {
	const growth, mostTries = 2, 40
	least, stiffness := 0.0, h.meanWeight()
	for try := 0; ; try++ {
		flowsMW, rents := h.flowsMW(), h.rents()
		prices := h.LimitPrices(rents)
		ofLimits, ofRamps := h.LimitsResidual(flowsMW, prices, accuracy.Valuation), h.rampsResidual(curves, flowsMW, prices)
		if try == 0 || ofLimits+ofRamps < least {
			bestMW, bestRents, least = flowsMW, rents, ofLimits+ofRamps
		}
		if least <= accuracy.Value || try == mostTries {
			return bestMW, bestRents
		}
		if ofLimits > ofRamps {
			stiffness *= growth
		} else {
			stiffness /= growth
		}
		h.stepAgain(func(tie rampedTie, t int) float64 { return tie.firstWeights[t] + stiffness })
	}
}

// meanWeight is the geometric mean.
func (h *horizon) meanWeight() float64 {
	sum := 0.0
	for _, tie := range h.ramped {
		for _, weight := range tie.weights {
			sum += math.Log(weight)
		}
	}
	return math.Exp(sum / float64(len(h.ramped)*h.Periods))
}
