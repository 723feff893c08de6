package frontend

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

// caughtUp chooses a run's horizon and its past again, if a version that overtook it has outdated them. A run that
// cannot follow that version in any way is returned as it is, to be refused.
func caughtUp(run *pb.Run, grid *pb.Grid, latest publish.Base, takenBack bool, now time.Time) *pb.Run {
	shift, _ := latest.Shift(publish.HorizonOf(grid, run.Start))
	askedForItsStart := run.Slot == nil && run.Request.Start != nil
	leftBehind := shift < 0 || takenBack
	if !gridrules.LeavesItsPastOpen(run) || leftBehind && askedForItsStart {
		return run
	}
	moved := proto.CloneOf(run)
	if leftBehind {
		moved.Start = publish.StartOf(latest.Version.Key)
	}
	from := uint32(gridrules.FirstOpenPeriod(run, publish.HorizonOf(grid, moved.Start), latest, now))
	if from >= grid.Periods || !leftBehind && from <= run.Request.FromPeriod {
		return run
	}
	if moved.Request.FromPeriod = from; run.Slot != nil {
		moved.Request.Start = moved.Start
	}
	gridrules.Warn(moved, "version %d was committed first, so the run now begins at %s and keeps %d periods",
		latest.Version.Number, moved.Start.AsTime().Format(time.RFC3339), from)
	return moved
}
