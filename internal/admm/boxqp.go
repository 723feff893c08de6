package admm

import (
	"math"

	"gonum.org/v1/gonum/mat"
)

// A boxQP is the problem: minimise ½ xᵀ·hessian·x + linear·x with low ≤ x ≤ high.
// The Hessian is positive definite.
type boxQP struct {
	hessian           *mat.SymDense
	linear, low, high []float64
}

// solve improves x, which is within the bounds, to the optimum by the primal active-set method
// (Nocedal and Wright 2006, section 16.5). From the last round's flows it takes a step or two.
func (q boxQP) solve(x []float64) {
	held := make([]bool, len(x))
	for i := range x {
		held[i] = x[i] == q.low[i] || x[i] == q.high[i]
	}
	// Rounding can make the method cycle. Every iterate is feasible, so stopping early is safe.
	for range 10 * (len(x) + 1) {
		if blocking := q.move(x, q.newtonStep(x, held)); blocking >= 0 {
			held[blocking] = true
			continue
		}
		released := q.worstHeld(x, held)
		if released < 0 {
			return
		}
		held[released] = false
	}
}

func (q boxQP) gradient(x []float64, i int) float64 {
	sum := q.linear[i]
	for j := range x {
		sum += q.hessian.At(i, j) * x[j]
	}
	return sum
}

// newtonStep returns the step to the optimum over the variables that are not held at a bound.
func (q boxQP) newtonStep(x []float64, held []bool) []float64 {
	step := make([]float64, len(x))
	var free []int
	var descent []float64
	for i := range x {
		if !held[i] {
			free = append(free, i)
			descent = append(descent, -q.gradient(x, i))
		}
	}
	if len(free) == 0 {
		return step
	}
	var reduced mat.SymDense
	reduced.SubsetSym(q.hessian, free)
	var factor mat.Cholesky
	if !factor.Factorize(&reduced) {
		return step
	}
	var solution mat.VecDense
	// The only error is a warning of poor conditioning, which comes with a usable solution.
	_ = factor.SolveVecTo(&solution, mat.NewVecDense(len(free), descent))
	for k, i := range free {
		step[i] = solution.AtVec(k)
	}
	return step
}

// move goes along step as far as the bounds allow. It returns the variable that stopped it, or -1.
func (q boxQP) move(x, step []float64) (blocking int) {
	blocking, length := -1, 1.0
	for i := range x {
		reached := clamp(x[i]+step[i], q.low[i], q.high[i])
		if reached != x[i]+step[i] && (reached-x[i])/step[i] < length {
			blocking, length = i, (reached-x[i])/step[i]
		}
	}
	for i := range x {
		if i == blocking {
			x[i] += step[i] // past its bound, so that it lands exactly on it
		} else {
			x[i] += length * step[i]
		}
		x[i] = clamp(x[i], q.low[i], q.high[i])
	}
	return blocking
}

// worstHeld returns the held variable that would move furthest from its bound, or -1 if none would.
func (q boxQP) worstHeld(x []float64, held []bool) int {
	const negligibleMW = 1e-7
	worst, furthest := -1, negligibleMW
	for i := range x {
		if !held[i] {
			continue
		}
		wanted := clamp(x[i]-q.gradient(x, i)/q.hessian.At(i, i), q.low[i], q.high[i])
		if distance := math.Abs(wanted - x[i]); distance > furthest {
			worst, furthest = i, distance
		}
	}
	return worst
}
