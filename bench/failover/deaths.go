package main

import (
	"cmp"
	"context"
	"slices"

	"tieline/tests/faults/record"
	"tieline/tests/faults/testbed"
)

// A victim chooses who is to die.
type victim func(context.Context, *trial) *testbed.Node

func coordinatorLeader(ctx context.Context, t *trial) *testbed.Node {
	return t.Leader(ctx, record.Coordinator)
}

func gatewayLeader(ctx context.Context, t *trial) *testbed.Node {
	return t.Leader(ctx, busiestWorker(ctx, t).Area)
}

// busiestWorker has spent the most time solving so far.
func busiestWorker(_ context.Context, t *trial) *testbed.Node {
	return slices.MaxFunc(t.Where((*testbed.Node).IsWorker), func(a, b *testbed.Node) int { return cmp.Compare(solvingS(a), solvingS(b)) })
}

// A death strikes a node.
type death func(*trial, *testbed.Node)

func spared(*trial, *testbed.Node) {}

func killed(t *trial, node *testbed.Node) { t.Kill(node) }

// frozen is how a machine dies: it closes no connection.
func frozen(t *trial, node *testbed.Node) { t.Pause(node) }

// restarted has an operator who runs `tieline up` at once.
func restarted(t *trial, node *testbed.Node) {
	t.Kill(node)
	t.restarts.Go(t.up)
}
