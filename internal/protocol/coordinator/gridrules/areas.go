package gridrules

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// AreasAfter returns the grid with the areas of a run that follows a version.
//
// Every area of that version takes part unless it has left. If the grid is from before an area joined, that
// area gets the ties that it had in the version. An area answers reads alone only because no later version
// can commit without it.
//
// A new area joins with a run from period 0. It has no past periods that an intraday run could keep, so
// intraday runs leave it out.
func AreasAfter(grid *pb.Grid, from int, base publish.Base) *pb.Grid {
	members := base.Areas()
	forgotten, early := MissingFrom(grid, base), Without(grid.Areas, members)
	if from == 0 || len(members) == 0 {
		early = nil
	}
	if len(forgotten)+len(early) == 0 {
		return grid
	}
	grid = LeaveOut(grid, early)
	grid.Areas = append(grid.Areas, forgotten...)
	for _, tie := range base.Basis.Grid.Ties {
		if EndsIn(tie, forgotten) {
			grid.Ties = slices.DeleteFunc(grid.Ties, func(other *pb.Tie) bool { return other.Name == tie.Name })
			if grid.Start != nil && base.Basis.Grid.Start != nil {
				tie = tieOver(base.Basis.Grid, tie, grid.Start.AsTime(), int(grid.Periods))
			}
			grid.Ties = append(grid.Ties, proto.CloneOf(tie))
		}
	}
	SortTies(grid)
	return grid
}

// checkBorrowedTies checks that the ties which AreasAfter takes from a version cover the periods that a run may change.
func checkBorrowedTies(grid *pb.Grid, from int, base publish.Base) error {
	forgotten, then := MissingFrom(grid, base), base.Basis.GetGrid()
	for _, tie := range then.GetTies() {
		if grid.Start == nil || then.Start == nil || !EndsIn(tie, forgotten) {
			continue
		}
		if s, _ := firstGap(then, tie, grid.Start.AsTime(), from, int(grid.Periods)); s != nil {
			return fmt.Errorf("grid.json: areas: lacks %q, and version %d has no %s of %s for the new hours: load a grid that has them",
				forgotten, base.Version.Number, s.field, tie.Name)
		}
	}
	return nil
}

// LeaveOut returns a copy of a grid without some areas and their ties, on which no limit then weighs. A limit that weighs
// nothing else waits with them. Any other still binds, since they exchange nothing meanwhile.
func LeaveOut(grid *pb.Grid, areas []string) *pb.Grid {
	grid = proto.CloneOf(grid)
	grid.Areas = Without(grid.Areas, areas)
	grid.Ties = slices.DeleteFunc(grid.Ties, func(tie *pb.Tie) bool { return EndsIn(tie, areas) })
	for _, limit := range grid.Limits {
		limit.Ties = slices.DeleteFunc(limit.Ties, func(tie *pb.Limit_Weight) bool { return TieNamed(grid, tie.Name) == nil })
		limit.NetExports = slices.DeleteFunc(limit.NetExports, func(area *pb.Limit_Weight) bool { return slices.Contains(areas, area.Name) })
	}
	grid.Limits = slices.DeleteFunc(grid.Limits, func(limit *pb.Limit) bool {
		return len(areas) > 0 && !slices.ContainsFunc(slices.Concat(limit.Ties, limit.NetExports), weighs)
	})
	return grid
}

func weighs(weight *pb.Limit_Weight) bool {
	return slices.ContainsFunc(weight.Series, func(factor float64) bool { return factor != 0 })
}

func EndsIn(tie *pb.Tie, areas []string) bool {
	return slices.Contains(areas, tie.FromArea) || slices.Contains(areas, tie.ToArea)
}

func Without(areas, others []string) []string {
	return slices.DeleteFunc(slices.Clone(areas), func(area string) bool { return slices.Contains(others, area) })
}

// MissingFrom returns the areas of a version that a grid lacks although they have not left.
func MissingFrom(grid *pb.Grid, version publish.Base) []string {
	return Without(version.Areas(), Union(grid.Areas, grid.FormerAreas))
}

// Union is sorted, and has no area twice.
func Union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
