package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

// narrowFrom loads a grid in which the first tie must carry more from an hour on than it can reach in one step.
func (s *story) narrowFrom(hour int, rampMW float64) {
	grid := toy.Grid(s.areaNames()...)
	tie := grid.Ties[0]
	const hours = 5 // The horizon of three rolls by two.
	tie.LimitMw = slices.Repeat(tie.LimitMw[:1], hours)
	grid.Start, tie.RampMw, tie.ReverseLimitMw = timestamppb.New(dawn), slices.Repeat([]float64{rampMW}, hours), slices.Clone(tie.LimitMw)
	for period := hour; period < hours; period++ {
		tie.ReverseLimitMw[period] = -tie.LimitMw[period]
	}
	s.dispatcherLoads(grid)
}

func TestARollThatKeepsNoPeriodDoesNotBreakATiesRamp(t *testing.T) {
	s := newStory(t, 3)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.narrowFrom(2, 1)
	rolling := startingAt(dawn.Add(2 * time.Hour))
	whatIf := startingAt(dawn.Add(2 * time.Hour))
	whatIf.WhatIf = true
	for _, request := range []*pb.SubmitRunRequest{rolling, whatIf} {
		if run := s.wantRefused(s.submit(request), pb.Run_REFUSAL_NO_AGREEMENT, 1); !strings.Contains(run.Reason, "north-south") {
			t.Errorf("the reason is %q", run.Reason)
		}
	}
	s.narrowFrom(1, 1) // Now its limits exclude the hour before, so it has tripped.
	s.wantCommitted(s.submit(rolling), 2)
}

func TestAnOvertakenRollIsJudgedByTheRampInForce(t *testing.T) {
	for name, then := range map[string]func(*story){
		"under one leader":   func(*story) {},
		"through a failover": func(s *story) { s.until(afterDecision, s.usurpFor(time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 3)
			s.slowDown()
			s.wantCommitted(s.submit(startingAt(dawn)), 1)
			quick := s.submit(dayAhead(time.Minute))
			s.until(ordersRound(2), carryOn)
			rolling := s.submit(startingAt(dawn.Add(2 * time.Hour)))
			s.runFor(200 * ms)
			s.narrowFrom(2, 1)
			then(s)
			s.wantCommitted(quick, 2)
			s.wantRefused(rolling, pb.Run_REFUSAL_NO_AGREEMENT, 2)
		})
	}
}

// The leader takes the run up only after another has committed, so the files that it was submitted with no longer count.
func TestARollIsNotRefusedForARampThatWasRaisedBeforeItWasOvertaken(t *testing.T) {
	s := newStory(t, 3)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	quick := s.submit(dayAhead(time.Minute))
	s.until(beforeDecision, s.pauseFor(2*time.Second))
	s.narrowFrom(2, 1)
	rolling := s.submit(startingAt(dawn.Add(2 * time.Hour)))
	s.runFor(500 * ms)
	s.narrowFrom(2, 1e9)
	s.wantCommitted(quick, 2)
	s.wantCommitted(rolling, 3)
}
