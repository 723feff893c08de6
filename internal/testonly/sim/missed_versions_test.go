package sim

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestWhichPlanAMissedVersionGetsDoesNotDependOnTheAreasClocks(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour, time.Hour} {
		for _, newLeader := range []bool{false, true} {
			s := newWithAUnit(t, evening)
			if s.lose(s.north); newLeader {
				s.kill(s.north.leader())
			}
			s.wantAbsent(s.goOn(), absentAfter, "north")
			s.north.leader().skew = skew
			s.runFor(time.Second)
			s.adoptOutput(7)
			s.wantAbsent(s.goOn(), time.Second, "north")
			s.bringBack(s.north)
			s.wantOutputs("[7 7 7] after []", "[7 7 7] after []") // Both open the periods that the adoption covers.
		}
	}
}

func TestARunThatAMissedVersionOvertakesCommitsOnTheAreasReturn(t *testing.T) {
	s := newStory(t, 1)
	s.solver = solveWithAUnit
	s.optIn(s.areas...)
	s.commit(1, 1)
	overtaken := s.submit(dayAhead(time.Hour))
	s.until(ordersPrepare, func(*leader) { s.lose(s.north) })
	s.wantAbsent(s.goOn(), absentAfter, "north")
	s.bringBack(s.north)
	s.wantCommitted(overtaken, 3)
	s.wantOutputs("[0 0 0] after []", "[0 0 0] after []")
}

func TestAWhatIfBeginsAgainWithAnAreaThatHasMissedVersions(t *testing.T) {
	s := newWithAUnit(t, evening)
	open := s.submit(mayHold(s.slowScenario(3*time.Minute, time.Hour)))
	s.runFor(2 * time.Second)
	s.lose(s.north)
	for _, mw := range []int{7, 9} {
		s.setOutput(mw)
		s.wantAbsent(s.submit(keeping(0)), absentAfter, "north")
	}
	s.bringBack(s.north)
	s.must(func() error { return s.ledger().RevokeFor(ctx, "north") })
	s.runFor(8 * time.Second)
	s.wantCommitted(s.submit(mayHold(dayAhead(20*time.Second))), 4)
	if run := s.await(open); run.Outcome != pb.Run_OUTCOME_EVALUATED || run.Absent != nil {
		t.Errorf("the what-if did not begin again with north: %v", run)
	}
}
