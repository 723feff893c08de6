package method

import (
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// The hub's three ties have no limit. Its one limited line carries nothing if it imports 2 MW on the
// second tie and exports 1 MW on each of the others, so the second's price must be the mean of theirs.
func TestNoTransitThatANetworkLeavesUnlimitedEarnsAnythingInABound(t *testing.T) {
	grid, limitsMW := &pb.Grid{Periods: 1, Areas: []string{"hub", "a", "b", "c"}}, []float64{1e9}
	for _, name := range grid.Areas[1:] {
		grid.Ties = append(grid.Ties, &pb.Tie{Name: name, FromArea: "hub", ToArea: name, LimitMw: limitsMW, ReverseLimitMw: limitsMW})
	}
	m := newMarket(coupling.New(grid, 0))
	m.settings, m.TypicalPrice = testSettings(), 30
	for i, multipliers := range [][]float64{{-20, -30, -40}, {-20.2}, {-30.4}, {-39.8}} {
		m.record(m.Areas[i], &pb.Answer{ExportsMw: make([]float64, len(multipliers)), Multipliers: multipliers})
		m.Areas[i].Terms = m.Areas[i].Latest
	}
	prices := m.provingPrices(0.01, hasTangent)
	if earned := 1e9 * prices.Dot(table.Table{{1}, {-2}, {1}}); math.Abs(earned) > 0.01 || math.Abs(prices[0][0]+20) > 0.3 {
		t.Errorf("at the prices %v the hub would earn %g", prices, earned)
	}
}
