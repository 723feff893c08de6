package sim

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func (s *story) submitPlainWhatIf() *submission {
	request := dayAhead(time.Minute)
	request.WhatIf = true
	return s.submit(request)
}

func TestAWhatIfsCallsAreCountedExactly(t *testing.T) {
	s := newStory(t, 20)
	run := s.await(s.submitPlainWhatIf())
	if listed, solved := s.answered(s.south)[0].Calls, run.Progress.Solves["south"]; listed != solved || run.Outcome != pb.Run_OUTCOME_EVALUATED {
		t.Errorf("%v, and %d calls are listed, of %d", run.Outcome, listed, solved)
	}
}

func TestAWhatIfResumesAfterItsGatewaysFailover(t *testing.T) {
	s, lost := newStory(t, 20), false
	submitted := s.submitPlainWhatIf()
	isAnswer := func(at step) bool { return at.kind == endSend && at.area == "south" && at.report.GetAnswer() != nil }
	s.onStep = func(at step) { lost = lost || at.report.GetAnswer().GetStatus() == pb.Answer_STATUS_STATE_LOST }
	for _, round := range []uint32{5, 15} {
		s.until(ordersRound(round), carryOn)
		s.until(isAnswer, s.kill)
	}
	run := s.await(submitted)
	if run.Outcome != pb.Run_OUTCOME_EVALUATED || lost {
		t.Errorf("it ended as %v, and lost a state: %v", run.Outcome, lost)
	}
	if listed, solved := s.answered(s.south)[0], run.Progress.Solves["south"]; listed.Calls != solved || listed.CallsInAdvance != 0 {
		t.Errorf("%v is listed for %d calls", listed, solved)
	}
}
