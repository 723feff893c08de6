package coordinator

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestTheNextGridHasANewAreaUnlessTheRunWouldKeepAPast(t *testing.T) {
	old := rampedGrid(hour(0))
	old.Areas, old.Ties[0].Name, old.Ties[0].FromArea, old.Ties[0].ToArea = []string{"a", "b"}, "ab", "a", "b"
	grid, tie := proto.CloneOf(old), proto.CloneOf(old.Ties[0])
	tie.Name, tie.ToArea = "ac", "c"
	grid.Areas, grid.Ties = append(grid.Areas, "c"), append(grid.Ties, tie)
	latest := publish.Base{Version: &pb.Version{Number: 1, Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}}, Basis: &records.Basis{Grid: old}}
	for now, joins := range map[float64]bool{-1: true, 2: false, 5.5: true, 9: true} {
		next := nextGrid(grid, latest, hour(now).AsTime())
		if slices.Contains(next.Areas, "c") != joins || (len(next.Ties) == 2) != joins {
			t.Errorf("at hour %g the areas are %v, with %d ties", now, next.Areas, len(next.Ties))
		}
	}
}
