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
	m := hubMarket(3, 1e9)
	m.quote([]float64{-20, -30, -40}, []float64{-20.2}, []float64{-30.4}, []float64{-39.8})
	prices := m.provingPrices(0.01, hasTangent)
	if earned := 1e9 * prices.Dot(table.Table{{1}, {-2}, {1}}); math.Abs(earned) > 0.01 || math.Abs(prices[0][0]+20) > 0.3 {
		t.Errorf("at the prices %v the hub would earn %g", prices, earned)
	}
}

// A study in kW has limits that look like none, and yet are reached.
func TestAFullTieKeepsItsRentHoweverHighItsLimit(t *testing.T) {
	m := hubMarket(2, 1e6)
	m.FlowsMW[0][0] = 1e6
	m.quote([]float64{-20, -20}, []float64{-80}, []float64{-20})
	if prices := m.provingPrices(0.01, hasTangent); prices[0][0] != -50 || prices[1][0] != -20 {
		t.Errorf("the prices are %v", prices)
	}
}

// hubMarket has one period, and a tie from the first area to each of so many others.
func hubMarket(ties int, limitMW float64) *market {
	grid, limitsMW := &pb.Grid{Periods: 1, Areas: []string{"hub", "a", "b", "c"}[:1+ties]}, []float64{limitMW}
	for _, name := range grid.Areas[1:] {
		grid.Ties = append(grid.Ties, &pb.Tie{Name: name, FromArea: "hub", ToArea: name, LimitMw: limitsMW, ReverseLimitMw: limitsMW})
	}
	m := newMarket(coupling.New(grid, 0))
	m.settings, m.TypicalPrice = DefaultSettings(), 30
	return m
}

// quote has each area answer with these multipliers, and makes them its terms.
func (m *market) quote(byArea ...[]float64) {
	for i, multipliers := range byArea {
		m.record(m.Areas[i], &pb.Answer{ExportsMw: make([]float64, len(multipliers)), Multipliers: multipliers})
		m.Areas[i].Terms = m.Areas[i].Latest
	}
}
