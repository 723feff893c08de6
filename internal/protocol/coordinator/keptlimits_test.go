package coordinator

import (
	"math"
	"slices"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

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
	grid := withKeptLimits(lifted, 1, base)
	prices := shadowPrices(grid, 1, nil, base.ShadowPricesIn(grid))
	if len(prices) != 1 || !slices.Equal(prices[0].PerMwh, []float64{80, 0}) || len(lifted.Limits) > 0 {
		t.Fatalf("the prices are %v", prices)
	}
	if changed := changedLimits(grid, lifted, 1); len(changed) > 0 {
		t.Errorf("the version counts as out of date for %v", changed)
	}
	if afresh := withKeptLimits(lifted, 0, base); len(afresh.Limits) > 0 {
		t.Errorf("a version without a past has %v", afresh.Limits)
	}
	again, second := base.Basis.Grid, publish.Base{Version: base.Version, Basis: &records.Basis{Grid: grid, ShadowPrices: prices}}
	prices = shadowPrices(withKeptLimits(again, 1, second), 1, map[string][]float64{"cut": {7}}, second.ShadowPricesIn(again))
	if len(prices) != 1 || !slices.Equal(prices[0].PerMwh, []float64{80, 7}) {
		t.Errorf("once it is back, the prices are %v", prices)
	}
}

func TestKeptPeriodsHaveTheLimitsUnderWhichTheyWerePlanned(t *testing.T) {
	limited := func(limitsMW ...float64) *pb.Grid {
		grid := &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: []*pb.Tie{{Name: "ab", FromArea: "a", ToArea: "b"}}}
		for i, mw := range limitsMW {
			grid.Limits = append(grid.Limits, &pb.Limit{Name: "xy"[i:][:1], Ties: []*pb.Limit_Weight{{Name: "ab", Series: []float64{1}}}, LimitMw: []float64{mw}})
		}
		return grid
	}
	base := publish.Base{
		Version: &pb.Version{Number: 1, Key: &pb.PlanKey{}},
		Basis:   &records.Basis{Grid: limited(100), ShadowPrices: []*pb.ShadowPrice{{Limit: "x", PerMwh: []float64{0, 0}}}},
	}
	recorded := withKeptLimits(limited(20, 30), 1, base)
	periods := publish.ReachedLimits("a", &pb.GetDetailResponse{Grid: recorded, Flows: []*pb.Flow{{Tie: "ab", Mw: []float64{60, 20}}}}).Periods
	if len(periods[0].Reached) != 0 || len(periods[1].Reached) != 1 || periods[1].Reached[0].LimitMw != 20 {
		t.Errorf("these are reached: %v", periods)
	}
	if same, other := changedLimits(recorded, limited(20, 30), 1), changedLimits(recorded, limited(100, 30), 1); len(same) != 0 || len(other) != 1 {
		t.Errorf("the same files differ in %v, and others in %v", same, other)
	}
}

func TestALoweredRampIsAChangeEvenOnATieThatIsSometimesClosed(t *testing.T) {
	ramped := func(rampMW ...float64) *pb.Grid {
		tie := &pb.Tie{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: []float64{50, 0, 50, 50}, ReverseLimitMw: make([]float64, 4), RampMw: rampMW}
		return &pb.Grid{Periods: 4, Ties: []*pb.Tie{tie}}
	}
	tripped := ramped(20, 101, 20, 20)
	same, _ := changedTies(tripped, ramped(20, 20, 20, 20), 0)
	if lowered, _ := changedTies(tripped, ramped(5, 5, 5, 5), 0); len(same) != 0 || len(lowered) != 1 {
		t.Errorf("the same ramps differ in %v, and lower ones in %v", same, lowered)
	}
}

func TestKeptPeriodsWhoseLimitsARestoreHasLostAreNotUnlimited(t *testing.T) {
	ties := []*pb.Tie{{Name: "ab", FromArea: "a", ToArea: "b"}}
	cut := &pb.Limit{Name: "cut", Ties: []*pb.Limit_Weight{{Name: "ab", Series: []float64{1}}}, LimitMw: []float64{50}}
	rebuilt := publish.Base{
		Version: &pb.Version{Number: 1, Key: &pb.PlanKey{}},
		Basis:   &records.Basis{Grid: &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: ties}, LimitsLost: true},
	}
	recorded := withKeptLimits(&pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: ties, Limits: []*pb.Limit{cut}}, 1, rebuilt)
	if keptMW := recorded.Limits[0].LimitMw[0]; !math.IsInf(keptMW, 1) {
		t.Fatalf("known issue B1013 is gone, if the limit is now stated as unknown: %v", keptMW)
	}
	t.Skip("known issue B1013: If a restore has lost a version's shared limits, later versions show the periods that they keep of it " +
		"as unlimited, and not as unknown. Their flows are right.")
}
