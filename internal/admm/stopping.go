package admm

import (
	"math"
	"slices"
)

// The stopping test compares money with money, so it does not depend on the currency or its scale.
// The tolerances are shares of the value traded. journal/stopping-test.md shows how they were set.
const (
	mismatchTolerance = 2e-2
	estimateTolerance = 1e-4
	residualTolerance = 1e-3
	// Where rounds are cheap, a few more of them narrow the gap bound.
	leisurelyEstimateTolerance = 2e-5
	// The estimate is not trusted to hold up the real test for longer than this.
	mostEstimatedSweeps = 20

	laggingLeniency, hurriedLeniency = 2, 4
	strictSweeps                     = 40
)

// worthChecking is the part of the stopping test that costs no solver call.
func (r *Run) worthChecking() bool {
	tolerance := estimateTolerance * r.leniency() * r.leniency()
	if r.leniency() == 1 && !r.Base.Warm {
		tolerance = leisurelyEstimateTolerance
	}
	return r.flowsMeet() && (r.Pricing.Sweeps >= mostEstimatedSweeps ||
		r.estimatedGap() <= tolerance*r.valueTraded() && r.caughtUp())
}

func (r *Run) flowsMeet() bool {
	return r.valuedMismatch() <= mismatchTolerance*r.leniency()*r.valueTraded()
}

// pricesConverged is the part that needs the areas' optimality residuals.
func (r *Run) pricesConverged() bool {
	leniency := r.leniency()
	if slices.ContainsFunc(r.Areas, r.lagging) {
		leniency = max(leniency, hurriedLeniency) // to fail would cost it the calls that confirming may need
	}
	return r.residualSum() <= residualTolerance*leniency*r.valueTraded()
}

func (r *Run) residualSum() float64 {
	sum := 0.0
	for _, a := range r.Areas {
		sum += a.Residual
	}
	return sum
}

// leniency widens the tolerances when calls are dear, and more when time is short. Beyond that the
// prices have not converged, and the run goes on. It also grows slowly in a very long run, where
// the solvers' own accuracy may be what is left. The gap bound holds whatever is accepted here.
func (r *Run) leniency() float64 {
	leniency := 1.0
	switch {
	case r.hurried():
		leniency = hurriedLeniency
	case slices.ContainsFunc(r.Areas, r.lagging):
		leniency = laggingLeniency
	}
	return max(leniency, float64(r.Pricing.Sweeps)/strictSweeps)
}

// valuation is the price at which the tests value a MW. It is kept near the typical price, so that
// neither a scarce period nor a free one decides alone.
func (r *Run) valuation(multiplier float64) float64 {
	return clamp(math.Abs(multiplier), 0.1*r.TypicalPrice, 10*r.TypicalPrice)
}

// valueTraded prices the areas' net exports, so flows round a loop do not count. Areas that hardly
// trade are taken to use a twentieth of their ties, or no test could ever pass.
func (r *Run) valueTraded() float64 {
	value, capacityMW := 0.0, 1.0
	for _, a := range r.Areas {
		if len(a.Ends) == 0 {
			continue
		}
		capacityMW += a.CapacityMW
		for t := range r.Periods {
			price := a.Terms.Multipliers.net(t) / float64(len(a.Ends))
			value += r.valuation(price) * math.Abs(a.Terms.ExportsMW.net(t))
		}
	}
	return max(value, 0.05*capacityMW*float64(r.Periods)*r.TypicalPrice) / 2
}

// valuedMismatch is the primal residual in money: how far areas are from their targets.
func (r *Run) valuedMismatch() float64 {
	return r.sumOverEnds(func(a *area, i, t int) float64 {
		return r.valuation(a.Terms.Multipliers[i][t]) * math.Abs(a.offTargetMW(i, t))
	})
}

// estimatedGap multiplies the primal residual by the dual one. A MW off target costs only as much as
// the area's own price differs from its multiplier, so this follows the true gap as neither does alone.
func (r *Run) estimatedGap() float64 { return r.sumOverEnds((*area).estimatedGap) }

func (a *area) estimatedGap(i, t int) float64 {
	return math.Abs(a.offTargetMW(i, t) * (a.Latest.Multipliers[i][t] - a.Terms.Multipliers[i][t]))
}

func (r *Run) sumOverEnds(term func(a *area, i, t int) float64) float64 {
	sum := 0.0
	for _, a := range r.Areas {
		for i := range a.Ends {
			for t := range r.Periods {
				sum += term(a, i, t)
			}
		}
	}
	return sum
}

func (a *area) offTargetMW(i, t int) float64 {
	return a.Latest.ExportsMW[i][t] - a.Terms.ExportsMW[i][t]
}

// furthestMW is the largest difference on any tie between two points' exports in one period.
func furthestMW(one, other point, t int) float64 {
	furthest := 0.0
	for i := range one.ExportsMW {
		furthest = max(furthest, math.Abs(one.ExportsMW[i][t]-other.ExportsMW[i][t]))
	}
	return furthest
}

// mismatchMW is the widest disagreement between the latest answers at the two ends of a tie.
func (r *Run) mismatchMW() float64 { return largest(r.mismatchesMW()) }

func (r *Run) totalMismatchMW() float64 {
	sum := 0.0
	for _, mw := range r.mismatchesMW().flatten() {
		sum += math.Abs(mw)
	}
	return sum
}

func (r *Run) mismatchesMW() table {
	return r.sumByTie(func(a *area, i, t int) float64 {
		if a.Latest.ExportsMW == nil {
			return 0
		}
		return a.Latest.ExportsMW[i][t]
	})
}
