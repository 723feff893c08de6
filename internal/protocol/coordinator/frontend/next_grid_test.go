package frontend

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestTheNextGridHasANewAreaUnlessTheRunWouldKeepAPast(t *testing.T) {
	every := func(mw float64) []float64 { return slices.Repeat([]float64{mw}, 6) }
	ab := &pb.Tie{Name: "ab", FromArea: "a", ToArea: "b", LimitMw: every(500), ReverseLimitMw: every(500), RampMw: every(100)}
	old := &pb.Grid{Periods: 6, PeriodMinutes: 60, Start: timestamppb.New(midnight), Areas: []string{"a", "b"}, Ties: []*pb.Tie{ab}}
	grid, tie := proto.CloneOf(old), proto.CloneOf(old.Ties[0])
	tie.Name, tie.ToArea = "ac", "c"
	grid.Areas, grid.Ties = append(grid.Areas, "c"), append(grid.Ties, tie)
	latest := publish.Base{Version: &pb.Version{Number: 1, Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}}, Basis: &records.Basis{Grid: old}}
	for now, joins := range map[float64]bool{-1: true, 2: false, 5.5: true, 9: true} {
		next := nextGrid(grid, latest, midnight.Add(time.Duration(now*float64(time.Hour))))
		if slices.Contains(next.Areas, "c") != joins || (len(next.Ties) == 2) != joins {
			t.Errorf("at hour %g the areas are %v, with %d ties", now, next.Areas, len(next.Ties))
		}
	}
}
