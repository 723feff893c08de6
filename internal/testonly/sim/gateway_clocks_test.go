package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/protocol/gateway"
)

// cutOffWithANewLeader leaves north a leader that has never heard the coordinator's time.
func (s *story) cutOffWithANewLeader() {
	s.lose(s.north)
	s.kill(s.north.leader())
	s.runFor(10 * time.Second)
}

func TestAGatewayThatCannotTellWhatHasBegunMakesNoPlanUntilItCan(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Minute, time.Minute} {
		s := newByTheClock(t)
		s.runTo(65 * time.Second)
		s.north.otherClock = wrong
		s.cutOffWithANewLeader()
		s.setOutput(7)
		s.runFor(2 * time.Second)
		s.wantInForce("[0 0 0] [0 0 0]")
		if vote := s.ownVote(s.north); !vote.Revoked || !strings.Contains(vote.Trouble, "clocks disagree") {
			t.Errorf("beside a clock that is %v ahead, the vote is %v", wrong, vote)
		}
		s.north.otherClock = 0
		s.runFor(2 * time.Second)
		s.wantInForce("[0 0 7] [7 7 7]")
		s.bringBack(s.north)
	}
}

func TestClocksThatDisagreeWithinAPeriodDoNotStopAPlan(t *testing.T) {
	s := newByTheClock(t)
	s.north.otherClock = 5 * time.Second
	s.cutOffWithANewLeader()
	s.setOutput(7)
	s.wantInForce("[0 7 7] [7 7 7]")
	s.bringBack(s.north)
}

func TestAVoteBesideAWrongClockDoesNotMisleadALaterLeader(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Minute, time.Minute} {
		s := newByTheClock(t)
		s.north.otherClock = wrong
		s.wantCommitted(s.submit(keeping(1)), 2)
		s.runTo(65 * time.Second)
		s.north.otherClock = 0
		s.cutOffWithANewLeader()
		s.setOutput(7)
		s.wantInForce("[0 0 7] [7 7 7]")
		s.bringBack(s.north)
	}
}

func TestAGuessedDateIsCorrectedThoughTheClockWasSetMeanwhile(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, time.Hour} {
		s := newWithAUnit(t, evening)
		s.cutOffWithANewLeader()
		s.wantAbsent(s.goOn(), absentAfter, "north")
		s.north.leader().skew = wrong
		s.runFor(time.Second)
		s.setOutput(7)
		s.wantAbsent(s.goOn(), time.Second, "north")
		s.north.leader().skew = 0
		s.bringBack(s.north)
		s.wantOutputs("[0 0 0] after []", "[7 7 7] after []")
	}
}

func TestQuickChangesByAWrongClockCountFromWhenTheyWereMade(t *testing.T) {
	for _, wrong := range []time.Duration{-2 * time.Minute, 2 * time.Minute} {
		s := newWithAUnit(t, evening)
		s.lose(s.north)
		s.wantAbsent(s.goOn(), 2*absentAfter, "north")
		s.runFor(10 * time.Second)
		for _, mw := range []int{5, 6, 7} {
			s.must(func() error {
				dated := audit.WithCaller(ctx, audit.Caller{Name: "operator", At: s.clock(&process{skew: wrong})})
				_, err := gateway.LoadArea(dated, s.anyReplica(s.north), "north", &pb.LoadAreaRequest{Json: fmt.Appendf(nil, `{"standing_vote": true, "Output": %d}`, mw)})
				return err
			})
		}
		s.runFor(10 * time.Second)
		s.wantAbsent(s.goOn(), time.Second, "north")
		s.bringBack(s.north)
		s.wantOutputs("[0 0 0] after []", "[7 7 7] after []")
	}
}
