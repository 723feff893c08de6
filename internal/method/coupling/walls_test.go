package coupling

import (
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

func TestWallsHoldInTheirOwnPeriodAndYieldWhereTheyContradict(t *testing.T) {
	limitsMW, ones := []float64{100, 100, 100}, []float64{1, 1, 1}
	c := New(&pb.Grid{Periods: 3, Areas: []string{"a", "b"}, Ties: []*pb.Tie{
		{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: limitsMW, ReverseLimitMw: limitsMW},
	}}, 0)
	anchorMW := table.Table{{50, 50, 50}}
	var curves []Curve
	for area := range 2 {
		curves = append(curves, Curve{ExportsMW: c.Exports(area, anchorMW), Multipliers: table.Zeros(1, 3), Net: ones, Own: table.Table{ones, ones}})
	}
	exportsAtMost := func(area int, mw float64) Wall {
		return Wall{Area: area, Normal: []float64{1}, MostMW: mw, Give: 1e-5}
	}

	walled := c.Within([][]Wall{nil, {exportsAtMost(0, 40)}, {exportsAtMost(0, 40), exportsAtMost(1, -44)}})
	flowsMW := walled.clearAfresh(curves, anchorMW)[0]

	for period, want := range []float64{50, 40, 42} {
		if math.Abs(flowsMW[period]-want) > 1e-3 {
			t.Errorf("the flow in period %d is %g MW, want %g", period, flowsMW[period], want)
		}
	}
}
