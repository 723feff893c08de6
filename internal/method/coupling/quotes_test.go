package coupling

import (
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// The hub's two prices have always moved together. Its neighbours' lie 4 apart.
func TestFittedPricesDifferOnlyAsAnAreasQuotesHave(t *testing.T) {
	limitMW := []float64{100}
	c := New(&pb.Grid{Periods: 1, Areas: []string{"east", "hub", "west"}, Ties: []*pb.Tie{
		{Name: "in", FromArea: "east", ToArea: "hub", LimitMw: limitMW, ReverseLimitMw: limitMW},
		{Name: "out", FromArea: "hub", ToArea: "west", LimitMw: limitMW, ReverseLimitMw: limitMW},
	}}, 0)
	quotes := [][]table.Table{{{{-29}}, {{-27}}}, {{{-31}, {-31}}, {{-29}, {-29}}}, {{{-33}}, {{-31}}}}
	for name, want := range map[string]struct{ outMW, in, out float64 }{
		"free ties get one price":                    {0, -30, -30},
		"a full tie keeps its rent":                  {100, -29, -30.5},
		"one that is full the wrong way has no rent": {-100, -30, -30},
	} {
		got := c.FitToQuotes(table.Table{{-29}, {-31}}, table.Table{{0}, {want.outMW}}, func(area int) []table.Table { return quotes[area] }, 1e-3)
		if math.Hypot(got[0][0]-want.in, got[1][0]-want.out) > 0.01 {
			t.Errorf("%s: the prices are %v", name, got)
		}
	}
}
