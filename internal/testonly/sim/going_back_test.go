package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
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
	left := &pb.AbandonedHorizon{Version: 3, Start: timestamppb.New(dawn.AddDate(0, 0, 1))}
	var abandoned []*pb.AbandonedHorizon
	s.must(func() (err error) { abandoned, err = s.ledger().AbandonedHorizons(ctx); return err })
	if len(abandoned) != 1 || !proto.Equal(abandoned[0], left) {
		t.Errorf("the abandoned horizons are %v", abandoned)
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

// afterAMistake has a version that began an hour ago, and one that has rolled ten days ahead. A run that goes back to
// the first is under way, and commits before any that is submitted now.
func afterAMistake(t *testing.T) (s *story, back *submission) {
	s = newStory(t, 3)
	s.slowDown()
	s.wantCommitted(s.submit(plain(time.Minute, 1)), 1)
	s.wantCommitted(s.submit(startingAt(dawn.AddDate(0, 0, 10))), 2)
	back = s.submit(backTo(1))
	s.until(ordersRound(2), carryOn)
	return s, back
}

func TestAnOpenRunDoesNotUndoTheCorrectionOfAHorizon(t *testing.T) {
	for name, then := range map[string]func(*story){
		"under one leader":   func(*story) {},
		"through a failover": func(s *story) { s.until(afterDecision, s.usurpFor(time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			s, back := afterAMistake(t)
			open, whole := s.submit(&pb.SubmitRunRequest{Deadline: durationpb.New(time.Minute)}), s.submit(dayAhead(time.Minute))
			then(s)
			corrected := s.wantCommitted(back, 3)
			if run := s.await(whole); run.GetRefusal() != pb.Run_REFUSAL_HORIZON_MOVED {
				t.Errorf("a run for every period of the mistaken horizon gave %v", run)
			}
			run := s.wantCommitted(open, 4)
			if s.wantWarning(run, "keeps 2 periods"); !proto.Equal(run.Start, corrected.Start) {
				t.Errorf("the run begins at %v", run.Start.AsTime())
			}
		})
	}
}

func TestARunThatAsksForARollMakesItAfterAnotherHasGoneBack(t *testing.T) {
	s, back := afterAMistake(t)
	later := dawn.AddDate(0, 0, 10)
	rolling := s.submit(startingAt(later))
	s.wantCommitted(back, 3)
	if run := s.wantCommitted(rolling, 4); !run.Start.AsTime().Equal(later) {
		t.Errorf("the run begins at %v", run.Start.AsTime())
	}
}

func TestAQueuedWhatIfKeepsItsVersionThoughAnotherRunHasGoneBack(t *testing.T) {
	s := newPools(t, 10, 2, 10*ms)
	s.limit(frontend.Limits{RunningWhatIfs: 1})
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	second := s.wantCommitted(s.submit(startingAt(dawn.AddDate(0, 0, 10))), 2)
	s.submit(s.slowScenario(time.Second, time.Minute))
	s.runFor(time.Second)
	request := intraday(time.Minute)
	request.WhatIf = true
	queued := s.submit(request)
	s.runFor(time.Second)
	s.wantCommitted(s.submit(backTo(1)), 3)
	if run := s.await(queued); run.Outcome != pb.Run_OUTCOME_EVALUATED || run.Flows[0].Mw[0] != second.Flows[0].Mw[0] {
		t.Errorf("%v does not continue %v", run, second)
	}
}

func TestARunThatFollowsAnotherBackHasTheLimitsOfThatHorizonsHours(t *testing.T) {
	s, aligned := withDailyLimits(t)
	defer s.endOtherTimetable()
	s.runTo(4*period + period/4)
	byHand := s.wantCommitted(s.submit(startingAt(dawn.Add(2*period))), 5)
	s.wantCommitted(s.submit(backTo(4)), 6)
	if s.runTo(5*period + period/4); !aligned() {
		t.Fatal("the day's last slot has not aligned its horizon")
	}
	s.slowDown()
	back := s.submit(backTo(5))
	s.until(ordersPrepare, carryOn)
	open := s.submit(&pb.SubmitRunRequest{Deadline: durationpb.New(period / 2)})
	s.wantCommitted(back, 8)
	run := s.wantCommitted(open, 9)
	var latest publish.Base
	s.must(func() (err error) { latest, err = s.ledger().LatestBase(ctx); return err })
	if s.wantWarning(run, "version 8 was committed first"); !proto.Equal(run.Start, byHand.Start) || latest.Basis.Grid.Ties[0].LimitMw[0] != 1003 {
		t.Errorf("the run has the grid %v", latest.Basis.Grid)
	}
}

// goingBackAt has a run go back to version 1, a moment before a slot opens, and returns the horizon that the slot leaves.
func (s *story) goingBackAt(opens, lead time.Duration) time.Time {
	s.runTo(opens - lead)
	request := dayAhead(period / 2)
	request.BackToVersion = 1
	if run := s.await(s.submit(request)); run.GetVersion() == 0 {
		s.t.Fatalf("the run that goes back gave %v", run)
	}
	s.runTo(opens + period - time.Second)
	return s.latestSchedule().Start.AsTime()
}

// The leads have the correction commit before the slot is drafted, meanwhile, while its run is open, and after that.
func TestASlotDoesNotUndoTheCorrectionOfAHorizon(t *testing.T) {
	for lead := time.Duration(0); lead <= 300*ms; lead += 10 * ms {
		t.Run(lead.String(), func(t *testing.T) {
			s := newStory(t, 3)
			s.startTimetable()
			defer s.endOtherTimetable()
			s.runTo(period + storm)
			mistake := dayAhead(period / 4)
			mistake.Start = timestamppb.New(dawn.Add(10 * day))
			s.wantCommitted(s.submit(mistake), 2)
			if start, latest := s.goingBackAt(2*period, lead), s.latestSchedule().Version; !start.Equal(dawn) || latest != 4 {
				t.Errorf("version %d begins at %v", latest, start)
			}
		})
	}
}

func TestASlotMakesItsOwnRollAfterAnotherRunHasGoneBack(t *testing.T) {
	s := newStory(t, 3)
	s.startTimetable()
	defer s.endOtherTimetable()
	s.slowDown()
	if start := s.goingBackAt(4*period, 500*ms); !start.Equal(dawn.Add(day)) {
		t.Errorf("the day-ahead slot has left a horizon that begins at %v", start)
	}
}
