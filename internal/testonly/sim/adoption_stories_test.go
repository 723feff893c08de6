package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/once"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
)

// adoptAt does what `tieline adopt --out` does, at a replica that need not lead. It gives up only between two calls, so an
// adoption that it does not report has not happened.
func (w *world) adoptAt(g *group, request *pb.AdoptPlanRequest) (response *pb.AdoptPlanResponse, served *pb.GetPlanResponse, err error) {
	for giveUp := w.now + 40*time.Second; ; w.sleep(pollEvery) {
		if response, err = absence.Adopt(w.dated(), w.gateway(g), request); err == nil {
			served, _ = gateway.ReadPlan(ctx, w.gateway(g), g.area, &pb.GetPlanRequest{InForce: true})
			return response, served, nil
		} else if !errors.Is(err, absence.ErrNotPlanned) || w.now > giveUp {
			return nil, nil, err
		}
	}
}

func (s *story) adoptFrom(period *uint32) (err error) {
	s.do(func() { _, _, err = s.adoptAt(s.north, &pb.AdoptPlanRequest{FromPeriod: period}) })
	return err
}

func (s *story) adopt() {
	s.t.Helper()
	if err := s.adoptFrom(nil); err != nil {
		s.t.Fatal(err)
	}
}

// adoptOutput has north's operator load a file, and put its plan in force.
func (s *story) adoptOutput(mw int) {
	s.t.Helper()
	s.setOutput(mw)
	s.adopt()
}

func (s *story) wantNoAdoption(period *uint32, why string) {
	s.t.Helper()
	if err := s.adoptFrom(period); !strings.Contains(fmt.Sprint(err), why) {
		s.t.Errorf("the adoption gives %v, and not %q", err, why)
	}
}

// faults are those that once decided whether a plan counted as followed.
var faults = map[string]func(*story){
	"none":               func(*story) {},
	"cut off":            func(s *story) { s.lose(s.north) },
	"only hears agendas": func(s *story) { s.north.cannotInquire = true },
	"hears no agendas":   func(s *story) { s.pause(s.coordinator.leader(), 70*time.Second) },
	"stalled store": func(s *story) {
		s.lose(s.north)
		s.after(35*time.Second, nil, func() { s.north.downUntil = s.now + 25*time.Second })
	},
	"slow store": func(s *story) { s.lose(s.north); s.north.slowBy, s.north.slowUntil = 400*ms, 70*time.Second },
	"new leader": func(s *story) { s.lose(s.north); s.kill(s.north.leader()) },
}

func TestAPlanIsServedAndContinuedIfAndOnlyIfItWasAdopted(t *testing.T) {
	for name, fault := range faults {
		for adopts, want := range map[bool][2]string{true: {"[0 7 7] [7 7 7]", "[0 0 7] after [0 7]"}, false: {"[0 0 0] []", "[0 0 7] after []"}} {
			t.Run(fmt.Sprint(name, ", adopts ", adopts), func(t *testing.T) {
				s := newByTheClock(t)
				fault(s)
				if s.setOutput(7); adopts {
					s.adopt()
				}
				s.runTo(80 * time.Second)
				s.wantInForce(want[0])
				if vote := s.ownVote(s.north); vote.AwaitsAdoption == adopts {
					t.Errorf("the operator is shown %v", vote)
				}
				s.north.cannotInquire = false
				s.bringBack(s.north)
				s.wantCommitted(s.submit(keeping(2)), 2)
				s.wantOutputs(want[1])
			})
		}
	}
}

func TestAPlanIsAdoptedAtAFollowerThatAloneIsCutOff(t *testing.T) {
	s := newByTheClock(t)
	follower := s.gateway(s.north)
	follower.Inquire = func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return nil, errors.New("no reply") }
	s.setOutput(7)
	s.must(func() error { _, err := absence.Adopt(s.dated(), follower, &pb.AdoptPlanRequest{}); return err })
	s.runTo(70 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.wantOutputs("[0 0 7] after [0 7]")
}

func TestTheCoordinatorCannotTellWhenAnAreaLoadsAForecastOrAdoptsItsPlan(t *testing.T) {
	s := newByTheClock(t)
	during := func(action func()) int {
		before, until := s.north.inquiries, s.now+20*time.Second
		action()
		s.runTo(until)
		return s.north.inquiries - before
	}
	if idle, busy := during(func() {}), during(func() { s.adoptOutput(7) }); busy > idle {
		t.Errorf("north has asked %d times, and otherwise %d", busy, idle)
	}
}

