package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// The areas' files have no times, and so have data for any day.
func TestAStandingVoteCoversASecondRoll(t *testing.T) {
	s := newVoting(t)
	s.lose(s.north)
	s.wantAbsent(s.rollTo(midnight), absentAfter, "north")
	run := s.await(s.rollTo(midnight.Add(24 * time.Hour)))
	if strings.Contains(run.GetReason(), "does not cover this run's periods") {
		t.Skip("known issue KH21: A standing vote covers one roll, however far the area's data reach.")
	}
	t.Errorf("known issue KH21 is gone, if this run committed: %v", run)
}

// Both clocks say that the run is in time, so it is, whichever of them is wrong.
func TestARunCommitsBesideASlowClockAndADeadReplica(t *testing.T) {
	s := newStory(t, 3)
	submitted := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(1), func(l *leader) {
		s.wrongClock = wrongClock{machine: (l.machine + 1) % groupSize, ahead: -time.Hour, down: (l.machine+2)%groupSize + 1}
	})
	s.runFor(2 * time.Minute)
	if s.wrongClock.down = 0; !submitted.done {
		t.Skip("known issue KH22: One wrong clock and one dead replica of three stop all runs, even those that are in time by both clocks.")
	}
	t.Errorf("known issue KH22 is gone, if this run committed: %v", submitted.run)
}

func TestAnAreaAnswersThoughOneReplicaReachesTheCoordinatorAndAnotherTheWorkers(t *testing.T) {
	m := calmMesh(1)
	defer m.close()
	north := m.areas[0]
	others := slices.DeleteFunc(m.replicas(north), func(name string) bool { return name == north.site.name })
	for _, link := range [][2][]string{{leaderOf(north), m.workersOf(north)}, {others, m.replicas(m.coordinator)}} {
		m.impair(link[0], link[1], cut)
		m.impair(link[1], link[0], cut)
	}
	run := m.await(m.submit(dayAhead(time.Minute)))
	if run.GetOutcome() == pb.Run_OUTCOME_REFUSED {
		t.Logf("a gateway's replicas do not relay for each other: %s", run.Reason)
		t.Skip("known issue KH27: An area cannot answer if only one replica reaches the coordinator, and only others reach the workers.")
	}
	t.Errorf("known issue KH27 is gone, if this run committed: %v", run)
}
