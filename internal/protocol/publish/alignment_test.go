package publish

import (
	"fmt"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
)

// gridWith has a tie "t" with the given ends, a tie from c to d, and a limit on some of them.
func gridWith(from, to string, limited ...string) *pb.Grid {
	limit := &pb.Limit{Name: "cut"}
	for _, tie := range limited {
		limit.Ties = append(limit.Ties, &pb.Limit_Weight{Name: tie, Series: []float64{1}})
	}
	return &pb.Grid{
		Periods: 1, Limits: []*pb.Limit{limit},
		Ties: []*pb.Tie{{Name: "cd", FromArea: "c", ToArea: "d"}, {Name: "t", FromArea: from, ToArea: to}},
	}
}

func versionOn(grid *pb.Grid) Base {
	return Base{
		Version: &pb.Version{Flows: []*pb.Flow{{Tie: "t", Mw: []float64{10}}}},
		Basis: &records.Basis{
			Grid: grid, PhysicalFlows: []*pb.Flow{{Tie: "t", Mw: []float64{11}}},
			Prices:       []*pb.Price{{Tie: "t", FromPerMwh: []float64{20}, ToPerMwh: []float64{90}, SpreadPerMwh: []float64{70}}},
			ShadowPrices: []*pb.ShadowPrice{{Limit: "cut", PerMwh: []float64{70}}},
		},
	}
}

func TestATiesPastFollowsItsEndsAndNotItsName(t *testing.T) {
	base := versionOn(gridWith("a", "b"))
	for ends, want := range map[string]string{"ab": "[10 11 20 90 70]", "ba": "[-10 -11 90 20 -70]", "ac": "[]", "cb": "[]"} {
		grid := gridWith(ends[:1], ends[1:])
		var past []float64
		for _, flow := range append(base.FlowsIn(grid), base.PhysicalFlowsIn(grid)...) {
			past = append(past, flow.Mw...)
		}
		for _, price := range base.PricesIn(grid) {
			past = append(past, price.FromPerMwh[0], price.ToPerMwh[0], price.SpreadPerMwh[0])
		}
		if got := fmt.Sprint(past); got != want {
			t.Errorf("with the ends %s, the flows and prices are %s, want %s", ends, got, want)
		}
	}
}

func TestALimitKeepsItsShadowPricesOnlyOnItsOwnBorders(t *testing.T) {
	for name, c := range map[string]struct {
		was, now *pb.Grid
		kept     bool
	}{
		"its tie is reversed":            {gridWith("a", "b", "t"), gridWith("b", "a", "t"), true},
		"it gains a tie":                 {gridWith("a", "b", "t"), gridWith("a", "b", "t", "cd"), true},
		"its tie has a new end":          {gridWith("a", "b", "t"), gridWith("a", "c", "t"), false},
		"it moves to another tie":        {gridWith("a", "b", "t"), gridWith("a", "b", "cd"), false},
		"it shrinks to one area's share": {gridWith("a", "b", "t", "cd"), gridWith("a", "b", "t"), false},
	} {
		if _, kept := versionOn(c.was).ShadowPricesIn(c.now)["cut"]; kept != c.kept {
			t.Errorf("%s: kept is %v", name, kept)
		}
	}
}
