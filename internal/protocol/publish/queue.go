package publish

import (
	"context"
	"errors"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// ErrNoRoom means that a run was not accepted because too many of its kind are open.
var ErrNoRoom = errors.New("the run was turned away")

// Undecided reads those of the runs that have no outcome. Unlike Resume, it reads little of each.
func (l Ledger) Undecided(ctx context.Context, ids []string) ([]*pb.Run, error) {
	runs, err := l.runsByID(ctx, ids)
	return slices.DeleteFunc(runs, func(run *pb.Run) bool { return run == nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED }), err
}

// ErrNotAllowed means that the caller may make a call, but not with this request.
var ErrNotAllowed = errors.New("you may not make this request")
