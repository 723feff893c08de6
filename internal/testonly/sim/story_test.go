package sim

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// story is a world with no faults but those that a test tells. Every promise is checked at its end.
type story struct {
	*world
	t                  *testing.T
	north, south, west *group
	submissions        []*submission
}

// stories makes each one another service.
var stories atomic.Int64

// newStory has three areas in a row, with one worker each.
func newStory(t *testing.T, rounds int) *story { return newSeededStory(t, 1, rounds) }

func newSeededStory(t *testing.T, seed uint64, rounds int) *story {
	s := &story{world: newWorld(seed, toy.Method(rounds), "north", "south", "west"), t: t}
	secret := publish.Secret(fmt.Sprint("story ", stories.Add(1)))
	s.coordinator.found(string(secret))
	for _, g := range s.groups() { // A story begins after the groups have met. A schedule begins before.
		key := map[bool]string{true: store.ServiceKey, false: store.HeardServiceKey}[g == s.coordinator]
		g.write(store.Change{Put: []store.Entry{{Key: key, Value: []byte(secret.Service())}}})
	}
	s.north, s.south, s.west = s.areas[0], s.areas[1], s.areas[2]
	for _, g := range s.areas {
		s.hire(g, 10*ms)
	}
	s.load()
	t.Cleanup(func() {
		defer s.close()
		s.onStep = nil
		for _, submitted := range s.submissions {
			s.await(submitted)
		}
		s.audit(s.submissions...)
		for _, violation := range s.promises.violations {
			t.Error(violation)
		}
	})
	return s
}

func (s *story) submit(request *pb.SubmitRunRequest) *submission {
	if s.operatorsTake == 0 {
		s.awaitOperators()
	}
	submitted := s.world.submit(request)
	s.submissions = append(s.submissions, submitted)
	return submitted
}

// until runs the world to the first step that matches, where `then` may interrupt the leader.
func (s *story) until(matches func(step) bool, then func(*leader)) {
	s.t.Helper()
	earlier, reached := s.onStep, false
	s.onStep = func(at step) {
		if earlier != nil {
			earlier(at)
		}
		if !reached && matches(at) {
			reached = true
			then(at.leader)
		}
	}
	if !s.runUntil(10*time.Minute, func() bool { return reached }) {
		s.t.Fatal("the story never reached its step")
	}
	s.onStep = earlier
}

func carryOn(*leader) {}

func (s *story) pauseFor(d time.Duration) func(*leader) { return func(l *leader) { s.pause(l, d) } }

func (s *story) usurpFor(d time.Duration) func(*leader) { return func(l *leader) { s.usurp(l, d) } }

func ordersRound(round uint32) func(step) bool {
	return func(at step) bool { return at.kind == startSend && at.instruction.GetOrder().GetRound() == round }
}

func writes(kind stepKind, name string) func(step) bool {
	return func(at step) bool {
		return at.kind == kind && slices.ContainsFunc(at.change.Put, func(e store.Entry) bool { return strings.Contains(e.Key, name) })
	}
}

var (
	beforeProposal = writes(startWrite, "/proposal")
	afterProposal  = writes(endWrite, "/proposal")
	beforeDecision = writes(startWrite, "latest")
	afterDecision  = writes(endWrite, "latest")
)

func ordersPrepare(at step) bool { return at.instruction.GetOrder().GetPrepare() != nil }

func (s *story) wantCommitted(submitted *submission, version uint64) *pb.Run {
	s.t.Helper()
	run := s.await(submitted)
	if run.GetOutcome() != pb.Run_OUTCOME_COMMITTED || run.Version != version {
		s.t.Fatalf("want version %d committed, got %v (%v)", version, run, submitted.err)
	}
	return run
}

func (s *story) wantRefused(submitted *submission, why pb.Run_Refusal, kept uint64) *pb.Run {
	s.t.Helper()
	run := s.await(submitted)
	if run.GetRefusal() != why || run.LatestVersion != kept {
		s.t.Fatalf("want %v with version %d kept, got %v", why, kept, run)
	}
	return run
}

func (s *story) wantLatest(version uint64, groups ...*group) {
	s.t.Helper()
	for _, g := range groups {
		if schedule, err := s.latest(g); err != nil || schedule.Version != version {
			s.t.Errorf("want version %d at %q, got %v, %v", version, g.area, schedule, err)
		}
	}
}

func (s *story) wantNoAnswer(g *group) {
	s.t.Helper()
	if schedule, err := s.latest(g); err == nil {
		s.t.Errorf("%q cannot know the latest version, but gave %v", g.area, schedule)
	}
}

func (s *story) latest(g *group) (schedule *pb.Schedule, err error) {
	s.do(func() { schedule, err = s.read(g) })
	return schedule, err
}

// wantSolves counts the jobs that an area's workers have begun, whatever became of them.
func (s *story) wantSolves(g *group, want int) {
	s.t.Helper()
	solves := 0
	for _, worker := range s.workers {
		if worker.group == g {
			solves += len(worker.started)
		}
	}
	if solves != want {
		s.t.Errorf("want %d solves in %s, got %d", want, g.area, solves)
	}
}
