package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/tests/faults/testbed"
)

// A moment returns when it is time to strike, having had the victim chosen as late as it can.
type moment func(ctx context.Context, t *trial, choose func()) error

func midRun(ctx context.Context, t *trial, choose func()) error {
	defer choose()
	fatal := 1 + rand.Uint32N(12)
	defer time.Sleep(rand.N(100 * time.Millisecond)) // Not always just after a checkpoint.
	return t.await(ctx, nil, func(p *pb.Progress) bool { return p.GetRound() >= fatal })
}

// committing has the longest solves, and those that gain most from a worker's warm state.
func committing(ctx context.Context, t *trial, choose func()) error {
	defer choose()
	return t.await(ctx, nil, func(p *pb.Progress) bool { return p.GetStage() >= pb.Progress_STAGE_COMMIT })
}

// publishing is over before a client can see it, so it is read from the workers' logs: it begins
// when every area has confirmed its plan. If the pump then moves the flows, this strikes a little early.
func publishing(ctx context.Context, t *trial, choose func()) error {
	if err := committing(ctx, t, choose); err != nil {
		return err
	}
	for _, area := range t.Groups()[1:] {
		workers := t.Where(func(n *testbed.Node) bool { return n.IsWorker() && n.Area == area })
		for !slices.ContainsFunc(workers, hasConfirmed) && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	return ctx.Err()
}
