package frontend

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// UpdateGrid returns an undecided run once its stored grid is new enough to follow a version.
func (d Frontend) UpdateGrid(ctx context.Context, id string, latest publish.Base, now time.Time) (*ledger.Work, error) {
	for {
		works, err := d.Ledger.Resume(ctx, id)
		if err != nil || len(works) == 0 {
			return nil, err
		}
		work := works[0]
		if work.GridReadAfter >= latest.Version.Number {
			return work, nil
		}
		grid, revision, err := d.gridFor(ctx, work.Run.Request)
		if err == nil {
			work.Run, grid, err = d.catchUp(ctx, work, grid, latest, now)
		}
		if err == nil {
			grid, err = d.fixShape(ctx, grid, revision, latest)
		}
		if err == nil {
			_, err = d.Ledger.UpdateGrid(ctx, work, grid, revision, latest.Version.Number)
		}
		if err != nil {
			return nil, err
		}
	}
}

// catchUp returns a run as it follows a version that has overtaken it, and the grid over its horizon.
func (d Frontend) catchUp(ctx context.Context, work *ledger.Work, grid *pb.Grid, latest publish.Base, now time.Time) (*pb.Run, *pb.Grid, error) {
	takenBack, err := d.horizonTakenBack(ctx, work, latest)
	if err != nil {
		return nil, nil, err
	}
	run := caughtUp(work.Run, grid, latest, takenBack, now)
	if takenBack && proto.Equal(run.Start, work.Run.Start) {
		return nil, nil, fmt.Errorf("%w: version %d has taken it back to %s", gridrules.ErrHorizonMoved,
			latest.Version.Number, publish.StartOf(latest.Version.Key).AsTime().Format(time.RFC3339))
	}
	placed, err := overHorizonOf(run, grid, gridrules.Continued(work.BackTo, latest))
	if err != nil {
		return nil, nil, err
	}
	if err := gridrules.CheckCovered(grid, run.Start, run.Request); err != nil {
		return nil, nil, machine.InputErrorf("%w", err)
	}
	return run, placed, nil
}

// overHorizonOf returns a grid as a run would get it if it were submitted now, for the same horizon.
func overHorizonOf(run *pb.Run, grid *pb.Grid, latest publish.Base) (*pb.Grid, error) {
	placed, err := gridrules.Place(grid, &pb.SubmitRunRequest{Start: cmp.Or(run.Start, grid.Start)}, latest)
	if err != nil {
		return nil, machine.InputErrorf("%w", err)
	}
	if run.Start == nil {
		placed.Start, placed.TiesBefore, placed.Rolled = nil, nil, nil
	}
	return placed, nil
}
