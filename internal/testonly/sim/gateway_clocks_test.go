package sim

import (
	"strings"
	"testing"
	"time"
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
		s.wantInForce("[0 0 0] []")
		if vote := s.ownVote(s.north); !vote.Revoked || !strings.Contains(vote.Trouble, "clocks disagree") {
			t.Errorf("beside a clock that is %v ahead, the vote is %v", wrong, vote)
		}
		s.north.otherClock = 0
		s.adopt()
		s.wantInForce("[0 0 7] [7 7 7]")
		s.bringBack(s.north)
	}
}

func TestClocksThatDisagreeWithinAPeriodDoNotStopAPlan(t *testing.T) {
	s := newByTheClock(t)
	s.north.otherClock = 5 * time.Second
	s.cutOffWithANewLeader()
	s.adoptOutput(7)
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
		s.adoptOutput(7)
		s.wantInForce("[0 0 7] [7 7 7]")
		s.bringBack(s.north)
	}
}
