package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// Every read, write, message and glance at the clock, by any leader, from the first order to
// prepare until the last area has installed the version and left the run.
func TestACrashAtEachStepOfPublication(t *testing.T) {
	begin := func(t *testing.T) (*story, *submission) {
		s := newStory(t, 1)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
		run := s.submit(dayAhead(time.Minute))
		s.until(func(at step) bool { return ordersRound(2)(at) && at.area == "west" }, carryOn)
		return s, run
	}
	var steps []step
	s, _ := begin(t)
	s.onStep = func(at step) { steps = append(steps, at) }
	s.runUntil(time.Minute, func() bool { return s.leftOver() == "" })

	for n := slices.IndexFunc(steps, ordersPrepare); n < len(steps); n++ {
		t.Run(fmt.Sprintf("%d %s %s", n, steps[n].leader.name, steps[n].kind), func(t *testing.T) {
			s, run := begin(t)
			taken := -1
			s.until(func(step) bool { taken++; return taken == n }, s.kill)
			s.wantCommitted(run, 2)
			s.wantLatest(2, s.groups()...)
		})
	}
}

func TestTwoPublishingRunsOverlap(t *testing.T) {
	for name, story := range map[string]struct {
		request func(time.Duration) *pb.SubmitRunRequest
		// solves counts three runs of three solves, and any that the overtaken one repeats.
		solves int
	}{
		"a day-ahead run prepares again":          {dayAhead, 9},
		"an intraday run negotiates the new past": {intraday, 12},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 2)
			s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)

			// Every area has prepared the slow run's plan on version 1, but its decision is held up.
			slow := s.submit(story.request(time.Minute))
			s.until(beforeDecision, func(*leader) { s.stall = 2 * time.Second })
			s.wantCommitted(s.submit(dayAhead(time.Minute/2)), 2) // With a later deadline it would wait its turn.

			outcome := s.wantCommitted(slow, 3)
			s.wantSolves(s.north, story.solves)
			if got := int(outcome.Progress.Solves["north"]); got != story.solves-6 {
				t.Errorf("the overtaken run reports %d solves", got)
			}
		})
	}
}

func TestTheDeadlinePassesBetweenPrepareAndDecide(t *testing.T) {
	const deadline, past = 5 * time.Second, 10 * time.Second
	begin := func(t *testing.T) (*story, *submission) {
		s := newStory(t, 2)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
		return s, s.submit(dayAhead(deadline))
	}
	t.Run("before it is on disk that all prepared", func(t *testing.T) {
		s, run := begin(t)
		s.until(beforeProposal, s.pauseFor(past))
		s.wantRefused(run, pb.Run_REFUSAL_DEADLINE, 1)
		s.wantLatest(1, s.groups()...)
	})
	t.Run("before the leader knows that it is", func(t *testing.T) {
		s, run := begin(t)
		s.until(afterProposal, s.pauseFor(past))
		s.wantRefused(run, pb.Run_REFUSAL_DEADLINE, 1)
	})
	t.Run("after the leader has seen that it was in time", func(t *testing.T) {
		s, run := begin(t)
		s.until(beforeDecision, s.pauseFor(past))
		s.wantCommitted(run, 2)
	})
	t.Run("after a leader has seen that, but it is replaced too late", func(t *testing.T) {
		s, run := begin(t)
		s.until(beforeDecision, func(l *leader) {
			s.pause(l, 2*past)
			s.elect(s.coordinator, past)
		})
		s.wantRefused(run, pb.Run_REFUSAL_DEADLINE, 1)
		s.runFor(2 * past) // The old leader wakes and tries to commit.
		s.wantLatest(1, s.groups()...)
	})
}

func TestANewLeaderPublishesAStoredProposalWithoutTheAreas(t *testing.T) {
	s := newStory(t, 2)
	run := s.submit(dayAhead(5 * time.Second))
	s.until(afterProposal, s.kill)
	s.cutOff(s.west, 8*time.Second, 8*time.Second)
	s.wantCommitted(run, 1)
}

