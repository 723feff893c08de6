package coupling

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// bindingMW is how near to a limit the flows must be for it to have a shadow price. End prices have the same reach.
const bindingMW = 1

// FreeTies says, by period and tie, whether its ends should have one price: its flow is more than a margin from its own
// limits and ramps, and no shared limit that binds weighs on it.
func (c *Coupling) FreeTies(flowsMW table.Table, marginMW float64) [][]bool {
	free, excessesMW := make([][]bool, c.Periods), c.ExcessesMW(flowsMW)
	for t := range free {
		free[t] = make([]bool, len(c.Ties))
		for k := range c.RealTies() {
			lowMW, highMW := c.Ties[k].RangeMW(flowsMW[k], t)
			free[t][k] = lowMW+marginMW < flowsMW[k][t] && flowsMW[k][t] < highMW-marginMW && !c.IsLimited(k, t, excessesMW)
		}
	}
	return free
}

// IsLimited reports whether a shared limit that binds weighs on a tie.
func (c *Coupling) IsLimited(k, t int, excessesMW table.Table) bool {
	for l, row := range excessesMW {
		if row[t] >= -bindingMW && c.Weights(l, t)[k] != 0 {
			return true
		}
	}
	return false
}

// ShadowPrices returns the prices of the limits that best explain the differences in price across the ties at some flows, in
// the sense of least squares. A tie at its own limit explains any further difference itself, and one at its ramp passes that on to the
// period that holds it back. A difference may be NaN, and so is the price of a limit that binds and that no known difference bears on.
func (c *Coupling) ShadowPrices(flowsMW, differences table.Table) table.Table {
	const rampTries = 6
	if len(c.Limits) == 0 {
		return nil
	}
	// This is the dual problem: the change in flows that gains most, where only what binds is in its way.
	cone, apexMW := c.tangentCone(flowsMW, differences)
	h := cone.newHorizon(apexMW, nil, func(p *period, t int) {
		for k := range c.Ties {
			if p.split[k], p.linear[k] = 1, -apexMW[k][t]; p.low[k] < p.high[k] {
				p.linear[k] -= differences[k][t]
			}
		}
	})
	if !h.clearApart() {
		h.startRamps(apexMW, nil)
		for range rampTries {
			h.draw()
			h.followRamps()
		}
	}
	prices := cone.LimitPrices(h.rents())
	for l, excessesMW := range c.ExcessesMW(flowsMW) {
		for t, mw := range excessesMW {
			known, unknown := mw < -bindingMW, false
			for k, weight := range c.Weights(l, t)[:len(differences)] {
				known = known || weight != 0 && cone.Ties[k].LowMW[t] < cone.Ties[k].HighMW[t]
				unknown = unknown || weight != 0 && math.IsNaN(differences[k][t])
			}
			if unknown && !known {
				prices[l][t] = math.NaN()
			}
		}
	}
	return prices
}

// tangentCone returns a coupling with only the constraints that bind at some flows, and the point at which all of those bind
// exactly. A flow whose difference in price is not known cannot move. A ramp limits both ways, so one that
// binds becomes a step too long for its other side to be reached.
func (c *Coupling) tangentCone(flowsMW, differences table.Table) (cone *Coupling, apexMW table.Table) {
	farMW := 1 + floats.Norm(slices.DeleteFunc(differences.Flatten(), math.IsNaN), 2)
	cone = &Coupling{Periods: c.Periods, Ties: slices.Clone(c.Ties), Ends: c.Ends, Meshes: c.Meshes, Limits: slices.Clone(c.Limits)}
	apexMW = table.Zeros(len(c.Ties), c.Periods)
	room := func(mw float64) float64 {
		if mw > bindingMW {
			return farMW
		}
		return 0
	}
	for k, tie := range c.Ties {
		own, series := &cone.Ties[k], table.Zeros(2, c.Periods)
		own.LowMW, own.HighMW, own.RampMW, own.InitialMW = series[0], series[1], slices.Repeat([]float64{math.Inf(1)}, c.Periods), 0
		for t, beforeMW, levelMW := 0, tie.InitialMW, 0.0; k < len(differences) && t < c.Periods; t++ {
			mw := flowsMW[k][t]
			if up, down := room(tie.RampMW[t]-mw+beforeMW), room(tie.RampMW[t]+mw-beforeMW); min(up, down) == 0 {
				levelMW, own.RampMW[t] = levelMW+down-up, down+up
			}
			apexMW[k][t], own.LowMW[t], own.HighMW[t], beforeMW = levelMW, levelMW, levelMW, mw
			if !math.IsNaN(differences[k][t]) {
				own.LowMW[t], own.HighMW[t] = levelMW-room(mw-tie.LowMW[t]), levelMW+room(tie.HighMW[t]-mw)
			}
		}
	}
	for l, excessesMW := range c.ExcessesMW(flowsMW) {
		cone.Limits[l].MostMW = table.Row(c.Periods, func(t int) float64 { return floats.Dot(c.Weights(l, t), apexMW.Column(t)) })
		for t, mw := range excessesMW {
			if mw < -bindingMW {
				cone.Limits[l].MostMW[t] = math.Inf(1)
			}
		}
	}
	return cone, apexMW
}
