package coordinator

import (
	"fmt"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
)

func TestPricesAreForAMWhAndKeepTheirPast(t *testing.T) {
	grid := &pb.Grid{Periods: 3, PeriodMinutes: 15, Ties: []*pb.Tie{{Name: "old"}, {Name: "new"}}}
	agreed := method.TiePrices{Middle: []float64{10, 20}, Spread: []float64{0, -1}}
	base := []*pb.Price{{Tie: "old", PerMwh: []float64{7, 8, 9}, SpreadPerMwh: []float64{1, 2, 3}}}
	prices := borderPrices(grid, map[string]method.TiePrices{"old": agreed, "new": agreed}, base)
	for i, want := range []string{"[7 40 80] [1 0 -4]", "[NaN 40 80] [NaN 0 -4]"} {
		if got := fmt.Sprint(prices[i].PerMwh, prices[i].SpreadPerMwh); got != want {
			t.Errorf("%s has %s, want %s", prices[i].Tie, got, want)
		}
	}
}

func TestPhysicalFlowsKeepTheirPast(t *testing.T) {
	agreed := []*pb.Flow{{Tie: "old", Mw: []float64{5}}, {Tie: "new", Mw: []float64{6}}}
	flows := physicalFlows(&pb.Grid{Periods: 3}, agreed, []*pb.Flow{{Tie: "old", Mw: []float64{7, 8, 9}}})
	if got, want := fmt.Sprint(flows[0].Mw, flows[1].Mw), "[7 8 5] [NaN NaN 6]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
