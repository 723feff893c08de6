package admm

import (
	"math"
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/mat"
)

// A convex problem's optimum is the point at which no variable can move downhill.
func TestBoxQPLeavesNoVariableADescent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 300 {
		q, x := randomBoxQP(random)
		q.solve(x)
		for i := range x {
			wanted := clamp(x[i]-q.gradient(x, i)/q.hessian.At(i, i), q.low[i], q.high[i])
			if math.Abs(wanted-x[i]) > 1e-6 {
				t.Fatalf("trial %d: variable %d is %g in [%g, %g], and should move to %g", trial, i, x[i], q.low[i], q.high[i], wanted)
			}
		}
	}
}

// randomBoxQP has weights eight orders of magnitude apart, as settling makes them, and some fixed variables.
func randomBoxQP(random *rand.Rand) (q boxQP, start []float64) {
	n := 1 + random.IntN(30)
	q.hessian = mat.NewSymDense(n, nil)
	for i := range n {
		weight := math.Pow(10, 8*random.Float64()-4)
		link := mat.NewVecDense(n, nil)
		link.SetVec(i, 1)
		q.hessian.SymRankOne(q.hessian, weight/100, link)
		link.SetVec(random.IntN(n), -1)
		q.hessian.SymRankOne(q.hessian, weight, link)

		q.linear = append(q.linear, 100*weight*random.NormFloat64())
		q.low = append(q.low, -100*float64(random.IntN(3)))
		q.high = append(q.high, 100*float64(random.IntN(3)))
		start = append(start, q.low[i])
	}
	return q, start
}
