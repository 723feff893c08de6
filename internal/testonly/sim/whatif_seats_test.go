package sim

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator"
)

func TestWhatIfsAreTakenUpAsFarAsThereAreSeats(t *testing.T) {
	for _, c := range []struct{ workers, least, most int }{{1, seats, seats + 6}, {10, 10 * seats, 40}} {
		s := newPools(t, 20, c.workers, 200*ms)
		var open []*submission
		for range 40 {
			open = append(open, s.submit(whatIf(time.Hour)))
			s.runFor(20 * ms) // One with an earlier deadline would go ahead of those that wait.
		}
		s.runFor(3 * time.Second)
		takenUp := len(open) - s.coordinator.leader().coordinator.(*coordinator.Leader).Stats().Queued
		if takenUp < c.least || takenUp > c.most {
			t.Errorf("with %d workers an area, %d what-ifs were taken up", c.workers, takenUp)
		}
		for _, submitted := range open {
			if run := s.await(submitted); run.Outcome != pb.Run_OUTCOME_EVALUATED {
				t.Errorf("%v: %s", run.Outcome, run.Reason)
			}
		}
	}
}
