package coupling

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/table"
)

// A loopLaw is Kirchhoff's voltage law for the ties that are in service in one period: round each loop of
// them, the differences between the angles that the two ends of a tie see must sum to zero. It is linear in
// the flows and the market flows.
type loopLaw struct {
	// cycles has a row for each independent loop, with ±1 for the ties on it. Each loop has one tie, its
	// chord, which is on no other.
	cycles table.Table
	chords []int
	// Flows z obey the law if rows·z is zero.
	rows table.Table
	// reactance is between the loops: a circulation y round them changes rows·z by −reactance·y.
	reactance mat.LU
}

// law returns that of a period. Periods with the same ties and lines in service share one.
func (c *Coupling) law(t int) *loopLaw {
	if c.loops == nil {
		c.loops = make([]*loopLaw, c.Periods)
	}
	if c.loops[t] == nil {
		if t > 0 && !slices.ContainsFunc(c.Ties, func(tie Tie) bool { return tie.conducts(t) != tie.conducts(t-1) }) &&
			!slices.ContainsFunc(c.Meshes, func(mesh Mesh) bool { return mesh.changesAt(t) }) {
			c.loops[t] = c.law(t - 1)
		} else {
			c.loops[t] = c.newLaw(t)
		}
	}
	return c.loops[t]
}

// conducts reports whether the tie has a reactance and is in service.
func (tie Tie) conducts(t int) bool {
	return tie.Reactance != 0 && (tie.LowMW[t] != 0 || tie.HighMW[t] != 0)
}

func (c *Coupling) newLaw(t int) *loopLaw {
	law := &loopLaw{}
	law.cycles, law.chords = c.cycles(t)
	law.rows = table.Zeros(len(law.cycles), len(c.Ties))
	for l, cycle := range law.cycles {
		for area := range c.Meshes {
			for i, weight := range c.angleWeights(area, t, cycle) {
				law.rows[l][c.Ends[area][i].Tie] += c.Ends[area][i].Sign * weight
			}
		}
	}
	if n := len(law.cycles); n > 0 {
		law.reactance.Factorize(dense(table.Of(n, n, func(i, j int) float64 { return -floats.Dot(law.rows[i], law.cycles[j]) })))
	}
	return law
}

// cycles grows a spanning forest. A tie that joins two areas of the same tree closes a loop.
func (c *Coupling) cycles(t int) (cycles table.Table, chords []int) {
	// Each area has the root of its tree, and the path that leads to it from there.
	roots, paths := make([]int, len(c.Ends)), table.Zeros(len(c.Ends), len(c.Ties))
	for area := range roots {
		roots[area] = area
	}
	for k, tie := range c.Ties {
		if !tie.conducts(t) {
			continue
		}
		from, to := tie.Sides[0].Area, tie.Sides[1].Area
		walk := floats.SubTo(make([]float64, len(c.Ties)), paths[from], paths[to])
		walk[k]++
		if roots[from] == roots[to] {
			cycles, chords = append(cycles, walk), append(chords, k)
			continue
		}
		joined := roots[to]
		for area, root := range roots {
			if root == joined {
				floats.Add(paths[area], walk)
				roots[area] = roots[from]
			}
		}
	}
	return cycles, chords
}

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
	for t := range c.Periods {
		law, z := c.law(t), flowsMW.Column(t)
		if len(law.rows) == 0 {
			continue
		}
		var roundMW mat.VecDense
		angles := table.Each(law.rows, func(row []float64) float64 { return floats.Dot(row, z) })
		singular := law.reactance.SolveVecTo(&roundMW, false, mat.NewVecDense(len(angles), angles)) != nil
		for l, cycle := range law.cycles {
			for k, sign := range cycle {
				if sign != 0 && singular {
					physicalMW[k][t] = math.Inf(1)
				} else if sign != 0 {
					physicalMW[k][t] += sign * roundMW.AtVec(l)
				}
			}
		}
	}
	return physicalMW
}

// lawsShare returns the part of an area's multipliers that is the price of the loop law. It reads that
// price off the multipliers on market flows, in a table by tie. Whatever those are, the areas' shares times
// their exports sum to zero at any flows that obey the law.
func (c *Coupling) lawsShare(prices table.Table) []table.Table {
	shares := table.Each(c.Ends, func(ends []End) table.Table { return table.Zeros(len(ends), c.Periods) })
	for t := range c.Periods {
		law, circulation := c.law(t), make([]float64, len(c.Ties))
		for l, chord := range law.chords {
			side, price := c.Ties[chord].Sides[0], 0.0
			mesh := c.Meshes[side.Area]
			for i, admittance := range mesh.in(t).Admittance[slices.Index(mesh.Ends, side.End)] {
				price += admittance * prices[c.Ends[side.Area][c.marketFlow(side.Area, i)].Tie][t]
			}
			floats.AddScaled(circulation, price, law.cycles[l])
		}
		for area, share := range shares {
			for i, weight := range c.angleWeights(area, t, circulation) {
				share[i][t] = weight
			}
		}
	}
	return shares
}

// withLaw turns an area's rows of the ties' mean multipliers into multipliers that differ between the two
// ends of a tie, and on market flows, by just the price of the loop law.
func (c *Coupling) withLaw(area int, rows, prices table.Table) table.Table {
	shares := c.lawsShare(prices)
	return rows.Map(func(i, t int) float64 {
		tie := c.Ties[c.Ends[area][i].Tie]
		if tie.Market {
			return shares[area][i][t]
		}
		from, to := tie.Sides[0], tie.Sides[1]
		return rows[i][t] + shares[area][i][t] - (shares[from.Area][from.End][t]+shares[to.Area][to.End][t])/2
	})
}

// withoutLaw takes the price of the loop law out of the areas' multipliers. It also returns the most that
// what is left of them on market flows could be worth, which is only rounding if they came from Rows.
func (c *Coupling) withoutLaw(multipliers []table.Table) (rest []table.Table, worth float64) {
	own := table.Each(c.Ties, func(tie Tie) []float64 { return multipliers[tie.Sides[0].Area][tie.Sides[0].End] })
	for area, share := range c.lawsShare(own) {
		rest = append(rest, share.Map(func(i, t int) float64 { return multipliers[area][i][t] - share[i][t] }))
		if !c.Meshes[area].OneBus {
			worth += largestMarketFlowMW * floats.Norm(rest[area][c.marketFlow(area, 0):].Flatten(), 1)
		}
	}
	return rest, worth
}

// addLaw gives a period the law's rows. Market flows have no limits, so whichever ties are held, a step can meet them.
func (c *Coupling) addLaw(p *period, t int) {
	if c.Meshed() {
		for _, weights := range c.law(t).rows {
			p.rows = append(p.rows, row{weights: weights, equal: true, binds: true})
		}
	}
}
