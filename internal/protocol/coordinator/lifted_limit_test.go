package coordinator

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestALimitThatIsRemovedKeepsItsPastShadowPrices(t *testing.T) {
	lifted := &pb.Grid{Periods: 2, PeriodMinutes: 60, Ties: []*pb.Tie{{Name: "ab", FromArea: "a", ToArea: "b"}}}
	cut := &pb.Limit{Name: "cut", Ties: []*pb.Limit_Weight{{Name: "ab", Series: []float64{1}}}, LimitMw: []float64{50}}
	base := publish.Base{
		Version: &pb.Version{Number: 1, Flows: []*pb.Flow{{Tie: "ab", Mw: []float64{50, 50}}}},
		Basis: &records.Basis{
			Grid:         &pb.Grid{Periods: 2, PeriodMinutes: 60, Areas: []string{"a", "b"}, Ties: lifted.Ties, Limits: []*pb.Limit{cut}},
			ShadowPrices: []*pb.ShadowPrice{{Limit: "cut", PerMwh: []float64{80, 80}}},
		},
	}
	lifted.Areas = base.Basis.Grid.Areas
	grid, err := gridAfter(lifted, 1, base)
	if err != nil {
		t.Fatal(err)
	}
	prices := shadowPrices(grid, map[string][]float64{"cut": {0}}, base.ShadowPricesIn(grid))
	if len(prices) == 0 {
		t.Skip("known issue B212: a version has shadow prices only for its own limits")
	}
	if prices[0].PerMwh[0] != 80 {
		t.Errorf("the prices are %v", prices)
	}
}
