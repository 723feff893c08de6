package frontend

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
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
	if grid, err = gridrules.Place(grid, &pb.SubmitRunRequest{}, latest); err != nil {
		changes.Incomparable = err.Error()
		return changes, nil
	}
	from := int(latest.Version.Origin.GetFromPeriod())
	changes.Ties, changes.TiesChangedOtherwise = changedTies(planned, gridrules.WithOutages(grid, 0, latest), from)
	changes.Limits = ChangedLimits(planned, grid, from)
	return changes, nil
}

// ChangedLimits returns each shared limit that differs between two grids on one horizon from a period on, as it is today.
func ChangedLimits(planned, today *pb.Grid, from int) (changed []*pb.Limit) {
	unmatched, open := gridrules.LimitsByName(planned), gridrules.Joint{From: from, Periods: int(planned.Periods)}
	maps.DeleteFunc(unmatched, func(_ string, limit *pb.Limit) bool { return gridrules.IsRemoved(limit) })
	turned := map[string]bool{}
	for _, tie := range today.Ties {
		was := gridrules.TieNamed(planned, tie.Name)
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
		if was := unmatched[limit.Name]; !proto.Equal(open.Limit(was, limit), was) {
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
// lacks is closed there. It also names those that differ in more than their limits, from a period on.
func changedTies(planned, today *pb.Grid, from int) (changed []*pb.Tie, otherwise []string) {
	none := make([]float64, planned.Periods)
	for _, was := range planned.Ties {
		limits := &pb.Tie{Name: was.Name, LimitMw: none, ReverseLimitMw: none}
		tie := gridrules.TieNamed(today, was.Name)
		switch {
		case tie.GetFromArea() == was.FromArea && tie.GetToArea() == was.ToArea:
			limits.LimitMw, limits.ReverseLimitMw = tie.LimitMw, tie.ReverseLimitMw
		case tie.GetFromArea() == was.ToArea && tie.GetToArea() == was.FromArea:
			limits.LimitMw, limits.ReverseLimitMw = tie.ReverseLimitMw, tie.LimitMw
		}
		sameLimits := slices.Equal(limits.LimitMw, was.LimitMw) && slices.Equal(limits.ReverseLimitMw, was.ReverseLimitMw)
		if tie != nil && !sameOtherwise(tie, was, from) {
			changed, otherwise = append(changed, limits), append(otherwise, was.Name)
		} else if !sameLimits {
			changed = append(changed, limits)
		}
	}
	for _, tie := range today.Ties {
		if gridrules.TieNamed(planned, tie.Name) == nil {
			changed = append(changed, &pb.Tie{Name: tie.Name, LimitMw: tie.LimitMw, ReverseLimitMw: tie.ReverseLimitMw})
		}
	}
	return changed, otherwise
}

// sameOtherwise compares what else binds a tie's flow from a period on. A run lifts the ramps into and out of an outage,
// which may since have been withdrawn: see liftRamps.
func sameOtherwise(tie, was *pb.Tie, from int) bool {
	if tie.GetReactance() != was.GetReactance() || tie.LossFactor != was.LossFactor || len(tie.RampMw) != len(was.RampMw) || tie.BaseMva != was.BaseMva {
		return false
	}
	sameAhead := func(a, b []float64) bool { return slices.Equal(a[min(from, len(a)):], b[min(from, len(b)):]) }
	if !sameAhead(tie.EmergencyLimitMw, was.EmergencyLimitMw) || !sameAhead(tie.ShiftDegrees, was.ShiftDegrees) {
		return false
	}
	for t := from; t < len(tie.RampMw); t++ {
		if tie.RampMw[t] != was.RampMw[t] && !atAnOutage(tie, t) && !atAnOutage(was, t) {
			return false
		}
	}
	return true
}

// atAnOutage reports whether a tie is closed in a period, or in the one before.
func atAnOutage(tie *pb.Tie, period int) bool {
	isOut := func(t int) bool { return t >= 0 && tie.LimitMw[t] == 0 && tie.ReverseLimitMw[t] == 0 }
	return isOut(period) || isOut(period-1)
}
