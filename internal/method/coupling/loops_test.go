package coupling

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// The first two ties join areas 0 and 1, and the other two lead back through area 2.
func TestRemovingLoops(t *testing.T) {
	for _, c := range []struct {
		name            string
		change          func(c *Coupling)
		flowsMW, wantMW []float64
	}{
		{"opposing flows", nil, []float64{70, -20, 0, 0}, []float64{50, 0, 0, 0}},
		{"a ring", nil, []float64{70, 0, 30, 40}, []float64{40, 0, 0, 10}},
		{"two paths are no loop", nil, []float64{70, 10, -30, -30}, []float64{70, 10, -30, -30}},
		{"a forced flow", func(c *Coupling) { c.Ties[1].HighMW = []float64{-5, -5} }, []float64{70, -20, 0, 0}, []float64{55, -5, 0, 0}},
		{"a ramp", func(c *Coupling) { c.Ties[0].InitialMW, c.Ties[0].RampMW = 70, []float64{8, 5} }, []float64{70, -20, 0, 0}, []float64{62, -12, 0, 0}},
		{"a network", nil, []float64{70, -20, 0, 0}, []float64{70, -20, 0, 0}},
		{"a reactance", func(c *Coupling) { c.Ties[1].Reactance = 0.1 }, []float64{70, -20, 0, 0}, []float64{70, -20, 0, 0}},
	} {
		grid, pairs, limitsMW := &pb.Grid{Periods: 2, Areas: []string{"a", "b", "c"}}, [][2]int{{0, 1}, {0, 1}, {1, 2}, {2, 0}}, []float64{100, 100}
		for _, ends := range pairs {
			grid.Ties = append(grid.Ties, &pb.Tie{FromArea: grid.Areas[ends[0]], ToArea: grid.Areas[ends[1]], LimitMw: limitsMW, ReverseLimitMw: limitsMW})
		}
		coupling := New(grid, 0)
		if c.change != nil {
			c.change(coupling)
		}
		flowsMW := coupling.WithoutLoops(table.Of(4, 2, func(k, _ int) float64 { return c.flowsMW[k] }), func(area, _ int) bool { return area != 1 || c.name != "a network" })
		if got := table.Each(flowsMW, func(row []float64) float64 { return row[0] }); !near(got, c.wantMW) {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
