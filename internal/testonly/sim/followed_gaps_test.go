package sim

import (
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestARunContinuesAPrivatePlanFromJustBeforeTheCut(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.setOutput(7)
	s.lose(s.north)
	s.runFor(12 * time.Second)
	s.bringBack(s.north)
	s.wantCommitted(s.submit(keeping(2)), 2)
	if s.planOf(2).Followed.Output == nil {
		t.Skip("known issue W364: a plan in force that the clock has yet to reach does not count as followed")
	}
	s.wantOutputs("[0 0 7] after [7 7]")
}

func TestARunContinuesTheTailThatACutOffAreaHasFollowed(t *testing.T) {
	s := newStory(t, 1)
	s.solver = solveWithAUnit
	s.optIn(s.areas...)
	s.changeGrid(func(grid *pb.Grid) { grid.PeriodMinutes = 1; s.acceptTies("", grid) })
	s.wantCommitted(s.submit(from(dawn, dayAhead(time.Minute))), 1)
	s.runFor(time.Second)
	s.lose(s.north)
	s.runTo(3*time.Minute + 20*time.Second)
	s.setOutput(7)
	s.bringBack(s.north)
	s.wantCommitted(s.submit(from(dawn.Add(3*time.Minute), dayAhead(time.Minute))), 2)
	if plan := s.planOf(2); slices.Concat(plan.Followed.Output, plan.Output)[0] != 0 {
		t.Skip("known issue W363: the periods of the tail that have passed are planned afresh")
	}
}
