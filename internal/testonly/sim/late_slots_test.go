package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

const endless = 1_000_000

// lateSlots is a story whose timetable has just missed a slot. Each new run needs `rounds` rounds.
type lateSlots struct {
	*story
	rounds int
}

func newLateSlots(t *testing.T, workers int, solveTime time.Duration) *lateSlots {
	s := &lateSlots{newPools(t, 0, workers, solveTime), endless}
	s.method.New = func(problem method.Problem) coordinator.Negotiation {
		return converging{toy.Method(s.rounds).New(problem)}
	}
	s.elect(s.coordinator, 0)
	s.startTimetable()
	s.runTo(period + period/4)
	return s
}

// byHand submits a run with two minutes for so many rounds.
func (s *lateSlots) byHand(rounds int) *submission {
	s.rounds = rounds
	request := dayAhead(2 * time.Minute)
	request.Start = timestamppb.New(dawn)
	submitted := s.submit(request)
	s.runFor(period / 4)
	s.rounds = endless
	return submitted
}

func TestARunCommitsBesideSlotsThatCannotBeMet(t *testing.T) {
	const solving = 10 * time.Second
	for _, workers := range []int{1, 2} {
		for _, call := range []time.Duration{100 * ms, 500 * ms, 5 * time.Second} {
			s := newLateSlots(t, workers, call)
			run := s.await(s.byHand(int(solving / call)))
			t.Logf("%d workers, calls of %v: %v", workers, call, took(run))
			if run.GetOutcome() != pb.Run_OUTCOME_COMMITTED || took(run) > 5*solving {
				t.Errorf("with %d workers and calls of %v it ended after %v: %s", workers, call, took(run), run.GetReason())
			}
			s.endOtherTimetable()
		}
	}
}

func TestSlotsAreMetAgainBesideARunThatNeverEnds(t *testing.T) {
	s := newLateSlots(t, 1, 100*ms)
	defer s.endOtherTimetable()
	hopeless := s.byHand(endless)
	s.runFor(2 * period)
	s.rounds = 20
	s.runFor(5 * period)
	met := s.latestSchedule().GetVersion()
	if s.runFor(3 * period); met == 0 || s.latestSchedule().GetVersion() != met+3 {
		t.Errorf("%d slots were met within five, and %d after three more", met, s.latestSchedule().GetVersion())
	}
	s.await(hopeless)
}
