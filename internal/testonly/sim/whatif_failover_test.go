package sim

import (
	"fmt"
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

func TestTheCountsOfWhatIfsThatEndTogetherAreExact(t *testing.T) {
	for name, moment := range map[string]func(step) bool{"in a write": writes(startWrite, "/result/"), "later": ordersRound(3)} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 20)
			sent := map[[2]string]map[uint64]bool{} // by area and run, the states of the answers that have left
			runOf := map[string]string{}
			s.onStep = func(at step) {
				if brief := at.instruction.GetOrder().GetBrief(); brief != nil {
					runOf[fmt.Sprint(at.area, at.instruction.Epoch, at.instruction.Sequence)] = brief.Run
				}
				if answer := at.report.GetAnswer(); answer != nil {
					of := [2]string{at.area, runOf[fmt.Sprint(at.area, at.report.Epoch, at.report.Sequence)]}
					if sent[of] == nil {
						sent[of] = map[uint64]bool{}
					}
					sent[of][answer.State] = true
				}
			}
			for range 12 {
				s.submitPlainWhatIf()
			}
			s.until(moment, s.pauseFor(500*ms))
			for _, submitted := range s.submissions {
				s.do(func() { s.cancel(submitted) })
			}
			s.runFor(5 * time.Second)
			for _, area := range s.areas {
				calls, begun := map[string]int{}, map[string]int{}
				for _, entry := range s.answered(area) {
					if calls[entry.Run] = int(entry.Calls); entry.CallsInAdvance != 0 {
						t.Errorf("%v has calls in advance", entry)
					}
				}
				for _, worker := range s.workersOf(area) {
					for _, job := range worker.started {
						begun[job.Run]++
					}
				}
				for _, submitted := range s.submissions {
					run := submitted.run.GetId()
					// The last answer may have been ready when the run was cancelled.
					if left := len(sent[[2]string{area.area, run}]); calls[run] < left || calls[run] > min(left+1, begun[run]) {
						t.Errorf("%s lists %d calls, having begun %d and sent %d answers", area.area, calls[run], begun[run], left)
					}
				}
			}
		})
	}
}
