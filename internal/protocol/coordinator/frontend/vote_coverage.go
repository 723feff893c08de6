package frontend

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// LatestVotes describes the standing votes for a status. One that would not cover the next run on the latest horizon
// has the reason as its trouble.
func (d Frontend) LatestVotes(ctx context.Context) (ledger.LatestVotes, error) {
	listed, err := d.Ledger.LatestVotes(ctx)
	if err != nil || len(listed.Votes) == 0 {
		return listed, err
	}
	grid, err := d.gridToPlace(ctx)
	if err != nil || grid == nil {
		return listed, err
	}
	latest, err := d.Ledger.LatestBase(ctx)
	if err != nil || latest.Version.GetNumber() != listed.Version {
		return listed, err
	}
	now, clockErr := d.Clock(ctx)
	if grid, err = gridrules.Place(grid, &pb.SubmitRunRequest{WhatIf: true}, latest); err != nil || clockErr != nil {
		return listed, nil // No run could start, which a status says by itself.
	}
	from := min(gridrules.ClosedAt(publish.HorizonOf(grid, grid.Start), latest, now.Earliest), int(grid.Periods)-1)
	grids := map[int]*pb.Grid{}
	for _, vote := range listed.Votes {
		first := max(from, int(vote.FromPeriod))
		if grids[first] == nil {
			if grids[first], err = gridrules.GridAfter(grid, first, latest); err != nil { // The run can keep no past.
				grids[first] = grid
			}
		}
		confirmed := latest.ConfirmedBy(vote.Area)
		confirmed.Vote = vote
		run := frozen.Run{Horizon: latest.Version.Key, FromPeriod: first, Ties: publish.TiesOf(vote.Area, grids[first]), Absent: true}
		if gap := frozen.Covers(confirmed, run); !slices.Contains(grid.Areas, vote.Area) {
			vote.Trouble = "it is no longer in the grid"
		} else if gap != nil {
			vote.Trouble = gap.Reason
		}
	}
	return listed, nil
}
