package sim

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// In these stories a version opens earlier periods than the plan that north has made for the same files.

func TestAMissedVersionThatOpensAnEarlierPeriodHasItPlannedForItsFiles(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.dismiss(s.north)
	s.setOutput(7)
	s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.wantAbsent(s.submit(keeping(0)), time.Second, "north")
	s.setOutput(9) // So the first change is planned for only on the return.
	s.bringBack(s.north)
	s.runFor(5 * time.Second)
	s.hire(s.north, 10*ms)
	s.runFor(5 * time.Second)
	s.wantOutputs("[0 7 7] after []", "[7 7 7] after []")
}

// tripAtPeriodTwo loads a file for which north's own plan keeps two periods, but a run from period 0 would not.
func (s *story) tripAtPeriodTwo() {
	s.must(func() error { return s.loadAreaWith(s.north, `, "Output": 7, "TripsAt": 2`) })
	s.runFor(10 * time.Second)
}

func TestAPlanForEarlierPeriodsIsForItsVersionAloneAndIsNotFollowed(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.tripAtPeriodTwo()
	for _, from := range []uint32{0, 2, 1} {
		s.wantAbsent(s.submit(keeping(from)), absentAfter, "north")
	}
	s.bringBack(s.north)
	s.wantCommitted(s.submit(keeping(2)), 5)
	s.wantOutputs("[7 7 7] after []", "[7 7 7] after [0 0]", "[7 7 7] after [0]", "[7 7 7] after [0 0]")
}

func TestAnAreaIsHeldAtAPlanWithATripOnlyFromThatPeriodOn(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.tripAtPeriodTwo()
	s.dismiss(s.north)
	s.wantNotHeld(s.goOn(), "confirmed on other files")
	s.wantHeld(s.submit(keeping(2)), time.Second, "north")
	s.wantOutputs("[0 0 7] after []")
	s.wantNotHeld(s.goOn(), "confirmed only from period 2")
}

func TestAMissedVersionWhoseEarlierPeriodsCannotBePlannedHasTheLastPlanThatCoversThem(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		if job.Frozen.GetOpensExactly() {
			return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_NOT_CONFIRMED}}
		}
		return solveWithAUnit(inputs, job)
	}
	s.lose(s.north)
	s.tripAtPeriodTwo()
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.bringBack(s.north)
	s.runFor(5 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 3)
	s.wantOutputs("[0 0 0] after []", "[0 0 7] after []")
}

func TestAnAreaWithoutAWorkerIsHeldWhileAnEarlierVersionAwaitsItsPlan(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.tripAtPeriodTwo()
	s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.wantAbsent(s.submit(keeping(2)), time.Second, "north")
	s.dismiss(s.north)
	s.bringBack(s.north)
	run := s.await(s.submit(keeping(2)))
	s.hire(s.north, 10*ms)
	if s.runFor(5 * time.Second); run.Version == 0 {
		t.Skip("known issue H466: missed versions get their plans in order, and the first needs a worker")
	}
	t.Error("known issue H466 is gone")
}
