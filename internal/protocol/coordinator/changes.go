package coordinator

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// Changes compares the grid that the latest version was planned on with the one that a run like its own would have now.
func (d Frontend) Changes(ctx context.Context) (*pb.GetChangesResponse, error) {
	latest, err := d.Ledger.LatestBase(ctx)
	changes := &pb.GetChangesResponse{Version: latest.Version.GetNumber()}
	planned := latest.Basis.GetGrid()
	if err != nil || planned == nil {
		return changes, err
	}
	s := scenario{name: latest.Basis.Scenario}
	grid, err := d.gridToPlace(ctx, s.queries()...)
	if err != nil || grid == nil {
		return changes, err
	}
	if patched, err := s.applyTo(grid); err != nil {
		changes.Incomparable = err.Error() // The outages and grid.json still count.
	} else {
		grid = patched
	}
	if grid, err = place(grid, &pb.SubmitRunRequest{}, latest); err != nil {
		changes.Incomparable = err.Error()
		return changes, nil
	}
	changes.Ties = changedTies(planned, withOutages(grid, 0, latest))
	changes.Limits = changedLimits(planned, grid)
	return changes, nil
}

// changedLimits returns each shared limit that differs between two grids on one horizon, as it is today.
func changedLimits(planned, today *pb.Grid) (changed []*pb.Limit) {
	unmatched := map[string]*pb.Limit{}
	for _, limit := range planned.Limits {
		unmatched[limit.Name] = limit
	}
	turned := map[string]bool{}
	for _, tie := range today.Ties {
		was := tieNamed(planned, tie.Name)
		turned[tie.Name] = tie.FromArea == was.GetToArea() && tie.ToArea == was.GetFromArea()
	}
	for _, limit := range today.Limits {
		limit = proto.CloneOf(limit)
		for _, weight := range limit.Ties {
			if turned[weight.Name] {
				for t := range weight.Series {
					weight.Series[t] *= -1
				}
			}
		}
		if !proto.Equal(limit, unmatched[limit.Name]) {
			changed = append(changed, limit)
		}
		delete(unmatched, limit.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(unmatched)) {
		changed = append(changed, &pb.Limit{Name: name})
	}
	return changed
}

// changedTies returns today's limits of each tie that differs between two grids on one horizon. A tie that a grid
// lacks is closed there.
func changedTies(planned, today *pb.Grid) (changed []*pb.Tie) {
	none := make([]float64, planned.Periods)
	for _, was := range planned.Ties {
		limits := &pb.Tie{Name: was.Name, LimitMw: none, ReverseLimitMw: none}
		tie := tieNamed(today, was.Name)
		switch {
		case tie.GetFromArea() == was.FromArea && tie.GetToArea() == was.ToArea:
			limits.LimitMw, limits.ReverseLimitMw = tie.LimitMw, tie.ReverseLimitMw
		case tie.GetFromArea() == was.ToArea && tie.GetToArea() == was.FromArea:
			limits.LimitMw, limits.ReverseLimitMw = tie.ReverseLimitMw, tie.LimitMw
		}
		sameLimits := slices.Equal(limits.LimitMw, was.LimitMw) && slices.Equal(limits.ReverseLimitMw, was.ReverseLimitMw)
		if !sameLimits || tie != nil && !sameOtherwise(tie, was) {
			changed = append(changed, limits)
		}
	}
	for _, tie := range today.Ties {
		if tieNamed(planned, tie.Name) == nil {
			changed = append(changed, &pb.Tie{Name: tie.Name, LimitMw: tie.LimitMw, ReverseLimitMw: tie.ReverseLimitMw})
		}
	}
	return changed
}

// sameOtherwise compares what else binds a tie's flow. A run sets the ramps of a tie that closes: see liftRamps.
func sameOtherwise(tie, was *pb.Tie) bool {
	return tie.GetReactance() == was.GetReactance() && tie.LossFactor == was.LossFactor &&
		(slices.Equal(tie.RampMw, was.RampMw) || slices.Contains(tie.LimitMw, 0))
}

func tieNamed(grid *pb.Grid, name string) *pb.Tie {
	if i := slices.IndexFunc(grid.Ties, func(tie *pb.Tie) bool { return tie.Name == name }); i >= 0 {
		return grid.Ties[i]
	}
	return nil
}
