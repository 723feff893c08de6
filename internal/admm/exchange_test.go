package admm

import (
	"math"
	"math/rand/v2"
	"testing"
)

// At the optimum no flow can move toward the end of its tie that asks the higher price. The weights
// are as far apart as settling can make them.
func TestClearingLeavesNoTieAGain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 50 {
		r := lattice(random, 9+random.IntN(50), 3)
		for _, a := range r.Areas {
			a.Penalty = a.Penalty.scaled(openingWeight(r.TypicalPrice, a.CapacityMW), func(t int) (net, split float64) {
				net = math.Pow(10, float64(t)*(5*random.Float64()-2))
				return net, net * random.Float64()
			})
		}
		r.clear()
		gain := r.sumByTie(func(a *area, i, t int) float64 { return a.Ends[i].Sign * a.Terms.Multipliers[i][t] })
		weight := r.sumByTie(func(a *area, _, t int) float64 { return a.Penalty.Net[t] + a.Penalty.Split[t] })
		for k, tie := range r.Ties {
			for p, flow := range r.FlowsMW[k] {
				if wanted := clamp(flow+gain[k][p]/weight[k][p], tie.LowMW[p], tie.HighMW[p]); math.Abs(wanted-flow) > 1e-6 {
					t.Fatalf("trial %d: tie %d carries %g MW in period %d, and should move to %g", trial, k, flow, p, wanted)
				}
			}
		}
	}
}
