package coupling

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// Steers reports whether a dispatch can change the market flows.
func (m Mesh) Steers() bool { return len(m.Ends) > 0 && !m.OneBus && !m.Frozen }

// From returns the mesh for a run that opens so many periods later.
func (m Mesh) From(later int) Mesh {
	if len(m.Cases) > 1 {
		m.Cases = m.Cases[later:]
	}
	if m.Outside != nil {
		m.Outside = &Outside{m.Outside.Susceptances, m.Outside.Cases[later:]}
	}
	return m
}

// Freeze describes a held area as an earlier run did. Its outside is left to be worked out again.
func (c *Coupling) Freeze(area int, was Mesh) {
	was.Ends, was.Outside, was.Frozen = c.Meshes[area].Ends, nil, true
	c.Meshes[area], c.loops = was, nil
}

// FirstDifference returns the first period in which two outsides of one area differ by more than rounding, or -1.
func (o *Outside) FirstDifference(other *Outside) int {
	for t := range o.Cases {
		one := o.Susceptances[o.Cases[t]]
		rounding := 1e-6 * floats.Norm(one, math.Inf(1))
		if !slices.EqualFunc(one, other.Susceptances[other.Cases[t]], func(a, b float64) bool { return math.Abs(a-b) <= rounding }) {
			return t
		}
	}
	return -1
}

// acrossTie returns the two ends of an area's i-th tie with a market flow, its own first.
func (c *Coupling) acrossTie(area, i int) (near, far Side, tie Tie) {
	end := c.Ends[area][c.Meshes[area].Ends[i]]
	tie = c.Ties[end.Tie]
	return tie.Sides[int(1-end.Sign)/2], tie.Sides[int(1+end.Sign)/2], tie
}

// AngleGaps returns, for each of those ties, by how much the area's angle at its midpoint exceeds the neighbour's. Under the loop law
// that is the same for all its ties to one neighbour.
func (c *Coupling) AngleGaps(area int, flowsMW table.Table) table.Table {
	angle := func(side Side, t int) (sum float64) {
		mesh, ends := c.Meshes[side.Area], c.Ends[side.Area]
		i := slices.Index(mesh.Ends, side.End)
		for j, end := range mesh.Ends {
			sum += mesh.in(t).Drive[i][j]*flowsMW[ends[c.marketFlow(side.Area, j)].Tie][t] - mesh.in(t).Reactance[i][j]*ends[end].Sign*flowsMW[ends[end].Tie][t]
		}
		return sum
	}
	return table.Of(len(c.Meshes[area].Ends), c.Periods, func(i, t int) float64 {
		near, far, _ := c.acrossTie(area, i)
		return angle(near, t) - angle(far, t)
	})
}

// Evening returns the change in a frozen area's market flows that would even out such gaps, wherever no dispatch can. That is
// among its ties to one bus of a neighbour, or to another frozen area, which then does half.
func (c *Coupling) Evening(area int, gaps table.Table) table.Table {
	mesh := c.Meshes[area]
	angles := gaps.Map(func(i, t int) float64 {
		_, far, tie := c.acrossTie(area, i)
		beyond, sum, count := c.Meshes[far.Area], 0.0, 1.0
		for j := range gaps {
			if _, other, parallel := c.acrossTie(area, j); j != i && other.Area == far.Area && tie.conducts(t) && parallel.conducts(t) {
				x, k, l := beyond.in(t).Reactance, slices.Index(beyond.Ends, far.End), slices.Index(beyond.Ends, other.End)
				if between := x[k][k] + x[l][l] - 2*x[k][l] - (tie.Reactance+parallel.Reactance)/2; beyond.Frozen || math.Abs(between) <= 1e-6*math.Abs(tie.Reactance) {
					sum, count = sum+gaps[j][t]-gaps[i][t], count+1
				}
			}
		}
		if beyond.Frozen {
			count *= 2
		}
		return sum / count
	})
	return gaps.Map(func(i, t int) float64 { return floats.Dot(mesh.in(t).Admittance[i], angles.Column(t)) })
}
