package coupling

import (
	"math"
	"math/rand/v2"
	"testing"

	"tieline/internal/method/table"
)

// The flows are the best if no allowed flows earn more than they do at their own prices.
func TestOneClearingHasTheAccuracyThatIsAskedOfItUnderFlatAndUnevenCurves(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	for trial := range 10 {
		c, curves := lattice(random, 4+random.IntN(6), 8, 4)
		withRamps(c)
		withLimits(c, curves, random, 2+random.IntN(6))
		for area, curve := range curves {
			shares := table.Each(curve.Net, func(float64) float64 { return math.Pow(1e-4, random.Float64()) })
			curves[area].Net = table.Row(c.Periods, func(t int) float64 { return shares[t] * curve.Net[t] })
			curves[area].Own = curve.Own.Map(func(i, t int) float64 { return shares[t] * curve.Own[i][t] })
		}
		accuracy := &Accuracy{Value: 10, Valuation: func(price float64) float64 { return max(price, 10) }}
		flowsMW, rents := c.ClearWithin(curves, table.Zeros(len(c.Ties), c.Periods), nil, accuracy)
		earned, multipliers := 0.0, make([]table.Table, len(curves))
		for area, curve := range curves {
			multipliers[area] = curve.MultipliersAt(c.Exports(area, flowsMW))
			earned += multipliers[area].Dot(c.Exports(area, flowsMW))
		}
		if most := c.Bound(multipliers, c.LimitPrices(rents)); math.Abs(most-earned) > accuracy.Value || worstExcessMW(c, flowsMW) > 1 {
			t.Errorf("trial %d: the flows earn %g, and others %g. They pass a limit by %g MW", trial, earned, most, worstExcessMW(c, flowsMW))
		}
	}
}
