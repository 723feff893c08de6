package daemon_test

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/method"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/serve/daemon"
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
			cluster.allowedRestarts.Store(1)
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

// spinningLog spins at one message, for as long as the test lasts.
type spinningLog struct {
	slog.Handler
	at   string
	test context.Context
}

func (s spinningLog) Enabled(context.Context, slog.Level) bool { return true }

func (s spinningLog) WithAttrs([]slog.Attr) slog.Handler { return s }

func (s spinningLog) Handle(_ context.Context, record slog.Record) error {
	for record.Message == s.at && s.test.Err() == nil {
	}
	return nil
}

func TestAGatewayWhoseLoopIsStuckStopsLeading(t *testing.T) {
	var north replicatest.Member
	grid, sound := toy.Grid("north", "south"), toy.Method(3)
	cluster := serveCluster(t, sound, 1, grid.Areas, func(member replicatest.Member) {
		if member.Area == "north" {
			north = member
		}
	})
	cluster.stop[[2]string{north.Area, north.Name}]()
	cluster.background(func(ctx context.Context) {
		err := daemon.Serve(ctx, north.Node, sound, slog.New(spinningLog{slog.DiscardHandler, "declined a run", t.Context()}))
		if errors.As(err, new(*machine.Stuck)) {
			cluster.restarts.Add(1)
			err = daemon.Serve(ctx, north.Node, sound, slog.New(slog.DiscardHandler))
		}
		if err != nil {
			t.Error(err)
		}
	})
	cluster.load(grid)
	wider := toy.Grid("north", "south")
	wider.Ties[0].LimitMw[0]++
	must(call(t.Context(), cluster.coordinator, api.CoordinatorServiceClient.LoadGrid, &pb.LoadGridRequest{Grid: wider}))(t)
	accepted := &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": wider}}
	must(call(t.Context(), cluster.gateways["south"], api.GatewayServiceClient.AcceptTies, accepted))(t)

	// North alone declines the run, and can say so only once it has started again.
	run := cluster.outcome(cluster.submit(&pb.SubmitRunRequest{Key: "declined", Deadline: fiveMinutes}))
	if restarts := cluster.restarts.Load(); restarts != 1 || run.Refusal != pb.Run_REFUSAL_DECLINED {
		t.Errorf("after %d restarts, got %v", restarts, run)
	}
}

// hooked calls a function before it takes an answer.
type hooked struct {
	coordinator.Negotiation
	before func()
}

func (h hooked) Receive(call method.CallName, answer *pb.Answer, left time.Duration) error {
	h.before()
	return h.Negotiation.Receive(call, answer, left)
}

// The heap is the whole process's, so this test runs alone. Its memory is never touched, and so is only reserved.
// It grows until the watchdog has seen it, however late that looks.
func TestAHeapThatRunsAwayIsNotBlamedOnSoundWorkThatBeganLater(t *testing.T) {
	var allocating sync.WaitGroup
	t.Cleanup(func() { allocating.Wait(); debug.FreeOSMemory() })
	var c *cluster
	var attempts atomic.Int32
	began, overlaps := make(chan struct{}, 3), make(chan struct{}, 3)
	laterIsStored := make(chan struct{})
	runAway := func() {
		allocating.Add(1)
		defer allocating.Done()
		attempt, ready := attempts.Add(1), laterIsStored
		if began <- struct{}{}; attempt == 1 {
			ready = overlaps
		}
		select {
		case <-ready:
		case <-t.Context().Done():
		}
		var held [][]byte // Until the test ends, since memory that is used again has to be touched.
		for c.restarts.Load() < attempt && machine.AwaitBeat(t.Context(), 200*time.Millisecond) {
			for range 32 { // Go clears all of a piece that overlaps used memory, so the pieces are small.
				held = append(held, make([]byte, 16<<20))
			}
		}
		<-t.Context().Done()
		runtime.KeepAlive(held)
	}
	longStepBesideIt := func() {
		if attempts.Load() > c.restarts.Load() && t.Context().Err() == nil {
			overlaps <- struct{}{}
			<-t.Context().Done()
		}
	}
	sound, planted := toy.Method(3), toy.Method(3)
	hooks := []func(){func() {}, runAway, longStepBesideIt}
	planted.New = func(problem method.Problem) coordinator.Negotiation {
		return hooked{sound.New(problem), hooks[problem.FromPeriod]}
	}
	planted.Restore = func([]byte) (coordinator.Negotiation, error) { return nil, errors.New("it begins again") }
	c = startCluster(t, planted, 1, toy.Grid("north", "south"))
	c.allowedRestarts.Store(2)
	c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))

	runaway := c.submit(&pb.SubmitRunRequest{Key: "runaway", Deadline: fiveMinutes, FromPeriod: 1, WhatIf: true})
	<-began
	beside := c.submit(&pb.SubmitRunRequest{Key: "beside", Deadline: fiveMinutes, FromPeriod: 2})
	<-began
	later := c.submit(&pb.SubmitRunRequest{Key: "later", Deadline: fiveMinutes, FromPeriod: 2})
	close(laterIsStored)
	for _, run := range []*pb.Run{c.outcome(beside), c.outcome(later)} {
		if run.Outcome != pb.Run_OUTCOME_COMMITTED {
			t.Fatalf("a sound run: %v", run)
		}
	}
	if run := c.outcome(runaway); run.Refusal != pb.Run_REFUSAL_COORDINATOR_FAILED || c.restarts.Load() != 2 {
		t.Errorf("after %d restarts, the runaway: %v", c.restarts.Load(), run)
	}
}