// Period 1 lasts from 60 to 120 s, and north learns of version 3 only after it.
func TestAMissedVersionIsNotFollowedBeforeTheAreaReturns(t *testing.T) {
	s := newByTheClock(t)
	run := s.goOn()
	s.until(votes(s.north), func(*leader) { s.lose(s.north) })
	s.wantCommitted(run, 2)
	s.setOutput(7)
	s.wantNoAdoption(nil, "may have been committed")
	s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.runTo(130 * time.Second)
	s.bringBack(s.north)
	s.wantCommitted(s.submit(keeping(2)), 4)
	s.wantOutputs("[0 0 0] after []", "[0 0 0] after []", "[0 0 7] after []")
}

func TestAnAdoptionAndAVoteAreInOneOrder(t *testing.T) {
	for wait := time.Duration(0); wait < 400*ms; wait += 3 * ms {
		s := newWithAUnit(t, evening)
		s.setOutput(7)
		run := s.submit(keeping(2))
		s.runFor(wait)
		var response *pb.AdoptPlanResponse
		s.do(func() { response, _, _ = s.adoptAt(s.north, &pb.AdoptPlanRequest{}) })
		if s.wantCommitted(run, 2); response.GetVersion() == 1 {
			s.wantOutputs("[0 0 7] after [7 7]")
		} else {
			s.wantOutputs("[0 0 7] after []")
		}
	}
}

func TestAnOperatorCanStateFromWhichPeriodAPlanCounts(t *testing.T) {
	s := newByTheClock(t)
	s.lose(s.north)
	s.setOutput(7)
	s.wantNoAdoption(proto.Uint32(0), "must be from 1 to 5")
	s.wantNoAdoption(proto.Uint32(6), "must be from 1 to 5")
	s.wantInForce("[0 0 0] []")
	if err := s.adoptFrom(proto.Uint32(4)); err != nil {
		t.Fatal(err)
	}
	s.wantInForce("[0 0 0] [0 7 7]")
	s.adoptOutput(9)
	s.wantInForce("[0 9 9] [9 9 9]")
	s.runTo(6 * time.Minute)
	s.setOutput(11)
	s.wantNoAdoption(nil, "has begun")
	s.bringBack(s.north)
}

func TestAPeriodFromWhichNoPlanExistsLeavesTheVoteStanding(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		if brief := job.Frozen.GetBrief(); brief.GetFromPeriod() == 2 && brief.StartUnixMs == evening.UnixMilli() {
			return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_NOT_CONFIRMED}}
		}
		return solveWithAUnit(inputs, job)
	}
	s.setOutput(7)
	s.wantNoAdoption(proto.Uint32(2), "the flows cannot be met")
	if s.adopt(); s.ownVote(s.north).Revoked {
		t.Error("the vote is revoked")
	}
	s.wantInForce("[7 7 7] [7 7 7]")
}

func TestNothingIsAdoptedWithoutAVoteOrAPlan(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.wantNoAdoption(nil, "has no standing vote")
	s = newWithAUnit(t, evening)
	s.must(func() error { return s.trip(s.north) })
	s.wantNoAdoption(nil, "has no plan for its newest files")
	s.dismiss(s.north)
	s.setOutput(7)
	s.wantNoAdoption(nil, "takes a worker")
	s.wantInForce("[0 0 0] []")
}

func TestAnAreaWithoutAWorkerIsHeldAsSoonAsItReturns(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.tripAtPeriodTwo()
	s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.wantAbsent(s.submit(keeping(2)), time.Second, "north")
	s.dismiss(s.north)
	s.bringBack(s.north)
	s.wantHeld(s.submit(keeping(2)), 8*time.Second, "north")
	s.wantOutputs("[0 0 0] after []", "[0 0 0] after []", "[0 0 7] after []")
}

