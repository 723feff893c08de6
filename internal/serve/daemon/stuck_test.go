package daemon_test

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// endless spins at its first answer, for as long as the test lasts.
type endless struct {
	coordinator.Negotiation
	test context.Context
}

func (e endless) Receive(method.CallName, *pb.Answer, time.Duration) error {
	for e.test.Err() == nil {
	}
	return nil
}

func TestACalculationWithoutEndCostsItsOwnRunAlone(t *testing.T) {
	for name, c := range map[string]struct {
		replicas int
		whatIf   bool
	}{"in the leader's loop": {3, false}, "in a what-if of a group of one": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sound, planted := toy.Method(3), toy.Method(3)
			planted.New = func(problem method.Problem) coordinator.Negotiation {
				if problem.FromPeriod > 0 {
					return endless{sound.New(problem), t.Context()}
				}
				return sound.New(problem)
			}
			cluster := startCluster(t, planted, c.replicas, toy.Grid("north", "south"))
			cluster.outcome(cluster.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))

			doomed := cluster.outcome(cluster.submit(&pb.SubmitRunRequest{Key: "doomed", Deadline: fiveMinutes, FromPeriod: 1, WhatIf: c.whatIf}))
			if doomed.Refusal != pb.Run_REFUSAL_COORDINATOR_FAILED || !strings.Contains(doomed.Reason, "did not end") {
				t.Fatalf("got %v", doomed)
			}
			next := cluster.outcome(cluster.submit(&pb.SubmitRunRequest{Key: "next", Deadline: fiveMinutes}))
			if restarts := cluster.restarts.Load(); next.Version != 2 || restarts > 1 {
				t.Errorf("after %d restarts, got %v", restarts, next)
			}
		})
	}
}
