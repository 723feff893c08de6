package coupling

import (
	"math"
	"slices"

	"tieline/internal/method/table"
)

// A Cut is a limit that an area has shown in one period: Normal·exports ≤ MostMW, with a normal of length 1.
type Cut struct {
	Area   int
	Normal []float64
	MostMW float64
}

// ClearWithin clears one period without its ramps. A cut may be broken, at the given weight on the square of
// the excess, since cuts may contradict each other.
func (c *Coupling) ClearWithin(curves []Curve, cuts []Cut, weight float64, startMW table.Table, t int) []float64 {
	const slackWeight = 1e-6
	p, z := c.newPeriodProblem(), column(startMW, t)
	c.fill(p, curves, t)
	// Each cut becomes an equation in two more variables, its slack and its excess. They are no area's export.
	size := len(z) + 2*len(cuts)
	p.law = mapped(p.law, func(row []float64) []float64 { return slices.Concat(row, make([]float64, 2*len(cuts))) })
	for _, cut := range cuts {
		row, mw := make([]float64, size), 0.0
		for i, end := range c.Ends[cut.Area] {
			row[end.Tie] = end.Sign * cut.Normal[i]
			mw += row[end.Tie] * z[end.Tie]
		}
		row[len(z)], row[len(z)+1], mw = -1, -1, min(mw, cut.MostMW)
		p.law, p.areas, z = append(p.law, row), append(p.areas, [2]int{}, [2]int{}), append(z, mw, 0)
		p.linear, p.split = append(p.linear, -slackWeight*mw, 0), append(p.split, slackWeight, weight)
		p.low, p.high = append(p.low, math.Inf(-1), math.Inf(-1)), append(p.high, cut.MostMW, math.Inf(1))
	}
	p.solve(z)
	return z[:len(c.Ties)]
}
