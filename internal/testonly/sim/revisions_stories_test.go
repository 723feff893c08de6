package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/testonly/toy"
)

func TestSchedulesWithSteadyRevisions(t *testing.T) {
	simulateAll(t, *schedules/10, simulate, steadyRevisions)
}

// revisionsOf has a way to revise each kind of file.
func revisionsOf(s *story) map[string]func() error {
	return map[string]func() error{
		"the grid":           s.reviseGrid,
		"an area's file":     func() error { return s.loadArea(s.south) },
		"a scenario's patch": func() error { return s.revisePatch(s.south) },
	}
}

// newGale is a story in which the runs of one scenario take ten seconds, and have a worker to spare.
func newGale(t *testing.T) *story {
	s := newStory(t, 9)
	for _, g := range s.areas {
		s.hire(g, 10*ms)
	}
	for _, worker := range s.workers {
		worker.scenarioTimes = map[string]time.Duration{gale: time.Second}
	}
	s.must(func() error { return s.frontend(&process{}).LoadScenario(ctx, gale, nil) })
	s.must(func() error { return s.revisePatch(s.south) })
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	return s
}

func (s *story) must(call func() error) {
	s.do(func() {
		if err := call(); err != nil {
			s.t.Error(err)
		}
	})
}

func inAGale(request *pb.SubmitRunRequest) *pb.SubmitRunRequest {
	request.Scenario = gale
	return request
}

// eachRevision tells a story for each kind of file and each kind of publishing run.
func eachRevision(t *testing.T, tell func(s *story, slow *submission, revise func() error)) {
	for file := range revisionsOf(&story{}) {
		for _, request := range []*pb.SubmitRunRequest{dayAhead(5 * time.Minute), intraday(5 * time.Minute)} {
			t.Run(fmt.Sprintf("%s, from period %d", file, request.FromPeriod), func(t *testing.T) {
				s := newGale(t)
				slow := s.submit(inAGale(request))
				s.until(ordersRound(3), carryOn)
				tell(s, slow, revisionsOf(s)[file])
			})
		}
	}
}

func TestAnOvertakenRunTakesTheFilesInForce(t *testing.T) {
	eachRevision(t, func(s *story, slow *submission, revise func() error) {
		s.must(revise)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
		s.wantCommitted(slow, 3)
		s.do(func() {
			for _, g := range s.groups() {
				for _, file := range s.promises.filesBehind(g, 3) {
					if _, replaced := g.files.until[file]; replaced {
						s.t.Errorf("version 3 rests on %s", file)
					}
				}
			}
		})
	})
}

func TestRevisionsAloneNeverHoldUpARun(t *testing.T) {
	eachRevision(t, func(s *story, slow *submission, revise func() error) {
		for !slow.done {
			s.must(revise)
		}
		if solves := s.wantCommitted(slow, 2).Progress.Solves["south"]; solves != 10 {
			s.t.Errorf("the run took %d solves", solves)
		}
	})
}

func TestQuickRunsOnEverNewerFilesDoNotStarveASlowOne(t *testing.T) {
	eachRevision(t, func(s *story, slow *submission, revise func() error) {
		for !slow.done {
			s.must(revise)
			if quick := s.await(s.submit(dayAhead(time.Minute))); quick.Outcome != pb.Run_OUTCOME_COMMITTED {
				s.t.Fatalf("a quick run ended as %v", quick)
			}
		}
		if took := slow.run.Decided.AsTime().Sub(slow.run.Submitted.AsTime()); slow.run.Version == 0 || took > 30*time.Second {
			s.t.Errorf("after %v the slow run ended as %v", took, slow.run)
		}
	})
}

func TestARunWaitsForAnEarlierOneForHalfItsTimeAtMost(t *testing.T) {
	s := newGale(t)
	slow := s.submit(inAGale(intraday(time.Minute)))
	for version := uint64(2); version <= 6; version++ {
		s.runFor(time.Second)
		s.wantCommitted(s.submit(dayAhead(4*time.Second)), version)
	}
	s.wantCommitted(slow, 7)
}

// hasty is a negotiation that needs few rounds if it has little time, as the real method does.
type hasty struct {
	coordinator.Negotiation
	quick coordinator.Negotiation
}

// Receive can be the first to tell the time. After it the choice would come too late, and change a round's task.
func (h *hasty) Receive(call method.CallName, answer *pb.Answer, left time.Duration) error {
	h.Tick(left)
	return h.Negotiation.Receive(call, answer, left)
}

func (h *hasty) Tick(left time.Duration) {
	if h.quick != nil && left < 10*time.Second {
		h.Negotiation = h.quick
	}
	h.quick = nil
}

// newHastyGale is a gale whose runs take ten seconds at leisure, and so many rounds of a second in haste.
func newHastyGale(t *testing.T, quickRounds int) *story {
	s := newGale(t)
	s.method.New = func(problem method.Problem) coordinator.Negotiation {
		return &hasty{toy.Method(9).New(problem), toy.Method(quickRounds).New(problem)}
	}
	s.limit(frontend.Limits{})
	return s
}

func TestARunThatUrgentOnesKeepOvertakingInheritsTheirDeadline(t *testing.T) {
	s := newHastyGale(t, 1)
	slow := s.submit(inAGale(intraday(5 * time.Minute)))
	for !slow.done {
		s.runFor(3 * time.Second)
		s.wantWithin(4*time.Second, s.submit(dayAhead(4*time.Second)))
	}
	s.wantWithin(20*time.Second, slow)
}

func TestARunThatMissesAnInheritedDeadlineGoesOnInItsOwnTime(t *testing.T) {
	s := newHastyGale(t, 100)
	slow := s.submit(inAGale(intraday(5 * time.Minute)))
	for version := uint64(2); version <= 3; version++ {
		s.runFor(3 * time.Second)
		s.wantCommitted(s.submit(dayAhead(4*time.Second)), version)
	}
	s.wantWithin(30*time.Second, slow)
}

// interrupted does something just before each write that opens a run.
type interrupted struct {
	store.Store
	meanwhile func()
}

func (i interrupted) Write(ctx context.Context, change store.Change) (bool, error) {
	if change.NewWork {
		i.meanwhile()
	}
	return i.Store.Write(ctx, change)
}

// The deletion finds no open run to refuse, and the areas go on to delete their patches.
func TestARunIsTurnedAwayIfItsScenarioIsDeletedAsItIsAccepted(t *testing.T) {
	s := newStory(t, 3)
	request := dayAhead(time.Minute)
	request.Scenario = gale
	s.do(func() {
		_ = s.frontend(&process{}).LoadScenario(ctx, gale, nil)
		frontend := s.frontend(&process{})
		frontend.Ledger.Store = interrupted{frontend.Ledger.Store, func() { _ = s.frontend(&process{}).DeleteScenario(ctx, gale) }}
		if run, err := frontend.Submit(ctx, request); !strings.Contains(fmt.Sprint(err), "unknown") {
			t.Errorf("got %v, %v", run, err)
		}
	})
}
