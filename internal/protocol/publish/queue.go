package publish

import (
	"context"
	"errors"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// ErrNoRoom means that a run was not accepted because too many of its kind are open.
var ErrNoRoom = errors.New("the run was turned away")

// Requests reads what was asked of each of the runs.
func (l Ledger) Requests(ctx context.Context, ids []string) (requests []*pb.SubmitRunRequest, err error) {
	var found []*records.Run
	queries := make([]store.Query, len(ids))
	for i, id := range ids {
		queries[i] = store.All(store.Key(runPrefix+id), &found)
	}
	err = store.Read(ctx, l.Store, queries...)
	for _, record := range found {
		requests = append(requests, record.Run.GetRequest())
	}
	return requests, err
}

// Undecided reads those of the runs that have no outcome. Unlike Resume, it reads little of each.
func (l Ledger) Undecided(ctx context.Context, ids []string) ([]*pb.Run, error) {
	runs, err := l.runsByID(ctx, ids)
	return slices.DeleteFunc(runs, func(run *pb.Run) bool { return run == nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED }), err
}
