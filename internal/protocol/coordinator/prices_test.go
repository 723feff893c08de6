package coordinator

import (
	"fmt"
	"math"
	"slices"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

func describePrice(p *pb.Price) string {
	return fmt.Sprint(p.FromPerMwh, p.ToPerMwh, p.PerMwh, p.SpreadPerMwh, p.Agreed)
}

func TestPricesAreForAMWhAndKeepTheirPast(t *testing.T) {
	grid := &pb.Grid{Periods: 3, PeriodMinutes: 15, Ties: []*pb.Tie{{Name: "kept"}, {Name: "old"}, {Name: "new"}}}
	own := method.TiePrices{From: []float64{10, 20}, To: []float64{10, math.NaN()}, Agreed: []bool{true, false}}
	base := []*pb.Price{
		{Tie: "kept", FromPerMwh: []float64{6, 0, 0}, ToPerMwh: []float64{8, 0, 0}, PerMwh: []float64{7, 0, 0}, SpreadPerMwh: []float64{2, 0, 0}, Agreed: []bool{true, false, true}},
		{Tie: "old", PerMwh: []float64{7, 8, 9}, SpreadPerMwh: []float64{1, 2, 3}}, // It was stored without end prices.
	}
	prices := borderPrices(grid, map[string]method.TiePrices{"kept": own, "old": own, "new": own}, base)
	for i, want := range []string{
		"[6 40 80] [8 40 NaN] [7 40 NaN] [2 0 NaN] [true true false]",
		"[NaN 40 80] [NaN 40 NaN] [7 40 NaN] [1 0 NaN] [false true false]",
		"[NaN 40 80] [NaN 40 NaN] [NaN 40 NaN] [NaN 0 NaN] [false true false]",
	} {
		if got := describePrice(prices[i]); got != want {
			t.Errorf("%s has %s, want %s", prices[i].Tie, got, want)
		}
	}
}

func TestOnlyAHeldAreasOwnEndKeepsItsPrices(t *testing.T) {
	grid := &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: []*pb.Tie{{Name: "out", FromArea: "held", ToArea: "b"}, {Name: "in", FromArea: "b", ToArea: "held"}}}
	unknown, stated, agreed := []float64{math.NaN()}, []float64{50}, []bool{false}
	var base []*pb.Price
	for _, tie := range grid.Ties {
		base = append(base, &pb.Price{Tie: tie.Name, FromPerMwh: []float64{1, 10}, ToPerMwh: []float64{3, 30}, PerMwh: []float64{2, 20}, SpreadPerMwh: []float64{2, 20}})
	}
	prices := borderPrices(grid, map[string]method.TiePrices{"out": {From: unknown, To: stated, Agreed: agreed}, "in": {From: stated, To: unknown, Agreed: agreed}}, base)
	keepHeldEnds(prices, base, grid, []string{"held"}, 1, false)
	for i, want := range []string{"[1 10] [3 50] [2 30] [2 40] [false false]", "[1 50] [3 30] [2 40] [2 -20] [false false]"} {
		if got := describePrice(prices[i]); got != want {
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

func TestAHeldAreaWithAReactanceKeepsOnlyItsPast(t *testing.T) {
	grid := &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: []*pb.Tie{{Name: "ac", FromArea: "held", ToArea: "b", Reactance: new(0.1)}}}
	base := []*pb.Price{{Tie: "ac", FromPerMwh: []float64{1, 10}, ToPerMwh: []float64{3, 30}, PerMwh: []float64{2, 20}, SpreadPerMwh: []float64{2, 20}}}
	stated := method.TiePrices{From: []float64{math.NaN()}, To: []float64{50}, Agreed: []bool{false}}
	prices := borderPrices(grid, map[string]method.TiePrices{"ac": stated}, base)
	keepHeldEnds(prices, base, grid, []string{"held"}, 1, false)
	if got, want := describePrice(prices[0]), "[1 NaN] [3 50] [2 NaN] [2 NaN] [false false]"; got != want {
		t.Errorf("it has %s, want %s", got, want)
	}
}

func TestALimitThatIsRemovedKeepsItsPastShadowPrices(t *testing.T) {
	lifted := &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: []*pb.Tie{{Name: "ab", FromArea: "a", ToArea: "b"}}}
	cut := &pb.Limit{Name: "cut", Ties: []*pb.Limit_Weight{{Name: "ab", Series: []float64{1}}}, LimitMw: []float64{50}}
	base := publish.Base{
		Version: &pb.Version{Number: 1, Key: &pb.PlanKey{}, Flows: []*pb.Flow{{Tie: "ab", Mw: []float64{50, 50}}}},
		Basis: &records.Basis{
			Grid:         &pb.Grid{Periods: 2, PeriodMinutes: 60, Areas: []string{"a", "b"}, Ties: lifted.Ties, Limits: []*pb.Limit{cut}},
			ShadowPrices: []*pb.ShadowPrice{{Limit: "cut", PerMwh: []float64{80, 80}}},
		},
	}
	lifted.Areas = base.Basis.Grid.Areas
	grid := gridrules.WithKeptLimits(lifted, 1, base)
	prices := shadowPrices(grid, 1, nil, base.ShadowPricesIn(grid))
	if len(prices) != 1 || !slices.Equal(prices[0].PerMwh, []float64{80, 0}) || len(lifted.Limits) > 0 {
		t.Fatalf("the prices are %v", prices)
	}
	if changed := frontend.ChangedLimits(grid, lifted, 1); len(changed) > 0 {
		t.Errorf("the version counts as out of date for %v", changed)
	}
	if afresh := gridrules.WithKeptLimits(lifted, 0, base); len(afresh.Limits) > 0 {
		t.Errorf("a version without a past has %v", afresh.Limits)
	}
	again, second := base.Basis.Grid, publish.Base{Version: base.Version, Basis: &records.Basis{Grid: grid, ShadowPrices: prices}}
	prices = shadowPrices(gridrules.WithKeptLimits(again, 1, second), 1, map[string][]float64{"cut": {7}}, second.ShadowPricesIn(again))
	if len(prices) != 1 || !slices.Equal(prices[0].PerMwh, []float64{80, 7}) {
		t.Errorf("once it is back, the prices are %v", prices)
	}
}
