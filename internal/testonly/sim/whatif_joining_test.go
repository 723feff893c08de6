package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/frontend"
)

func TestWhatIfsOnAnEarlierVersionOutliveTheJoiningOfAnArea(t *testing.T) {
	for name, backTo := range map[string]uint64{"left behind": 0, "gone back": 1} {
		t.Run(name, func(t *testing.T) {
			s := newPools(t, 20, 2, 10*ms)
			s.limit(frontend.Limits{RunningWhatIfs: 1})
			s.wantCommitted(s.submit(startingAt(dawn)), 1)
			s.admit("yonder")
			s.grow()
			request := s.slowScenario(time.Second, time.Hour)
			request.FromPeriod, request.BackToVersion = 1, backTo
			running := s.submit(request)
			s.runFor(time.Second)
			queued := s.submit(proto.CloneOf(request))
			s.runFor(time.Second)
			s.wantTies(s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 2), 3)
			s.kill(s.coordinator.leader())
			for _, submitted := range []*submission{running, queued} {
				if run := s.await(submitted); run.Outcome != pb.Run_OUTCOME_EVALUATED || len(run.Flows) != 2 {
					t.Errorf("%v with %d ties: %s", run.Outcome, len(run.Flows), run.Reason)
				}
			}
		})
	}
}
