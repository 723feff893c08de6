package coupling

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

func TestFlowsMoveTheLeastThatTakesThemInsideTheCuts(t *testing.T) {
	const price = 1000
	atMost := func(period int, sign, mw, price float64) Cut {
		return Cut{Terms: []Term{{0, period, sign}}, MostMW: sign * mw, Price: price}
	}
	for name, each := range map[string]struct {
		rampMW float64
		cuts   []Cut
		wantMW []float64
	}{
		"a cut over two periods moves both":    {200, []Cut{{Terms: []Term{{0, 0, -1}, {0, 1, 1}}, MostMW: -10, Price: price}}, []float64{55, 45, 50}},
		"the tie's ramp takes others along":    {4, []Cut{atMost(1, 1, 40, price)}, []float64{44, 40, 44}},
		"the tie's limit is never passed":      {200, []Cut{atMost(2, -1, 130, price)}, []float64{50, 50, 100}},
		"the cheaper of two that clash yields": {200, []Cut{atMost(0, 1, 40, price), atMost(0, -1, 44, 2*price)}, []float64{44, 50, 50}},
		"a cheap one is worth only its price":  {200, []Cut{atMost(0, 1, 10, 3)}, []float64{47, 50, 50}},
	} {
		limitsMW := []float64{100, 100, 100}
		c := New(&pb.Grid{Periods: 3, Areas: []string{"a", "b"}, Ties: []*pb.Tie{
			{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: limitsMW, ReverseLimitMw: limitsMW, RampMw: slices.Repeat([]float64{each.rampMW}, 3)},
		}}, 0)
		if flowsMW, _ := c.Inside(table.Table{{50, 50, 50}}, each.cuts); !(flowsMW.Minus(table.Table{each.wantMW}).Largest() < 0.05) {
			t.Errorf("%s: the flows are %.3f MW, want %g", name, flowsMW[0], each.wantMW)
		}
	}
}
