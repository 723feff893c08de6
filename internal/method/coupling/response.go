package coupling

import (
	"slices"

	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/table"
)

// Responses returns, by period and area, a matrix over the area's rows: how much the others' multipliers would rise for each MW that it
// moves, if they followed their curves and the flows the loop law. No entry exceeds `steepest` by much. The ties' limits and ramps are
// left out, except that a closed tie cannot move. It returns nil if the weights are too far apart to tell.
func (c *Coupling) Responses(curves []Curve, steepest float64) [][]*mat.Dense {
	responses, noFlowsMW := make([][]*mat.Dense, c.Periods), table.Zeros(len(c.Ties), c.Periods)
	c.prepared().Each(c.Periods, func(t int) {
		compliances := c.periodAt(t, noFlowsMW, nil, func(p *period, t int) { c.fill(p, curves, t) }).inverseHessian()
		byArea := make([]*mat.Dense, len(c.Ends))
		for area, ends := range c.Ends {
			if byArea[area] = new(mat.Dense); len(ends) == 0 {
				continue
			}
			seen := dense(table.Of(len(ends), len(ends), func(i, j int) float64 { return ends[i].Sign * ends[j].Sign * compliances[ends[i].Tie][ends[j].Tie] }))
			for i := range ends {
				seen.Set(i, i, seen.At(i, i)+1/steepest)
			}
			if byArea[area].Inverse(seen) != nil {
				return
			}
			byArea[area].Sub(byArea[area], curves[area].matrix(t))
		}
		responses[t] = byArea
	})
	if slices.ContainsFunc(responses, func(byArea []*mat.Dense) bool { return byArea == nil }) {
		return nil
	}
	return responses
}

// inverseHessian returns how far each flow follows a price on each other. The period's flows must be zero.
func (p *period) inverseHessian() table.Table {
	for k := range p.z {
		p.hold(k, p.low[k] == p.high[k])
	}
	inverse := make(table.Table, len(p.z))
	for k := range inverse {
		clear(p.linear)
		p.linear[k] = -1
		p.findStep()
		inverse[k] = slices.Clone(p.step)
	}
	return inverse
}

// matrix spells out the weights of one period.
func (c *Curve) matrix(t int) *mat.Dense {
	rows := len(c.Own)
	weights := mat.NewDense(rows, rows, nil)
	for i := range rows {
		net, own := c.slopes(i, t)
		for j := range rows - c.MarketFlows {
			weights.Set(i, j, net)
		}
		weights.Set(i, i, net+own)
	}
	return weights
}
