package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// newPools gives every area so many workers.
func newPools(t *testing.T, rounds, workers int, solveTime time.Duration) *story {
	return newStory(t, rounds).withPools(workers, solveTime)
}

func (s *story) withPools(workers int, solveTime time.Duration) *story {
	for i, g := range s.areas {
		s.workers[i].solveTime = solveTime
		for range workers - 1 {
			s.hire(g, solveTime)
		}
	}
	s.runFor(time.Second)
	return s
}

func (s *story) workersOf(g *group) []*worker {
	return slices.DeleteFunc(slices.Clone(s.workers), func(k *worker) bool { return k.group != g })
}

func (s *story) submitWhatIfs(count int) (whatIfs []*submission) {
	for range count {
		whatIfs = append(whatIfs, s.submit(whatIf(time.Hour)))
	}
	return whatIfs
}

func (s *story) wantEvaluated(whatIfs ...*submission) {
	s.t.Helper()
	for _, submitted := range whatIfs {
		if run := s.await(submitted); run.GetOutcome() != pb.Run_OUTCOME_EVALUATED {
			s.t.Fatalf("a what-if ended as %v (%v)", run, submitted.err)
		}
	}
}

// wantWithin follows a run, which must not be refused, nor take longer than so much.
func (s *story) wantWithin(limit time.Duration, submitted *submission) {
	s.t.Helper()
	if run := s.await(submitted); run.Outcome == pb.Run_OUTCOME_REFUSED || took(run) > limit {
		s.t.Errorf("want an outcome within %v, got %v after %v", limit, run.Outcome, took(run))
	}
}

func took(run *pb.Run) time.Duration { return run.Decided.AsTime().Sub(run.Submitted.AsTime()) }

// slowScenario adds a scenario whose solves take so long, and returns a what-if for it.
func (s *story) slowScenario(solveTime, deadline time.Duration) *pb.SubmitRunRequest {
	s.do(func() { _ = s.frontend(&process{}).LoadScenario(ctx, "slow", nil) })
	for _, k := range s.workers {
		k.scenarioTimes = map[string]time.Duration{"slow": solveTime}
	}
	request := whatIf(deadline)
	request.Scenario = "slow"
	return request
}

// limit changes the coordinator's limits, which takes a restart.
func (s *story) limit(limits frontend.Limits) {
	s.limits = limits
	s.kill(s.coordinator.leader())
	s.runFor(3 * time.Second)
}

func TestADeadlineRunDoesNotNoticeFortyWhatIfs(t *testing.T) {
	for _, workers := range []int{1, 3, 50} {
		t.Run(fmt.Sprint(workers, " workers"), func(t *testing.T) {
			s := newPools(t, 10, workers, 900*ms)
			alone := took(s.wantCommitted(s.submit(dayAhead(time.Minute)), 1))
			whatIfs := s.submitWhatIfs(40)
			s.runFor(3 * time.Second)

			// The slack is mostly for the clocks of the two replicas that time a run.
			s.wantWithin(alone+600*ms, s.submit(dayAhead(time.Minute)))
			s.wantEvaluated(whatIfs...)
		})
	}
}

func TestTheEarliestDeadlineGoesFirst(t *testing.T) {
	s := newPools(t, 5, 1, 10*time.Second)
	relaxed := s.submit(dayAhead(time.Hour))
	s.runFor(time.Second)

	// Six solves of its own, and no time to let the other's finish.
	s.wantCommitted(s.submit(dayAhead(63*time.Second)), 1)
	s.wantCommitted(relaxed, 2)
}

func TestWhatIfsGoOnBesideARunThatWaitsForASlowArea(t *testing.T) {
	s := newPools(t, 5, 1, 100*ms)
	s.hire(s.north, 100*ms)
	request := s.slowScenario(100*ms, time.Hour)
	for _, k := range s.workersOf(s.north) {
		k.scenarioTimes["slow"] = 40 * time.Second
	}
	request.WhatIf = false
	publishing := s.submit(request)
	s.runFor(45 * time.Second)

	s.wantWithin(5*time.Second, s.submit(whatIf(time.Hour)))
	s.wantWithin(6*40*time.Second+time.Second, publishing)
}

// streamOfRuns keeps so many publishing runs open until the what-ifs have ended, and returns their mean time.
func (s *story) streamOfRuns(open int, whatIfs []*submission) time.Duration {
	var runs []*submission
	var total time.Duration
	isOpen := func(run *submission) bool { return !run.done }
	for slices.ContainsFunc(whatIfs, isOpen) {
		if runs = append(runs, s.submit(dayAhead(10*time.Minute))); len(runs) >= open {
			total += took(s.await(runs[len(runs)-open]))
		}
	}
	return total / time.Duration(len(runs)-open+1)
}

