package coordinator

import (
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
)

// outgrown reports whether the latest version has an area that a grid lacks, and that has not left.
func (l *Leader) outgrown(grid *pb.Grid) bool { return len(gridrules.MissingFrom(grid, l.latest)) > 0 }

// GridKey is written whenever the grid in force changes.
const GridKey = frontend.GridKey

// Needed returns the areas that a run from period 0 would wait for, given the grid in force, which may be nil.
func (l *Leader) Needed(grid *pb.Grid) []string {
	return gridrules.Union(grid.GetAreas(), gridrules.Without(l.latest.Areas(), grid.GetFormerAreas()))
}