// tripAtPeriodTwo loads a file for which north's own plan keeps two periods, but a run from period 0 would not.
func (s *story) tripAtPeriodTwo() {
	s.must(func() error { return s.loadAreaWith(s.north, `, "Output": 7, "TripsAt": 2`) })
	s.runFor(10 * time.Second)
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

func TestAMissedVersionKeepsItsPlanAfterAnyNumberOfChanges(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.adoptOutput(7)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	for mw := range 200 {
		if s.setOutput(100 + mw); s.adoptFrom(proto.Uint32(2)) != nil {
			t.Fatal("a plan was not adopted")
		}
	}
	if kept := len(s.north.read(store.Under("replanned/"))); kept > 8 {
		t.Errorf("north keeps %d records for two plans", kept)
	}
	s.bringBack(s.north)
	s.wantOutputs("[7 7 7] after []")
	s.wantInForce("[7 7 299] [299 299 299]")
}

// The new files leave a plan for today, but none for the roll. The coordinator does not hear of the revocation.
func TestNoMissedVersionHasOlderFilesAfterAnUnheardRevocation(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.solver = func(inputs *pb.GetInputsResponse, job *pb.Job) *pb.FinishJobRequest {
		if job.Run == "standing" && job.Frozen.Brief.StartUnixMs == midnight.UnixMilli() {
			return &pb.FinishJobRequest{Job: job.Id, Answer: &pb.Answer{Status: pb.Answer_STATUS_NOT_CONFIRMED}}
		}
		return solveWithAUnit(inputs, job)
	}
	s.lose(s.north)
	s.adoptOutput(7)
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.wantAbsent(s.rollTo(midnight), time.Second, "north")
	s.bringBack(s.north)
	s.wantCommitted(s.submit(keeping(1)), 4)
	s.wantOutputs("[0 0 0] after []", "[0 0 0] after []", "[0 7 7] after [7]")
}

// The adopted plan was confirmed only from period 2. It may break the new files before that, or on its way there.
func TestAMissedVersionGetsOnlyAPlanThatWasConfirmedForAllItsOpenPeriods(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	if s.setOutput(7); s.adoptFrom(proto.Uint32(2)) != nil {
		t.Fatal("the plan was not adopted")
	}
	for _, from := range []uint32{1, 2, 0, 2, 1} {
		s.wantAbsent(s.submit(keeping(from)), absentAfter, "north")
	}
	s.bringBack(s.north)
	s.runFor(5 * time.Second)
	if inForce := byMinute(s.readPlan(&pb.GetPlanRequest{InForce: true}).Json); inForce[minuteOf(evening.UnixMilli())+2] != 7 {
		t.Errorf("north is told to follow %v, and not the plan that it has adopted", inForce)
	}
	s.wantCommitted(s.submit(keeping(2)), 7)
	s.wantOutputs("[0 0 0] after []", "[0 0 7] after []", "[0 0 0] after []", "[0 0 7] after []", "[0 0 0] after []", "[0 0 7] after []")
}

func TestAMissedVersionKeepsAnAdoptedPlanThatAMeasurementMakesUnfit(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.must(func() error { return s.loadAreaWith(s.north, `, "Output": 7, "Unfit": [2]`) })
	s.adopt()
	s.wantCommitted(s.submit(mayHold(keeping(1))), 2)
	s.wantCommitted(s.submit(mayHold(keeping(2))), 3)
	s.bringBack(s.north)
	if got := s.planOf(3).Output; got[2] != 7 {
		t.Errorf("version 3 has gone back to %v", got)
	}
}

func TestAnAdoptedPlanComesWithItsOwnFilesAndItsMissedVersionKeepsThem(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.adoptOutput(7)
	if file := s.readPlan(&pb.GetPlanRequest{InForce: true, WithInputs: true}).Inputs.AreaJson; !strings.Contains(string(file), `"Output": 7`) {
		t.Errorf("the adopted plan comes with %s", file)
	}
	s.wantCommitted(s.submit(mayHold(keeping(1))), 2)
	s.bringBack(s.north)
	s.planOf(2)
	s.must(func() error {
		held, err := areafiles.ReadArea(ctx, s.anyReplica(s.north))
		for more := range areafiles.RevisionsKept + 1 {
			err = errors.Join(err, s.loadAreaWith(s.north, fmt.Sprint(`, "x-note": `, more)))
		}
		_, lost := areafiles.ReadRevision(ctx, s.gateway(s.north), held.Revision)
		return errors.Join(err, lost)
	})
}

func TestAHoldAsksThePlanThatConfirmedItsFirstPeriod(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.must(func() error {
		_, err := areafiles.LoadArea(ctx, s.anyReplica(s.north), "north", &pb.LoadAreaRequest{Json: []byte(`{"Unfit": [1]}`)})
		return err
	})
	s.wantCommitted(s.submit(from(evening, dayAhead(time.Minute))), 2)
	s.wantCommitted(s.submit(keeping(2)), 3)
	s.dismiss(s.north)
	s.wantNotHeld(s.submit(mayHold(keeping(1))), "does not cover this run's periods")
}

func TestALateCopyOfAnAdoptionAsksForNoNewPlan(t *testing.T) {
	s := newWithAUnit(t, evening)
	request := &pb.AdoptPlanRequest{FromPeriod: new(uint32(2)), Ticket: &pb.Ticket{Id: "first"}}
	send := func() error {
		_, err := once.Do(s.dated(), s.anyReplica(s.north), request, nil, func(ctx context.Context) error {
			_, err := absence.Adopt(ctx, s.gateway(s.north), request)
			return err
		})
		return err
	}
	s.must(func() (err error) { request.Ticket.Mark, err = once.Mark(ctx, s.anyReplica(s.north)); return err })
	s.must(send)
	s.wantCommitted(s.submit(from(evening, dayAhead(time.Minute))), 2)
	s.setOutput(7)
	s.must(send)
	s.runFor(10 * time.Second)
	s.dismiss(s.north)
	s.wantCommitted(s.submit(keeping(0)), 3)
}
