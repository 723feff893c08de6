package coupling

import (
	"errors"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/table"
)

// An Outside is all the rest of a joined network as one area sees it, which is what its contingencies need: a line between
// the midpoints of each pair of the ties in its Mesh. This is the Ward equivalent. border.proto gives the layout.
type Outside struct {
	Susceptances table.Table // by case, and then by pair
	Cases        []uint32    // by period
}

// Joined lists the other areas that ties with a reactance join to an area, whether those ties are open or closed.
func (c *Coupling) Joined(area int) []int {
	joined := []int{area}
	for next := 0; next < len(joined); next++ {
		for _, end := range c.Ends[joined[next]] {
			for _, side := range c.Ties[end.Tie].Sides {
				if c.Ties[end.Tie].Reactance != 0 && !slices.Contains(joined, side.Area) {
					joined = append(joined, side.Area)
				}
			}
		}
	}
	return slices.Sorted(slices.Values(joined[1:]))
}

// Outside works out an area's, once every mesh has been described.
func (c *Coupling) Outside(area int) (*Outside, error) {
	outside, others, caseOf := &Outside{}, c.Joined(area), map[*loopLaw]int{}
	for t := range c.Periods {
		if _, known := caseOf[c.law(t)]; !known {
			susceptances := c.reduced(area, others, t)
			if !(floats.Norm(susceptances, 1) < math.Inf(1)) {
				return nil, errors.New("is singular")
			}
			caseOf[c.law(t)] = outside.add(susceptances)
		}
		outside.Cases = append(outside.Cases, uint32(caseOf[c.law(t)]))
	}
	return outside, nil
}

// add returns the number of a case. One that differs from another only by rounding would betray a distant outage.
func (o *Outside) add(susceptances []float64) int {
	alike := func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*math.Abs(a) }
	if known := slices.IndexFunc(o.Susceptances, func(other []float64) bool { return slices.EqualFunc(other, susceptances, alike) }); known >= 0 {
		return known
	}
	o.Susceptances = append(o.Susceptances, susceptances)
	return len(o.Susceptances) - 1
}

// reduced joins the other areas at their ties' midpoints, and takes out all of those but the area's own.
func (c *Coupling) reduced(area int, others []int, t int) (pairs []float64) {
	between := table.Zeros(len(c.RealTies()), len(c.RealTies()))
	for _, other := range others {
		c.addEquivalentLines(between, other, t)
	}
	own := table.Each(c.Meshes[area].Ends, func(end int) int { return c.Ends[area][end].Tie })
	for k := range between {
		if !slices.Contains(own, k) {
			eliminate(between, k)
		}
	}
	for i, k := range own {
		for _, other := range own[i+1:] {
			pairs = append(pairs, between[k][other])
		}
	}
	return pairs
}

// addEquivalentLines adds the susceptances between an area's conducting ties to a table of tie by tie.
func (c *Coupling) addEquivalentLines(between table.Table, area, t int) {
	var rows, ties []int
	for i, end := range c.Meshes[area].Ends {
		if k := c.Ends[area][end].Tie; c.Ties[k].conducts(t) {
			rows, ties = append(rows, i), append(ties, k)
		}
	}
	n := len(rows) - 1 // The last midpoint has angle zero.
	if n < 1 {
		return
	}
	x, last := c.Meshes[area].in(t).Reactance, rows[n]
	grounded := table.Of(n, n, func(i, j int) float64 {
		return x[rows[i]][rows[j]] - x[rows[i]][last] - x[last][rows[j]] + x[last][last]
	})
	var admittance mat.Dense
	if admittance.Inverse(dense(grounded)) != nil {
		admittance.Apply(func(int, int, float64) float64 { return math.NaN() }, dense(grounded))
	}
	join := func(i, j int, susceptance float64) {
		between[ties[i]][ties[j]] += susceptance
		between[ties[j]][ties[i]] += susceptance
	}
	for i := range n {
		join(i, n, floats.Sum(admittance.RawRowView(i)))
		for j := range i {
			join(i, j, -admittance.At(i, j))
		}
	}
}

// eliminate is the star-mesh transform. It leaves exact zeros between the nodes that no path joins.
func eliminate(between table.Table, node int) {
	star := slices.Clone(between[node])
	sum := floats.Sum(star)
	for k, susceptance := range star {
		if susceptance != 0 {
			floats.AddScaled(between[k], susceptance/sum, star)
			between[k][k], between[k][node] = 0, 0
		}
	}
	clear(between[node])
}
