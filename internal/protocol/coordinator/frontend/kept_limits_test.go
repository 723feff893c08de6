package frontend

import (
	"math"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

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
	recorded := gridrules.WithKeptLimits(limited(20, 30), 1, base)
	periods := publish.ReachedLimits("a", &pb.GetDetailResponse{Grid: recorded, Flows: []*pb.Flow{{Tie: "ab", Mw: []float64{60, 20}}}}).Periods
	if len(periods[0].Reached) != 0 || len(periods[1].Reached) != 1 || periods[1].Reached[0].LimitMw != 20 {
		t.Errorf("these are reached: %v", periods)
	}
	if same, other := ChangedLimits(recorded, limited(20, 30), 1), ChangedLimits(recorded, limited(100, 30), 1); len(same) != 0 || len(other) != 1 {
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
	recorded := gridrules.WithKeptLimits(&pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: ties, Limits: []*pb.Limit{cut}}, 1, rebuilt)
	if keptMW := recorded.Limits[0].LimitMw[0]; !math.IsInf(keptMW, 1) {
		t.Fatalf("known issue B1013 is gone, if the limit is now stated as unknown: %v", keptMW)
	}
	t.Skip("known issue B1013: If a restore has lost a version's shared limits, later versions show the periods that they keep of it " +
		"as unlimited, and not as unknown. Their flows are right.")
}