func TestWhatIfsUseThePausesOfBackToBackRuns(t *testing.T) {
	s := newPools(t, 40, 1, 100*ms)
	s.workers[0].solveTime = 160 * ms // The other areas' only workers pause for less than a tick.
	s.hire(s.north, 160*ms)
	request := s.slowScenario(30*ms, 12*time.Second)
	alone := took(s.wantCommitted(s.submit(dayAhead(time.Minute)), 1))

	whatIfs := []*submission{s.submit(request)}
	if beside := s.streamOfRuns(1, whatIfs); beside > alone*11/10 {
		t.Errorf("a run took %v alone, and %v beside a what-if", alone, beside)
	}
	s.wantEvaluated(whatIfs...)
}

func TestWhatIfsGetAShareOfWorkersThatAreNeverIdle(t *testing.T) {
	for _, c := range []struct{ workers, openRuns int }{{1, 1}, {1, 2}, {2, 3}, {1, 6}, {2, 12}} {
		for seed := range max(*schedules/5000, 2) {
			t.Run(fmt.Sprintf("%+v, seed %d", c, seed), func(t *testing.T) {
				s := newSeededStory(t, seed, 30).withPools(c.workers, 400*ms)
				alone := took(s.wantCommitted(s.submit(dayAhead(time.Minute)), 1))

				whatIfs := []*submission{s.submit(whatIf(5 * time.Minute))}
				if beside := s.streamOfRuns(c.openRuns, whatIfs); c.openRuns == 1 && beside > alone*11/10 {
					t.Errorf("a run took %v alone, and %v beside a what-if", alone, beside)
				}
				s.wantEvaluated(whatIfs...)
			})
		}
	}
}

func TestWhatIfsShareAWorkersTimeNotItsCalls(t *testing.T) {
	s := newPools(t, 100, 1, 100*ms)
	slow := s.submit(s.slowScenario(10*time.Second, time.Hour))
	s.runFor(time.Second)

	// Call for call, its 10 s of solving would take 1,000 s.
	s.wantWithin(40*time.Second, s.submit(whatIf(time.Hour)))
	s.wantEvaluated(slow)
}

func TestWhatIfsThatNeverConvergeGiveUpTheirSeats(t *testing.T) {
	s := newPools(t, 0, 1, 10*ms)
	rounds := 1_000_000
	s.method.New = func(problem method.Problem) coordinator.Negotiation { return toy.Method(rounds).New(problem) }
	s.limit(frontend.Limits{})
	for range seats {
		s.submit(whatIf(30 * time.Second))
	}
	s.runFor(time.Second)

	rounds = 5
	s.wantWithin(15*time.Second, s.submit(whatIf(time.Hour)))
}

func TestAPublishingRunThatNeverConvergesDoesNotStarveTheNext(t *testing.T) {
	s := newPools(t, 0, 1, 10*ms)
	rounds := 1_000_000
	s.method.New = func(problem method.Problem) coordinator.Negotiation { return toy.Method(rounds).New(problem) }
	s.limit(frontend.Limits{})
	s.submit(dayAhead(time.Minute))
	s.runFor(time.Second)

	rounds = 50
	s.wantWithin(30*time.Second, s.submit(dayAhead(time.Minute)))
}

func TestARunThatMakesNoHeadwayLeavesALaterOneHalfOfItsTime(t *testing.T) {
	for name, c := range map[string]struct {
		hopeless int
		failover bool
	}{"one": {1, false}, "two": {2, false}, "with a failover": {1, true}} {
		t.Run(name, func(t *testing.T) {
			s := newPools(t, 0, 1, 400*ms) // The deadlines pass long before 300 rounds have.
			rounds := 1_000_000
			s.method.New = func(problem method.Problem) coordinator.Negotiation { return toy.Method(rounds).New(problem) }
			s.limit(frontend.Limits{})
			for range c.hopeless {
				s.submit(dayAhead(time.Minute))
				s.runFor(time.Second)
			}

			rounds = 30
			later := s.submit(dayAhead(time.Minute))
			if s.runFor(20 * time.Second); c.failover {
				s.kill(s.coordinator.leader())
			}
			s.wantCommitted(later, 1)
		})
	}
}

// converging halves its mismatch every five rounds.
type converging struct{ coordinator.Negotiation }

func (c converging) Progress() *pb.Progress {
	progress := c.Negotiation.Progress()
	progress.MismatchMw = 1e9 * math.Exp2(-float64(progress.Round)/5)
	return progress
}

func TestARunThatMakesHeadwayKeepsItsWorker(t *testing.T) {
	s := newPools(t, 0, 1, 400*ms)
	s.method.New = func(problem method.Problem) coordinator.Negotiation { return converging{toy.Method(110).New(problem)} }
	s.limit(frontend.Limits{})
	first := s.submit(dayAhead(time.Minute))
	s.runFor(time.Second)

	s.submit(dayAhead(time.Minute))
	s.wantCommitted(first, 1)
}

