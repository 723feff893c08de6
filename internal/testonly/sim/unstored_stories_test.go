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

func TestAWhatIfsRoundsStayOffTheDiskAndAreStillCounted(t *testing.T) {
	s := newStory(t, 20)
	stored := 0
	s.onStep = func(at step) {
		if at.leader.group == s.south && writes(endWrite, "/result/")(at) {
			stored++
		}
	}
	run := s.await(s.submitPlainWhatIf())
	if run.Outcome != pb.Run_OUTCOME_EVALUATED || stored != 2 {
		t.Errorf("%v after %d writes, want those of the first round and of the plan", run.Outcome, stored)
	}
	if listed, solved := s.answered(s.south)[0].Calls, run.Progress.Solves["south"]; listed != solved {
		t.Errorf("%d calls are listed, of %d", listed, solved)
	}
}

func TestAWhatIfResumesAfterItsGatewaysFailover(t *testing.T) {
	s, lost := newStory(t, 20), false
	s.onStep = func(at step) { lost = lost || at.report.GetAnswer().GetStatus() == pb.Answer_STATUS_STATE_LOST }
	submitted := s.submitPlainWhatIf()
	s.until(ordersRound(15), carryOn)
	s.until(func(at step) bool { return at.kind == endSend && at.area == "south" && at.report.GetAnswer() != nil }, s.kill)
	run := s.await(submitted)
	if run.Outcome != pb.Run_OUTCOME_EVALUATED {
		t.Fatal(run.Reason)
	}
	if lost {
		t.Skip("known issue KB4: the new leader has lost the what-if's state, so the method must start over")
	}
	t.Error("known issue KB4 is gone: the what-if resumed")
}

func TestAWhatIfStartsOverOnlyOnceAndNoCallGoesUncounted(t *testing.T) {
	s := newStory(t, 20)
	submitted := s.submitPlainWhatIf()
	for _, round := range []uint32{5, 15} {
		s.until(ordersRound(round), carryOn)
		s.until(func(at step) bool { return at.kind == endSend && at.area == "south" && at.report.GetAnswer() != nil }, s.kill)
	}
	run := s.await(submitted)
	solved := run.Progress.Solves["south"]
	if run.Outcome != pb.Run_OUTCOME_EVALUATED || solved > 5+21 {
		t.Errorf("%v after %d solves", run.Outcome, solved)
	}
	// Each of the two leaders may have died with an answer that never arrived.
	if listed := s.answered(s.south)[0]; listed.Calls < solved || listed.Calls-listed.CallsInAdvance > solved+2 {
		t.Errorf("%v is listed for %d calls", listed, solved)
	}
}

func TestTheCountsOfWhatIfsThatEndTogetherAreExact(t *testing.T) {
	for name, moment := range map[string]func(step) bool{"in a write": writes(startWrite, "/result/"), "later": ordersRound(3)} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 20)
			for range 12 {
				s.submitPlainWhatIf()
			}
			s.until(moment, s.pauseFor(500*ms))
			for _, submitted := range s.submissions {
				s.do(func() { s.cancel(submitted) })
			}
			s.runUntil(5*time.Second, func() bool { return false })
			for _, area := range s.areas {
				for _, entry := range s.answered(area) {
					if entry.CallsInAdvance != 0 || entry.Calls > 21 {
						t.Errorf("%d calls are listed, %d of them in advance", entry.Calls, entry.CallsInAdvance)
					}
				}
			}
		})
	}
}
