// Package boxqp minimises a sparse, convex quadratic within a box. That is the dual of a projection onto half-spaces that may give way.
package boxqp

import (
	"math"

	"gonum.org/v1/gonum/floats"

	"tieline/internal/method/table"
)

// A Matrix is symmetric and positive semidefinite. It lists all the entries of each row that are not zero.
type Matrix [][]Entry

// An Entry is one in a row of a Matrix.
type Entry struct {
	Column int
	Value  float64
}

// Minimise finds the y between 0 and most with the least ½yᵀMy − v·y, to the given accuracy of the gradient. It uses the
// interior-point method of Mehrotra (1992), since M is singular where half-spaces contradict each other.
func Minimise(m Matrix, v, most []float64, accuracy float64) []float64 {
	const mostSteps, start, ridge = 80, 10.0, 1e-11
	n, pairs := len(v), float64(2*len(v))
	// The slack s is complementary to y, and the excess e to the room r = most − y.
	y := table.Row(n, func(i int) float64 { return min(most[i]/2, start) })
	r := floats.SubTo(make([]float64, n), most, y)
	s := table.Row(n, func(i int) float64 { return max(-v[i], 0) + start })
	e := table.Row(n, func(i int) float64 { return start * y[i] / r[i] })
	factor, descent := newCholesky(m), make([]float64, n)
	dy, ds, de, sy, er := make([]float64, n), make([]float64, n), make([]float64, n), make([]float64, n), make([]float64, n)
	// newton aims at the products sy and er, and returns how far it can go.
	newton := func() (length float64) {
		for i := range n {
			dy[i] = descent[i] + sy[i]/y[i] - er[i]/r[i]
		}
		factor.solve(dy)
		steepest := 0.0
		for i := range n {
			ds[i], de[i] = (sy[i]-s[i]*dy[i])/y[i]-s[i], (er[i]+e[i]*dy[i])/r[i]-e[i]
			steepest = max(steepest, -dy[i]/y[i], dy[i]/r[i], -ds[i]/s[i], -de[i]/e[i])
		}
		return min(0.995/steepest, 1)
	}
	for range mostSteps {
		gap, off := (floats.Dot(s, y)+floats.Dot(e, r))/pairs, 0.0
		for i, row := range m {
			descent[i] = v[i]
			for _, entry := range row {
				descent[i] -= entry.Value * y[entry.Column]
			}
			off, sy[i], er[i] = max(off, math.Abs(descent[i]+s[i]-e[i])), 0, 0
		}
		if gap < accuracy*accuracy && off < accuracy {
			break
		}
		factor.factor(func(i int) float64 { return s[i]/y[i] + e[i]/r[i] + ridge })
		length, left := newton(), 0.0
		for i := range n {
			left += ((s[i]+length*ds[i])*(y[i]+length*dy[i]) + (e[i]+length*de[i])*(r[i]-length*dy[i])) / pairs
		}
		aim := max(left*left/gap, accuracy*accuracy/2)
		for i := range n {
			sy[i], er[i] = aim-length*ds[i]*dy[i], aim+length*de[i]*dy[i]
		}
		if length = newton(); !(length > 0) {
			break
		}
		floats.AddScaled(y, length, dy)
		floats.AddScaled(r, -length, dy)
		floats.AddScaled(s, length, ds)
		floats.AddScaled(e, length, de)
	}
	return y
}
