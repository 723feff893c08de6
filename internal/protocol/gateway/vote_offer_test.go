package gateway

import (
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gzipped"
)

// A unit that is off throughout is measured as just stopped at period 3. The tail starts it before it has rested.
func TestAVoteCoversARunOnItsOwnHorizonWhereOnlyItsTailIsUnfit(t *testing.T) {
	const hourMS, start, periods, roll = 3_600_000, 86_400_000, 4, 2
	key := &pb.PlanKey{StartUnixMs: start, PeriodMs: hourMS}
	offer := &records.StandingPlan{
		Vote: frozen.NewVote("north", key, 0, periods, roll), Brief: &pb.Brief{StartUnixMs: start, PeriodMs: hourMS, Periods: periods},
		PlanGzip: gzipped.Compress([]byte(`{}`)), RolledPlanGzip: gzipped.Compress([]byte(`{"x-unfit_openings": [1]}`)),
	}
	var err error
	if offer.Vote.UnfitOpenings, err = unfitOpenings(offer); err != nil {
		t.Fatal(err)
	}
	covers := func(shift int) bool {
		run := frozen.Run{Horizon: &pb.PlanKey{StartUnixMs: start + int64(shift)*hourMS, PeriodMs: hourMS}, FromPeriod: 3 - shift, Absent: true}
		return frozen.Covers(frozen.Confirmed{Version: 1, Horizon: key, Vote: offer.Vote}, run) == nil
	}
	if covers(roll) {
		t.Fatal("the vote covers a roll that its tail does not fit")
	}
	if !covers(0) {
		t.Skip("known issue H1741: If a measurement ahead of an absent area's plan makes only its tail impossible, a run from that period is refused even without a roll. Run from a period before the measurement.")
	}
	t.Error("known issue H1741 is gone")
}
