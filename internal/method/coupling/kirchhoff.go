package coupling

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/table"
)

// angleWeights returns, for each of an area's rows, its weight in the sum of the area's midpoint angles times
// a circulation. At flows that obey the law, those sums add up to zero over the areas.
func (c *Coupling) angleWeights(area, t int, circulation []float64) []float64 {
	mesh, weights := c.Meshes[area], make([]float64, len(c.Ends[area]))
	out := table.Each(mesh.Ends, func(i int) float64 { return c.Ends[area][i].Sign * circulation[c.Ends[area][i].Tie] })
	for i, end := range mesh.Ends {
		weights[end], weights[c.marketFlow(area, i)] = -floats.Dot(mesh.in(t).Reactance[i], out), floats.Dot(mesh.in(t).Drive[i], out)
	}
	return weights
}

// Physical returns the flows that a schedule's dispatch would cause. They differ from it by a circulation.
// If negative reactances cancel the others, no such flows exist, and they are infinite.
func (c *Coupling) Physical(flowsMW table.Table) table.Table {
	physicalMW := table.Each(flowsMW, slices.Clone)
	c.prepared().Each(c.Periods, func(t int) {
		law := c.law(t)
		if len(law.loops) == 0 {
			return
		}
		var roundMW mat.VecDense
		angles := make([]float64, len(law.loops))
		law.addAngles(angles, flowsMW.Column(t))
		singular := law.reactance().SolveVecTo(&roundMW, false, mat.NewVecDense(len(angles), angles)) != nil
		for l, loop := range law.loops {
			for _, leg := range loop {
				if singular {
					physicalMW[leg.Tie][t] = math.Inf(1)
				} else {
					physicalMW[leg.Tie][t] += leg.Sign * roundMW.AtVec(l)
				}
			}
		}
	})
	return physicalMW
}

// circulations reads the price of the loop law off the multipliers on market flows, in a table by tie. That price is a circulation in each period.
func (c *Coupling) circulations(prices table.Table) table.Table {
	circulations := table.Zeros(c.Periods, len(c.Ties))
	c.prepared().Each(c.Periods, func(t int) {
		onMarketFlows, circulation := prices.Column(t), circulations[t]
		for _, loop := range c.law(t).loops {
			side := c.Ties[loop[0].Tie].Sides[0]
			mesh, first := c.Meshes[side.Area], c.Ends[side.Area][c.marketFlow(side.Area, 0)].Tie
			admittances := mesh.in(t).Admittance[slices.Index(mesh.Ends, side.End)]
			lacking := floats.Dot(admittances, onMarketFlows[first:][:len(admittances)]) - circulation[loop[0].Tie]
			for _, leg := range loop {
				circulation[leg.Tie] += leg.Sign * lacking
			}
		}
	})
	return circulations
}

// lawsShare returns the part of an area's multipliers that is the price of the loop law. Whatever the circulations are, the
// areas' shares times their exports sum to zero at any flows that obey the law.
func (c *Coupling) lawsShare(area int, circulations table.Table) table.Table {
	byPeriod := make(table.Table, c.Periods)
	for t, circulation := range circulations {
		byPeriod[t] = c.angleWeights(area, t, circulation)
	}
	return table.Of(len(c.Ends[area]), c.Periods, func(i, t int) float64 { return byPeriod[t][i] })
}

// withLaw turns an area's rows of the ties' mean multipliers into multipliers that differ between the two
// ends of a tie, and on market flows, by just the price of the loop law.
func (c *Coupling) withLaw(area int, rows, prices table.Table) table.Table {
	circulations := c.circulations(prices)
	own, shares := c.lawsShare(area, circulations), map[int]table.Table{}
	for i, end := range c.Ends[area] {
		tie := &c.Ties[end.Tie]
		if tie.Market {
			rows[i] = own[i]
			continue
		}
		far := tie.Sides[int(1+end.Sign)/2]
		if shares[far.Area] == nil {
			shares[far.Area] = c.lawsShare(far.Area, circulations)
		}
		for t, share := range own[i] {
			rows[i][t] += (share - shares[far.Area][far.End][t]) / 2
		}
	}
	return rows
}

// withoutLaw takes the price of the loop law out of the areas' multipliers. It also returns the most that
// what is left of them on market flows could be worth, which is only rounding if they came from Rows.
func (c *Coupling) withoutLaw(multipliers []table.Table) (rest []table.Table, worth float64) {
	own := table.Each(c.Ties, func(tie Tie) []float64 { return multipliers[tie.Sides[0].Area][tie.Sides[0].End] })
	circulations := c.circulations(own)
	for area := range c.Ends {
		rest = append(rest, multipliers[area].Minus(c.lawsShare(area, circulations)))
		if c.Meshes[area].Steers() {
			worth += largestMarketFlowMW * floats.Norm(rest[area][c.marketFlow(area, 0):].Flatten(), 1)
		}
	}
	return rest, worth
}
