package method

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
)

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
