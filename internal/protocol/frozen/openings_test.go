package frozen

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAVoteCoversNoRunAtAnUnfitOpeningOnEitherHorizon(t *testing.T) {
	const hourMS, start = 3_600_000, 86_400_000
	key := &pb.PlanKey{StartUnixMs: start, PeriodMs: hourMS}
	vote := NewVote("north", key, 0, 4, 2)
	vote.UnfitOpenings = []uint32{1, 3, 5}
	for hour := range 6 {
		for _, shift := range []int{0, 2} {
			if hour < shift || hour >= shift+4 {
				continue
			}
			run := Run{Horizon: &pb.PlanKey{StartUnixMs: start + int64(shift)*hourMS, PeriodMs: hourMS}, FromPeriod: hour - shift}
			for _, run.Absent = range []bool{true, false} { // A held area answers for the plan that it has by then.
				if gap := Covers(Confirmed{Version: 1, Horizon: key, Vote: vote}, run); (gap != nil) != (run.Absent && hour%2 == 1) {
					t.Errorf("%+v: %v", run, gap)
				}
			}
		}
	}
}
