// Package gridpatch applies a scenario's public patch to a grid.
package gridpatch

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tieline/internal/gen/tieline/v1"
)

// Apply returns a copy of a grid with a scenario's public patch applied and its ties sorted. The
// result is what the JSON Merge Patch (RFC 7386) behind the message gives on the grid.json behind
// the grid. It does not check the numbers.
func Apply(grid *pb.Grid, patch *pb.GridPatch) (*pb.Grid, error) {
	grid, ties := proto.CloneOf(grid), map[string]*pb.Tie{}
	for _, tie := range grid.Ties {
		if !slices.Contains(grid.StatedReverseLimits, tie.Name) && slices.Equal(tie.LimitMw, tie.ReverseLimitMw) {
			tie.ReverseLimitMw = nil // As in grid.json, so that it follows a patched limit.
		}
		ties[tie.Name] = tie
	}
	patch = proto.CloneOf(patch)
	if patch.GetRemoveLimits() {
		grid.Limits = nil
	}
	grid.Limits = patchLimits(grid.Limits, patch.GetLimits())
	for _, change := range patch.GetTies() {
		if err := patchTie(ties, change); err != nil {
			return nil, fmt.Errorf("ties.%s: %w", change.Tie.GetName(), err)
		}
	}
	grid.Ties, grid.StatedReverseLimits = nil, nil
	grid.ListedSeries = slices.DeleteFunc(grid.ListedSeries, func(series *pb.TieSeries) bool { return Sets(patch, series) })
	grid.ListedSeries = append(grid.ListedSeries, patch.GetListedSeries()...)
	for _, name := range slices.Sorted(maps.Keys(ties)) {
		grid.Ties = append(grid.Ties, withDefaults(ties[name]))
	}
	return grid, nil
}

// Sets reports whether a patch replaces or removes a series.
func Sets(patch *pb.GridPatch, series *pb.TieSeries) bool {
	if series.Limit != "" {
		return slices.ContainsFunc(patch.GetLimits(), func(change *pb.LimitPatch) bool { return setsLimit(change, series) })
	}
	return slices.ContainsFunc(patch.GetTies(), func(change *pb.TiePatch) bool {
		return change.Tie.GetName() == series.Tie && (change.Remove || slices.Contains(change.Fields, series.Field))
	})
}

func patchTie(ties map[string]*pb.Tie, change *pb.TiePatch) error {
	name := change.Tie.GetName()
	if change.Remove {
		delete(ties, name)
		return nil
	}
	if ties[name] == nil {
		if change.Tie.GetFromArea() == "" {
			return errors.New("is not a tie of the grid")
		}
		ties[name] = &pb.Tie{Name: name}
	}
	tie, values := ties[name].ProtoReflect(), change.Tie.ProtoReflect()
	for _, fieldName := range change.Fields {
		switch field := tie.Descriptor().Fields().ByName(protoreflect.Name(fieldName)); {
		case field == nil || fieldName == "name":
			return fmt.Errorf("%.100q is not a field that a patch can set", fieldName)
		case values.Has(field):
			tie.Set(field, values.Get(field))
		default:
			tie.Clear(field)
		}
	}
	return nil
}

// withDefaults fills in the fields that grid.json may leave out.
func withDefaults(tie *pb.Tie) *pb.Tie {
	if len(tie.ReverseLimitMw) == 0 {
		tie.ReverseLimitMw = slices.Clone(tie.LimitMw)
	}
	if tie.Kind == pb.Tie_KIND_UNSPECIFIED {
		tie.Kind = pb.Tie_KIND_AC
	}
	return tie
}
