package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
)

func startingAt(start time.Time) *pb.SubmitRunRequest {
	request := dayAhead(time.Minute)
	request.Start = timestamppb.New(start)
	return request
}

func backTo(version uint64) *pb.SubmitRunRequest {
	request := intraday(time.Minute)
	request.BackToVersion = version
	return request
}

// The audit checks that each area's plan keeps the past of version 1, which no later version has.
func TestARunGoesBackToAnEarlierHorizonThroughAFailoverAndAnotherVersion(t *testing.T) {
	s := newStory(t, 3)
	good := s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submit(startingAt(dawn.AddDate(0, 0, 1))), 2)
	for _, request := range []*pb.SubmitRunRequest{startingAt(dawn), backTo(3)} {
		rejected := s.submit(request)
		if s.await(rejected); !errors.As(rejected.err, &machine.InputError{}) || !strings.Contains(rejected.err.Error(), "back") {
			t.Errorf("%v gave %v", request, rejected.err)
		}
	}

	overtaking := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(2), carryOn)
	back := s.submit(backTo(1))
	s.wantCommitted(overtaking, 3)
	s.until(ordersPrepare, s.usurpFor(time.Second))
	if run := s.wantCommitted(back, 4); !proto.Equal(run.Start, good.Start) || run.Flows[0].Mw[0] != good.Flows[0].Mw[0] {
		t.Errorf("%v does not continue %v", run, good)
	}
	if next := s.wantCommitted(s.submit(intraday(time.Minute)), 5); !proto.Equal(next.Start, good.Start) {
		t.Errorf("the next run begins at %v", next.Start)
	}
}

func TestATimetableThatRanAheadOpensItsSlotsAgain(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	s.runTo(period + storm)
	s.do(func() { // This is what a majority of clocks that is ahead leaves behind.
		read, _ := s.ledger().Timetable(ctx)
		future := &pb.Slot{Opens: timestamppb.New(dawn.Add(5 * period)), State: pb.Slot_STATE_MISSED}
		_, _ = s.ledger().Follow(ctx, read, []*pb.Slot{future}, nil)
	})
	back := backTo(1)
	back.FromPeriod, back.WhatIf = 0, true
	run := s.await(s.submit(back))
	if !slices.ContainsFunc(run.Warnings, func(w string) bool { return strings.Contains(w, "set the timetable again") }) {
		t.Errorf("the run warns of %q", run.Warnings)
	}
	s.do(func() { s.setTimetable(everyPeriod) })
	s.runTo(3*period + storm)
	s.wantSlots("CCC")
}
