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
	changes.Limits = changedLimits(planned, grid, int(latest.Version.Origin.GetFromPeriod()))
	return changes, nil
}

// changedLimits returns each shared limit that differs between two grids on one horizon from a period on, as it is today.
func changedLimits(planned, today *pb.Grid, from int) (changed []*pb.Limit) {
	unmatched, open := limitsByName(planned), joint{0, from, int(planned.Periods)}
	maps.DeleteFunc(unmatched, func(_ string, limit *pb.Limit) bool { return isRemoved(limit) })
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
		if was := unmatched[limit.Name]; !proto.Equal(open.limit(was, limit), was) {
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

// sameOtherwise compares what else binds a tie's flow. A run sets the ramps into and out of an outage: see liftRamps.
func sameOtherwise(tie, was *pb.Tie) bool {
	if tie.GetReactance() != was.GetReactance() || tie.LossFactor != was.LossFactor || len(tie.RampMw) != len(was.RampMw) {
		return false
	}
	isOut := func(t int) bool { return t >= 0 && tie.LimitMw[t] == 0 && tie.ReverseLimitMw[t] == 0 }
	for t, mw := range tie.RampMw {
		if mw != was.RampMw[t] && !isOut(t) && !isOut(t-1) {
			return false
		}
	}
	return true
}

func tieNamed(grid *pb.Grid, name string) *pb.Tie {
	if i := slices.IndexFunc(grid.Ties, func(tie *pb.Tie) bool { return tie.Name == name }); i >= 0 {
		return grid.Ties[i]
	}
	return nil
}
