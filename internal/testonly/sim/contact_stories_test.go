package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gateway"
)

// In these stories the agendas, and the answers to what the operator asks, disagree about whether north is cut off.

func TestAnAreaThatHearsAgendasButCannotNameTheLatestVersionFollowsItsPlanInForce(t *testing.T) {
	s := newByTheClock(t)
	s.north.cannotInquire = true
	s.setOutput(7)
	s.runTo(70 * time.Second)
	s.wantInForce("[0 7 7] [7 7 7]")
	s.north.cannotInquire = false
	s.runFor(3 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.wantOutputs("[0 0 7] after [0 7]")
}

func TestARunContinuesThePlanInForceWhileTheAreaCannotNameTheLatestVersion(t *testing.T) {
	s := newByTheClock(t)
	s.north.cannotInquire = true
	s.setOutput(7)
	s.runTo(70 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.north.cannotInquire = false
	s.runFor(3 * time.Second)
	s.wantOutputs("[0 0 7] after [0 7]")
}

func TestAnAreaThatCanNameTheLatestVersionWithoutAgendasFollowsItsPublishedPlan(t *testing.T) {
	s := newByTheClock(t)
	s.pause(s.coordinator.leader(), 70*time.Second)
	s.setOutput(7)
	s.runTo(80 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	s.wantOutputs("[0 0 7] after []")
}

func TestAPlanThatDepartsWhileTheGatewayCannotAnswerIsNotFollowed(t *testing.T) {
	for fault, stall := range stalls {
		for _, cutOff := range []bool{false, true} {
			t.Run(fmt.Sprint(fault, ", cut off ", cutOff), func(t *testing.T) {
				s := newByTheClock(t)
				s.setOutput(7)
				s.runTo(45 * time.Second)
				s.north.cannotInquire = cutOff
				stall(s, 25*time.Second)
				s.runTo(90 * time.Second)
				s.wantInForce("[0 0 7] [7 7 7]")
				s.north.cannotInquire = false
				s.runFor(3 * time.Second)
				s.wantCommitted(s.submit(keeping(2)), 2)
				s.wantOutputs("[0 0 7] after []")
			})
		}
	}
}

func TestACutOffAreaFollowsAPlanThatItsGatewayServesBeforeOrAfterAStall(t *testing.T) {
	for fault, stall := range stalls {
		for _, c := range []struct{ cutAt, stallAt, returnsAt time.Duration }{{20, 20, 70}, {20, 45, 90}, {20, 32, 70}, {32, 32, 64}} {
			t.Run(fmt.Sprint(fault, c), func(t *testing.T) {
				s := newByTheClock(t)
				s.setOutput(7)
				s.runTo(c.cutAt * time.Second)
				s.north.cannotInquire = true
				s.runTo(c.stallAt * time.Second)
				stall(s, 25*time.Second)
				s.runTo(c.returnsAt * time.Second)
				s.wantInForce("[0 7 7] [7 7 7]")
				s.north.cannotInquire = false
				s.runFor(3 * time.Second)
				s.wantCommitted(s.submit(keeping(2)), 2)
				s.wantOutputs("[0 0 7] after [0 7]")
			})
		}
	}
}

func TestOnASlowStoreAPlanIsFollowedOnlyIfTheOperatorCanReadItInTime(t *testing.T) {
	for slowBy, want := range map[time.Duration]string{
		200 * ms: "[0 0 7] after [0 7]", 400 * ms: "[0 0 7] after [0 7]", 1200 * ms: "[0 0 7] after []", 2 * time.Second: "[0 0 7] after []",
	} {
		for _, healsAt := range []time.Duration{62 * time.Second, 70 * time.Second, 90 * time.Second} {
			t.Run(fmt.Sprint(slowBy, " until ", healsAt), func(t *testing.T) {
				s := newByTheClock(t)
				s.setOutput(7)
				s.runTo(30 * time.Second)
				s.north.cannotInquire, s.north.slowBy, s.north.slowUntil = true, slowBy, healsAt
				s.runTo(healsAt + 10*time.Second)
				s.north.cannotInquire = false
				s.runFor(3 * time.Second)
				s.wantCommitted(s.submit(keeping(2)), 2)
				s.wantOutputs(want)
			})
		}
	}
}

// stalls keep north's gateway from answering, and leave it its leader.
var stalls = map[string]func(*story, time.Duration){
	"store":   func(s *story, d time.Duration) { s.north.downUntil = s.now + d },
	"process": func(s *story, d time.Duration) { s.pause(s.north.leader(), d) },
}

func TestAnAgendaDoesNotEndACutWhileTheAreaCannotNameTheLatestVersion(t *testing.T) {
	for heardAt := 57 * time.Second; heardAt < time.Minute; heardAt += 250 * ms {
		s := newByTheClock(t)
		s.north.cannotInquire = true
		s.cutOff(s.north, heardAt-s.now, heardAt-s.now)
		s.setOutput(7)
		s.runTo(61 * time.Second)
		s.north.cannotInquire = false
		s.runFor(3 * time.Second)
		s.wantCommitted(s.submit(keeping(2)), 2)
		s.wantOutputs("[0 0 7] after [0 7]")
	}
}

func TestAPlanIsFollowedIfAFollowerThatAloneIsCutOffServesIt(t *testing.T) {
	s := newByTheClock(t)
	follower := s.gateway(s.north)
	follower.Inquire = func(context.Context, *pb.Inquiry) (*pb.Decisions, error) { return nil, errors.New("no reply") }
	s.setOutput(7)
	var served unitPlan
	for s.now < time.Minute-time.Second {
		s.must(func() error {
			if _, err := follower.Latest(ctx); err == nil {
				return errors.New("known issue W640 is gone, if the follower has asked another replica")
			}
			response, err := gateway.ReadPlan(ctx, follower, "north", &pb.GetPlanRequest{InForce: true})
			return errors.Join(err, json.Unmarshal(response.GetJson(), &served))
		})
		s.runFor(time.Second)
	}
	s.runTo(70 * time.Second)
	s.wantCommitted(s.submit(keeping(2)), 2)
	if got := s.planOf(2).String(); fmt.Sprint(served.Output) != "[0 7 7]" || got != "[0 0 7] after []" {
		t.Fatalf("known issue W640 is gone, if version 2 continues %v: it has %s", served.Output, got)
	}
	t.Skip("known issue W640: only the leader's contact counts")
}

func TestTheCoordinatorCannotTellWhenAnAreaLoadsAForecast(t *testing.T) {
	s := newByTheClock(t)
	inTenSeconds := func() int {
		before := s.north.inquiries
		s.runFor(10 * time.Second)
		return s.north.inquiries - before
	}
	idle := inTenSeconds()
	s.setOutput(7)
	if inTenSeconds() > idle+5 {
		t.Skip("known issue S652: a gateway asks every second while it has a plan that no version has")
	}
	t.Error("known issue S652 is gone")
}
