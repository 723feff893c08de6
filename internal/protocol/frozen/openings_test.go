package frozen

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/gzipped"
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

func TestAPlanFitsNoOpeningThatItNotesOrThatIsBehindAMeasurementWhichItCounted(t *testing.T) {
	for plan, want := range map[string][]uint32{
		`{"initial": {"thermal": {}}}`:                                                                           {0, 1, 2, 3},
		`{"x-unfit_openings": [1, 2]}`:                                                                           {0, 3},
		`{"initial": {"x-accounts": {"lake": {"measured_at": 2}}}}`:                                              {2, 3},
		`{"initial": {"x-units": {"coal": {"reading": {"period": 2, "counted_from": 3}}}}}`:                      {2, 3},
		`{"initial": {"x-units": {"coal": {"reading": {"period": -1, "counted_from": 0}}}}}`:                     {0, 1, 2, 3},
		`{"initial": {"x-units": {"coal": {"reading": null, "replaced": [{"period": 2, "counted_from": 2}]}}}}`:  {0, 1, 2, 3},
		`{"initial": {"x-accounts": {"lake": {"readings": [{"period": 1, "counted_from": 1}, {"period": 3}]}}}}`: {1, 2, 3},
	} {
		fitting := slices.DeleteFunc([]uint32{0, 1, 2, 3}, func(first uint32) bool {
			fits, _ := FitsFrom(gzipped.Compress([]byte(plan)), first)
			return !fits
		})
		if !slices.Equal(fitting, want) {
			t.Errorf("%s fits from %v, and not %v", plan, fitting, want)
		}
	}
}
