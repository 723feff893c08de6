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
// the cuts in each pair of the ties in its Mesh. This is the Ward equivalent. border.proto gives the layout.
type Outside struct {
	Susceptances table.Table // by case, and then by pair
	Cases        []uint32    // by period
}

// nearShare is the part of a tie's reactance that lies on the area's side of the cut. At a half, a series capacitor in round
// numbers could cancel exactly what lies between two cuts, and no line could stand for that.
const nearShare = math.Sqrt2 / 2

// Joined lists the other areas that ties with a reactance join to an area, whether those ties are open or closed.
func (c *Coupling) Joined(area int) []int {
	return slices.Sorted(slices.Values(c.reached(area, func(tie Tie) bool { return tie.Reactance != 0 })[1:]))
}

// reached lists an area, and then those to which some of the ties lead from it.
func (c *Coupling) reached(area int, by func(Tie) bool) []int {
	areas := []int{area}
	for next := 0; next < len(areas); next++ {
		for _, end := range c.Ends[areas[next]] {
			for _, side := range c.Ties[end.Tie].Sides {
				if by(c.Ties[end.Tie]) && !slices.Contains(areas, side.Area) {
					areas = append(areas, side.Area)
				}
			}
		}
	}
	return areas
}

// AddOutsides gives some areas theirs. It returns the first of them beyond which the reactances cancel, or -1.
func (c *Coupling) AddOutsides(areas []int) (singular int) {
	outsides := make([]*Outside, len(areas))
	c.prepared().Each(len(areas), func(n int) { outsides[n], _ = c.Outside(areas[n]) })
	for n, area := range areas {
		if c.Meshes[area].Outside = outsides[n]; outsides[n] == nil {
			return area
		}
	}
	return -1
}

// Outside works out an area's, once every mesh has been described.
func (c *Coupling) Outside(area int) (*Outside, error) {
	outside, caseOf := &Outside{}, map[*loopLaw]int{}
	for t := range c.Periods {
		if _, known := caseOf[c.law(t)]; !known {
			admittance, err := c.admittanceBeyond(area, t)
			if err != nil {
				return nil, errors.New("is singular")
			}
			caseOf[c.law(t)] = outside.add(c.linesOf(admittance, area, t))
		}
		outside.Cases = append(outside.Cases, uint32(caseOf[c.law(t)]))
	}
	return outside, nil
}

// add returns the number of a case. One that differs from another only by rounding would betray a distant outage.
func (o *Outside) add(susceptances []float64) int {
	rounding := 1e-9 * floats.Norm(susceptances, math.Inf(1))
	alike := func(a, b float64) bool { return math.Abs(a-b) <= rounding && (a == 0) == (b == 0) }
	if known := slices.IndexFunc(o.Susceptances, func(other []float64) bool { return slices.EqualFunc(other, susceptances, alike) }); known >= 0 {
		return known
	}
	o.Susceptances = append(o.Susceptances, susceptances)
	return len(o.Susceptances) - 1
}

// admittanceBeyond turns the angles at the cuts into the area's exports. Those angles drive a flow round each loop, against
// all of its reactance that is not the area's own.
func (c *Coupling) admittanceBeyond(area, t int) (mat.Matrix, error) {
	law, mesh := c.law(t), c.Meshes[area]
	ends := table.Each(mesh.Ends, func(i int) End { return c.Ends[area][i] })
	if len(law.loops) == 0 {
		return mat.NewDense(len(ends), len(ends), nil), nil
	}
	own := table.Each(mesh.in(t).Reactance, slices.Clone)
	for i, end := range ends {
		own[i][i] += (nearShare - 0.5) * c.Ties[end.Tie].Reactance
	}
	exports := mat.NewDense(len(law.loops), len(ends), nil)
	for l, loop := range law.loops {
		for _, leg := range loop {
			if i := slices.IndexFunc(ends, func(end End) bool { return end.Tie == leg.Tie }); i >= 0 {
				exports.Set(l, i, ends[i].Sign*leg.Sign)
			}
		}
	}
	var inside, beyond, round, admittance mat.Dense
	inside.Product(exports, dense(own), exports.T())
	beyond.Sub(law.between(), &inside)
	err := round.Solve(&beyond, exports)
	if err == nil {
		admittance.Mul(exports.T(), &round)
	}
	return &admittance, err
}

// linesOf leaves exact zeros between the ties that no path joins. Rounding there would make a loss that splits the network look survivable.
func (c *Coupling) linesOf(admittance mat.Matrix, area, t int) (susceptances []float64) {
	ties := table.Each(c.Meshes[area].Ends, func(i int) Tie { return c.Ties[c.Ends[area][i].Tie] })
	neighbour := func(tie Tie) int { return tie.Sides[0].Area + tie.Sides[1].Area - area }
	isBeyond := func(tie Tie) bool { return tie.conducts(t) && tie.Sides[0].Area != area && tie.Sides[1].Area != area }
	for i, tie := range ties {
		island := c.reached(neighbour(tie), isBeyond)
		for j := i + 1; j < len(ties); j++ {
			if susceptances = append(susceptances, 0); tie.conducts(t) && ties[j].conducts(t) && slices.Contains(island, neighbour(ties[j])) {
				susceptances[len(susceptances)-1] = -admittance.At(i, j)
			}
		}
	}
	return susceptances
}
