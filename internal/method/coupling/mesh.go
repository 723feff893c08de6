package coupling

import (
	"errors"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"

	"tieline/internal/method/table"
)

// largestMarketFlowMW is beyond any real one. Bound needs some limit.
const largestMarketFlowMW = 1e7

// A Mesh is what the loop law needs to know of an area that has two or more ties with a reactance.
//
// Let x be the area's exports on those ties, and w its market flows. Apart from a constant, the voltage
// angles at the ties' midpoints are then Drive·w − Reactance·x. Both ends of a tie see the same angle.
// Phase shifts are a part of w, so nothing here knows of them.
type Mesh struct {
	// Ends are those ties among the area's own. Its market flows are its last len(Ends) rows.
	Ends []int
	// Equivalents has those that differ. Cases says which holds in each period, or has one for all.
	Equivalents []Equivalent
	Cases       []int
	// OneBus says that the ties meet at one bus. The market flows are then constant, whatever the dispatch.
	OneBus bool
	// Frozen says that they are constant because the area is held.
	Frozen bool
	// Outside is nil unless the area has contingencies.
	Outside *Outside
}

// An Equivalent is an area's network as its ties see it.
type Equivalent struct {
	// Reactance is the area's Thevenin matrix, plus half of each tie's reactance. Drive is the same with
	// the means of its rows and columns taken out, and Admittance is the pseudo-inverse of that.
	Reactance, Drive, Admittance table.Table
}

func (m Mesh) caseIn(t int) int    { return m.Cases[t%len(m.Cases)] }
func (m Mesh) in(t int) Equivalent { return m.Equivalents[m.caseIn(t)] }

// addMeshes gives each area that needs them its rows of market flows. They come after all real ties.
func (c *Coupling) addMeshes(areas []string) {
	c.Meshes = make([]Mesh, len(areas))
	for area, name := range areas {
		var ends []int
		for i, end := range c.Ends[area] {
			if tie := c.Ties[end.Tie]; tie.Reactance != 0 && slices.ContainsFunc(slices.Concat(tie.LowMW, tie.HighMW), nonzero) {
				ends = append(ends, i)
			}
		}
		if len(ends) < 2 { // No loop passes through the area.
			continue
		}
		for _, i := range ends {
			side, each := Side{area, len(c.Ends[area])}, func(mw float64) []float64 { return slices.Repeat([]float64{mw}, c.Periods) }
			c.Ends[area] = append(c.Ends[area], End{Tie: len(c.Ties), Sign: 1})
			c.Ties = append(c.Ties, Tie{
				Name: c.Ties[c.Ends[area][i].Tie].Name + "\n" + name, Sides: [2]Side{side, side}, Market: true,
				LowMW: each(-largestMarketFlowMW), HighMW: each(largestMarketFlowMW), RampMW: each(math.Inf(1)),
			})
		}
		c.Meshes[area].Ends = ends
		_ = c.Describe(area, nil) // Until the area has answered. One bus is never singular.
	}
}

func nonzero(x float64) bool { return x != 0 }

// Meshed reports whether the loop law binds any flows.
func (c *Coupling) Meshed() bool { return len(c.Ties) > 0 && c.Ties[len(c.Ties)-1].Market }

// RealTies leaves out the market flows.
func (c *Coupling) RealTies() []Tie {
	if first := slices.IndexFunc(c.Ties, func(tie Tie) bool { return tie.Market }); first >= 0 {
		return c.Ties[:first]
	}
	return c.Ties
}

// Describe takes in an area's Thevenin matrix, or one for each period, flattened. None stands for a single bus.
func (c *Coupling) Describe(area int, thevenin []float64) error {
	mesh := Mesh{Ends: c.Meshes[area].Ends, OneBus: len(thevenin) == 0}
	size := len(mesh.Ends) * len(mesh.Ends)
	if mesh.OneBus {
		thevenin = make([]float64, size)
	}
	var distinct [][]float64
	for matrix := range slices.Chunk(thevenin, size) {
		if known := slices.IndexFunc(distinct, func(other []float64) bool { return slices.Equal(other, matrix) }); known >= 0 {
			mesh.Cases = append(mesh.Cases, known)
			continue
		}
		mesh.Cases, distinct = append(mesh.Cases, len(distinct)), append(distinct, matrix)
		equivalent, err := c.equivalent(area, matrix)
		if err != nil && !mesh.OneBus {
			return errors.New("is singular")
		}
		mesh.Equivalents = append(mesh.Equivalents, equivalent)
	}
	c.Meshes[area], c.loops = mesh, nil
	return nil
}

func (c *Coupling) equivalent(area int, thevenin []float64) (Equivalent, error) {
	mesh := c.Meshes[area]
	n := len(mesh.Ends)
	withTies := func(size func(float64) float64) table.Table {
		x := table.Of(n, n, func(i, j int) float64 { return (thevenin[i*n+j] + thevenin[j*n+i]) / 2 })
		for i, end := range mesh.Ends {
			x[i][i] += size(c.Ties[c.Ends[area][end].Tie].Reactance) / 2
		}
		return x
	}
	// Drive only turns angles into MW, so it does without the signs that could make it singular.
	reactance, drive := withTies(func(x float64) float64 { return x }), centred(withTies(math.Abs))
	var inverse mat.Dense
	shift := drive.Largest()
	err := inverse.Inverse(dense(drive.Map(func(i, j int) float64 { return drive[i][j] + shift })))
	return Equivalent{reactance, drive, centred(table.Of(n, n, inverse.At))}, err
}

// centred takes the means of the rows and the columns out of a symmetric matrix.
func centred(x table.Table) table.Table {
	n := float64(len(x))
	means := table.Row(len(x), func(i int) float64 { return x.Net(i) / n })
	mean := floats.Sum(means) / n
	return x.Map(func(i, j int) float64 { return x[i][j] - means[i] - means[j] + mean })
}

func dense(x table.Table) *mat.Dense { return mat.NewDense(len(x), len(x[0]), x.Flatten()) }

// marketFlow returns the row of an area's i-th market flow, among the area's own rows.
func (c *Coupling) marketFlow(area, i int) int {
	return len(c.Ends[area]) - len(c.Meshes[area].Ends) + i
}
