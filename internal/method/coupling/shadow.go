package coupling

import (
	"math"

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
// the sense of least squares. A tie at its own limit or ramp explains any further difference itself. A difference may be
// NaN, and so is the price of a limit that binds and that no known difference bears on.
func (c *Coupling) ShadowPrices(flowsMW, differences table.Table) table.Table {
	if len(c.Limits) == 0 {
		return nil
	}
	excessesMW, prices, still := c.ExcessesMW(flowsMW), table.Zeros(len(c.Limits), c.Periods), table.Zeros(len(c.Ties), c.Periods)
	// This is the dual problem: the change in flows that gains most, where only what binds is in its way.
	fill := func(p *period, t int) {
		for k, tie := range c.Ties {
			p.split[k], p.low[k], p.high[k] = 1, 0, 0
			if k >= len(differences) || math.IsNaN(differences[k][t]) {
				continue
			}
			lowMW, highMW := tie.RangeMW(flowsMW[k], t)
			if p.linear[k] = -differences[k][t]; flowsMW[k][t] > lowMW+bindingMW {
				p.low[k] = math.Inf(-1)
			}
			if flowsMW[k][t] < highMW-bindingMW {
				p.high[k] = math.Inf(1)
			}
		}
		c.addLaw(p, t)
	}
	c.prepared().each(c.Periods, func(t int) {
		p := c.periodAt(t, still, nil, fill)
		for l := range c.Limits {
			if p.rows[l].mostMW = 0; excessesMW[l][t] < -bindingMW {
				p.rows[l].mostMW = math.Inf(1)
			}
		}
		p.solve()
		for l, r := range p.rows[:len(c.Limits)] {
			known, unknown := r.mostMW != 0, false
			for k := 0; k < len(differences) && !known; k++ {
				known, unknown = r.weights[k] != 0 && p.low[k] < p.high[k], unknown || r.weights[k] != 0 && math.IsNaN(differences[k][t])
			}
			if prices[l][t] = max(r.price, 0); unknown && !known {
				prices[l][t] = math.NaN()
			}
		}
	})
	return prices
}
