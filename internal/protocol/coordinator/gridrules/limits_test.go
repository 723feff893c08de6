package gridrules

import (
	"math"
	"slices"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func gridWithALimit() *pb.Grid {
	mw := []float64{9, 9}
	return &pb.Grid{
		Periods: 2, PeriodMinutes: 60, Areas: []string{"a", "b"},
		Ties: []*pb.Tie{{Name: "t", FromArea: "a", ToArea: "b", Kind: pb.Tie_KIND_AC, LimitMw: mw, ReverseLimitMw: mw}},
		Limits: []*pb.Limit{{
			Name: "l", LimitMw: []float64{5}, Ties: []*pb.Limit_Weight{{Name: "t", Series: []float64{1, 2}}},
			NetExports: []*pb.Limit_Weight{{Name: "b", Series: []float64{0.5}}},
		}},
	}
}

func TestAFaultyLimitOrLossIsNamed(t *testing.T) {
	if err := CheckGrid(gridWithALimit()); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*pb.Grid, *pb.Limit){
		`limits: "l" is repeated`:   func(g *pb.Grid, l *pb.Limit) { g.Limits = append(g.Limits, l) },
		"limits: must be at most":   func(g *pb.Grid, _ *pb.Limit) { g.Limits = slices.Repeat(g.Limits, maxLimits+1) },
		`limits.l.ties: "x"`:        func(_ *pb.Grid, l *pb.Limit) { l.Ties[0].Name = "x" },
		`limits.l.net_exports: "t"`: func(_ *pb.Grid, l *pb.Limit) { l.NetExports[0].Name = "t" },
		"must have a weight":        func(_ *pb.Grid, l *pb.Limit) { l.Ties, l.NetExports = nil, nil },
		"limits.l.limit_mw: has 0":  func(_ *pb.Grid, l *pb.Limit) { l.LimitMw = nil },
		"limits.l.ties.t[1]":        func(_ *pb.Grid, l *pb.Limit) { l.Ties[0].Series[1] = math.NaN() },
		"ties.t.loss_factor: must":  func(g *pb.Grid, _ *pb.Limit) { g.Ties[0].LossFactor = 0.21 },
		"ties.t.loss_factor: is":    func(g *pb.Grid, _ *pb.Limit) { g.Ties[0].LossFactor, g.Ties[0].Reactance = 0.1, new(1.0) },
	} {
		grid := gridWithALimit()
		spoil(grid, grid.Limits[0])
		if err := CheckGrid(grid); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
