package main

import (
	"context"
	"os"
	"regexp"
	"strconv"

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

var loggedSolve = regexp.MustCompile(`of which (\S+) s solving`)

// busiestWorker has spent the most time solving so far.
func busiestWorker(_ context.Context, t *trial) (busiest *testbed.Node) {
	most := -1.0
	for _, worker := range t.Where((*testbed.Node).IsWorker) {
		text, _ := os.ReadFile(worker.Log)
		total := 0.0
		for _, solve := range loggedSolve.FindAllSubmatch(text, -1) {
			seconds, _ := strconv.ParseFloat(string(solve[1]), 64)
			total += seconds
		}
		if total > most {
			busiest, most = worker, total
		}
	}
	return busiest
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