func TestEachWhatIfStartsColdOnceInEachArea(t *testing.T) {
	s := newPools(t, 20, 2, 100*ms)
	s.hire(s.south, 100*ms) // Pools that differ in size must still agree on which runs to serve.
	s.runFor(time.Second)
	s.wantEvaluated(s.submitWhatIfs(40)...)

	for _, g := range s.areas {
		coldStarts := 0
		for _, k := range s.workersOf(g) {
			coldStarts += k.coldStarts
		}
		// A few move at the start, while the agenda fills, and at the end, to the workers that fall idle.
		if coldStarts > 50 {
			t.Errorf("%s started cold %d times", g.area, coldStarts)
		}
	}
}

func TestWorkersThatJoinTakeTheirShareAndMayLeaveAgain(t *testing.T) {
	s := newPools(t, 100, 1, 100*ms)
	whatIfs := s.submitWhatIfs(seats)
	s.runFor(5 * time.Second)
	founder, joiner := s.workers[0], s.hire(s.north, 100*ms)
	s.runFor(5 * time.Second)
	if len(joiner.started) < 10 {
		t.Errorf("the new worker was given %d jobs", len(joiner.started))
	}

	founder.dead = true
	s.wantEvaluated(whatIfs...)
}

func TestASpareOvertakesAWorkerThatTurnsSlow(t *testing.T) {
	for name, request := range map[string]*pb.SubmitRunRequest{"publishing": dayAhead(time.Hour), "what-if": whatIf(time.Hour)} {
		t.Run(name, func(t *testing.T) {
			s := newPools(t, 20, 2, 100*ms)
			submitted := s.submit(request)
			s.until(ordersRound(5), carryOn)
			for _, k := range s.workersOf(s.north) {
				if len(k.started) > 0 {
					k.solveTime = time.Hour // It still renews its lease.
				}
			}
			s.wantWithin(15*time.Second, submitted)
		})
	}
}

func TestASpareTakesOverFromASilentWorkerBeforeItsLeaseEnds(t *testing.T) {
	s := newPools(t, 20, 2, 100*ms)
	alone := took(s.wantCommitted(s.submit(dayAhead(time.Minute)), 1))
	submitted := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(5), carryOn)
	for _, k := range s.workersOf(s.north) {
		k.dead = len(k.started) > 0 // It does not hang up, and so is like one that is paused.
	}
	s.wantWithin(alone+1300*ms, submitted)
}

func TestASlowSolverIsRacedOnceAndNeverStopped(t *testing.T) {
	s := newPools(t, 9, 8, 40*time.Second)
	for version := range uint64(2) {
		s.wantCommitted(s.submit(dayAhead(401*time.Second)), version+1)
	}
	s.wantSolves(s.north, 2*10+1)
}

func TestBeyondTheLimitsWhatIfsAreQueuedAndThenTurnedAway(t *testing.T) {
	s := newPools(t, 5, 4, time.Second)
	s.limit(frontend.Limits{RunningWhatIfs: 1, QueuedWhatIfs: 2, PublishingRuns: 1})
	var open []*submission
	for _, deadline := range []time.Duration{time.Hour, 3 * time.Second, time.Hour} {
		open = append(open, s.submit(whatIf(deadline)))
		s.runFor(200 * ms)
	}
	refusal := func(request *pb.SubmitRunRequest) (err error) {
		s.do(func() { _, err = s.frontend(&process{}).Submit(ctx, request) })
		return err
	}
	if err := refusal(whatIf(time.Hour)); !errors.Is(err, publish.ErrNoRoom) {
		t.Errorf("a fourth what-if got %v", err)
	}
	if err := refusal(open[0].request); err != nil {
		t.Errorf("a key that has a run got %v", err)
	}
	publishing := s.submit(dayAhead(time.Minute))
	s.runFor(200 * ms)
	if err := refusal(dayAhead(time.Minute)); !errors.Is(err, publish.ErrNoRoom) {
		t.Errorf("a second publishing run got %v", err)
	}

	if run := s.wantRefused(open[1], pb.Run_REFUSAL_DEADLINE, 0); !strings.Contains(run.Reason, "queued") {
		t.Errorf("its reason is %q", run.Reason)
	}
	if stage := open[2].run.Progress.Stage; stage != pb.Progress_STAGE_QUEUED {
		t.Errorf("the third is at %v", stage)
	}
	s.kill(s.coordinator.leader())
	s.wantCommitted(publishing, 1)
	s.wantEvaluated(open[0], open[2])
}

func TestANewLeaderOrdersForAPublishingRunBeforeItReadsAnyWhatIf(t *testing.T) {
	s := newPools(t, 5, 1, time.Second)
	s.submitWhatIfs(10)
	s.runFor(3 * time.Second)
	publishing := s.submit(dayAhead(time.Minute))
	s.runFor(2 * time.Second)
	s.kill(s.coordinator.leader())

	s.until(func(at step) bool {
		brief := at.instruction.GetOrder().GetBrief()
		if brief.GetWhatIf() {
			t.Fatal("a what-if was first")
		}
		return brief != nil
	}, carryOn)
	s.wantCommitted(publishing, 1)
}