func TestAnAreaThatIsCutOff(t *testing.T) {
	const long = 5 * time.Second
	t.Run("answers alone if it holds no undecided plan", func(t *testing.T) {
		s := newStory(t, 2)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
		s.cutOff(s.west, long, long)
		run := s.submit(dayAhead(2 * time.Second))
		s.wantLatest(1, s.west)
		s.wantRefused(run, pb.Run_REFUSAL_DEADLINE, 1)
		s.wantLatest(1, s.groups()...)
	})
	t.Run("does not guess if it holds one", func(t *testing.T) {
		s := newStory(t, 2)
		run := s.submit(dayAhead(time.Minute))
		s.until(beforeDecision, func(*leader) { s.cutOff(s.west, long, long) })
		s.wantCommitted(run, 1)
		s.wantNoAnswer(s.west)
		s.runFor(long)
		s.wantLatest(1, s.west)
	})
	t.Run("is left in no doubt by a what-if", func(t *testing.T) {
		s := newStory(t, 2)
		s.submit(whatIf(time.Minute))
		s.until(beforeProposal, func(*leader) { s.cutOff(s.west, long, long) })
		s.wantLatest(0, s.west)
	})
}

func TestARefusalIsRecordedWhenTheMajorityReturns(t *testing.T) {
	s := newStory(t, 50)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	run := s.submit(dayAhead(5 * time.Second))
	s.until(ordersRound(25), func(*leader) { s.loseMajority(s.coordinator, 20*time.Second) })

	s.wantNoAnswer(s.coordinator)
	s.wantLatest(1, s.areas...)
	s.wantRefused(run, pb.Run_REFUSAL_DEADLINE, 1)
}

func TestACancellationRacesTheDecision(t *testing.T) {
	s := newStory(t, 20)
	run := s.submit(dayAhead(time.Minute))
	s.until(beforeDecision, s.pauseFor(time.Second))
	s.do(func() { s.cancel(run) })

	s.wantRefused(run, pb.Run_REFUSAL_CANCELLED, 0)
	s.runFor(2 * time.Second)
	s.wantLatest(0, s.groups()...)
}

func TestAPlanThatMissesTheAgreedFlowsIsNotPrepared(t *testing.T) {
	s := newStory(t, 2)
	s.workers[1].tamper = func(result *pb.FinishJobRequest) {
		result.Answer.ExportsMw = slices.Clone(result.Answer.ExportsMw)
		result.Answer.ExportsMw[4] += 0.26
	}
	if run := s.wantRefused(s.submit(dayAhead(time.Minute)), pb.Run_REFUSAL_AREA_FAILED, 0); run.AreasAtFault[0] != "south" {
		t.Errorf("the fault is south's: %v", run)
	}
}

func TestPruningKeepsEveryKeyThatPublished(t *testing.T) {
	s := newStory(t, 1)
	committed := s.submit(dayAhead(time.Minute))
	s.wantCommitted(committed, 1)
	old := s.submit(dayAhead(ms))
	s.wantRefused(old, pb.Run_REFUSAL_DEADLINE, 1)
	recent := s.submit(dayAhead(ms))
	s.wantRefused(recent, pb.Run_REFUSAL_DEADLINE, 1)

	var errs [4]error
	s.do(func() {
		errs[0] = s.ledger().Prune(ctx, 1)
		for i, submitted := range s.submissions {
			_, errs[i+1] = s.ledger().Submitted(ctx, submitted.request)
		}
	})
	if errs[0] != nil || errs[1] != nil || !errors.Is(errs[2], publish.ErrNotFound) || errs[3] != nil {
		t.Errorf("only the old refusal should be gone: %v", errs)
	}
	for _, prefix := range []string{"run/", "key/"} {
		if kept := len(s.coordinator.read(store.Under(prefix))); kept != 2 {
			t.Errorf("%d keys under %s", kept, prefix)
		}
	}
}

func TestAnIntradayRunNeedsAVersion(t *testing.T) {
	s := newStory(t, 1)
	run := s.submit(intraday(time.Minute))
	if s.await(run) != nil || !errors.As(run.err, &machine.InputError{}) {
		t.Errorf("got %v, %v", run.run, run.err)
	}
}

// A worker of an earlier release did not roll its plan on with the horizon, and so kept another past.
func TestAPlanWithAnotherPastIsNotPrepared(t *testing.T) {
	s := newStory(t, 2)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	s.workers[0].tamper = func(result *pb.FinishJobRequest) {
		result.PlanJson = bytes.Replace(result.PlanJson, []byte(`"north-south":[`), []byte(`"north-south":[3`), 1)
	}
	if run := s.wantRefused(s.submit(intraday(time.Minute)), pb.Run_REFUSAL_AREA_FAILED, 1); run.AreasAtFault[0] != "north" {
		t.Errorf("the fault is north's: %v", run)
	}
}
