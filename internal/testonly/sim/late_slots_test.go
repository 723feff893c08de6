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

// besideLateSlots submits a run with about 10 s of solving and two minutes to do it, while no slot can be met.
func besideLateSlots(t *testing.T, workers int) *pb.Run {
	const endless = 1_000_000
	s, rounds := newPools(t, 0, workers, 500*ms), endless
	s.method.New = func(problem method.Problem) coordinator.Negotiation {
		return converging{toy.Method(rounds).New(problem)}
	}
	s.elect(s.coordinator, 0)
	s.startTimetable()
	defer s.endOtherTimetable()
	s.runTo(period + period/4)

	rounds = 20
	request := dayAhead(2 * time.Minute)
	request.Start = timestamppb.New(dawn)
	byHand := s.submit(request)
	s.runFor(period / 4)
	rounds = endless
	return s.await(byHand)
}

func TestARunCommitsBesideSlotsThatCannotBeMet(t *testing.T) {
	if run := besideLateSlots(t, 2); run.GetOutcome() != pb.Run_OUTCOME_COMMITTED {
		t.Fatalf("with a worker of its own it ended as %v", run)
	}
	run := besideLateSlots(t, 1)
	if run.GetRefusal() == pb.Run_REFUSAL_DEADLINE {
		t.Logf("the slots kept each area's only worker, and %s", run.Reason)
		t.Skip("known issue H605: While no slot can be met, the slots keep one worker in each area. Other runs share the rest, and with one worker" +
			" they can miss their deadlines.")
	}
	t.Errorf("known issue H605 is gone, if this run committed: %v", run)
}
