package publish

import (
	"cmp"
	"context"
	"errors"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/store"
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
func (l Ledger) Undecided(ctx context.Context, ids []string) (runs []*pb.Run, err error) {
	found, progress := make([]*records.Run, len(ids)), make([]*pb.Progress, len(ids))
	var queries []store.Query
	for i, id := range ids {
		queries = append(queries, store.One(runPrefix+id, &found[i]), store.One(progressKey(id), &progress[i]))
	}
	if err := store.Read(ctx, l.Store, queries...); err != nil {
		return nil, err
	}
	for i, record := range found {
		if run := record.GetRun(); run != nil && run.Outcome == pb.Run_OUTCOME_UNSPECIFIED {
			run.Progress = cmp.Or(progress[i], run.Progress)
			runs = append(runs, run)
		}
	}
	return runs, nil
}
