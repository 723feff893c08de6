package ledger

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// Undecided reads those of the runs that have no outcome. Unlike Resume, it reads little of each.
func (l Ledger) Undecided(ctx context.Context, ids []string) ([]*pb.Run, error) {
	runs, err := l.runsByID(ctx, ids)
	return slices.DeleteFunc(runs, func(run *pb.Run) bool { return run == nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED }), err
}
