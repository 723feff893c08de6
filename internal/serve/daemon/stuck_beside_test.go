package daemon_test

import (
	"context"
	"sync"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

func TestACalculationThatIsStuckPausesNoOtherRun(t *testing.T) {
	t.Parallel()
	waited, run := whatIfBesideAStuckRun(t, false, 30*time.Second)
	if waited {
		t.Error("the what-if waited for as long as the other's calculation was stuck")
	}
	if run.Version != 2 {
		t.Errorf("once its calculation had ended, the run gave %v", run)
	}
}

func TestAWhatIfThatIsStuckPausesNoOtherWhatIf(t *testing.T) {
	t.Parallel()
	waited, run := whatIfBesideAStuckRun(t, true, 30*time.Second)
	if waited {
		t.Error("the what-if waited for as long as the other's calculation was stuck")
	}
	if run.Outcome != pb.Run_OUTCOME_EVALUATED {
		t.Errorf("once its calculation had ended, the what-if gave %v", run)
	}
}

// whatIfBesideAStuckRun also returns the stuck run, which is released when the what-if or the patience has ended.
func whatIfBesideAStuckRun(t *testing.T, isWhatIf bool, patience time.Duration) (waited bool, run *pb.Run) {
	t.Helper()
	stuck, release := context.WithCancel(t.Context())
	defer release()
	began := make(chan struct{})
	hang := sync.OnceFunc(func() { close(began); <-stuck.Done() })
	sound, planted := toy.Method(3), toy.Method(3)
	planted.New = func(problem method.Problem) coordinator.Negotiation {
		if problem.FromPeriod > 0 {
			return hooked{sound.New(problem), hang}
		}
		return sound.New(problem)
	}
	c := startCluster(t, planted, 1, toy.Grid("north", "south"))
	c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))
	held := c.submit(&pb.SubmitRunRequest{Key: "stuck", Deadline: fiveMinutes, FromPeriod: 1, WhatIf: isWhatIf})
	<-began

	defer time.AfterFunc(patience, release).Stop()
	beside := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "beside", Deadline: fiveMinutes, WhatIf: true}))
	if beside.Outcome != pb.Run_OUTCOME_EVALUATED {
		t.Fatalf("got %v", beside)
	}
	waited = stuck.Err() != nil
	release()
	return waited, c.outcome(held)
}
