package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// A run's workers continue from what the area has really done, and its version keeps the past as it was published. The two
// differ only after the area has been cut off. Package frozen says how a plan holds both.

// followedKey has the plan that a run continues, if that is not its base version's. It stays as it was when the run began.
func followedKey(brief *pb.Brief) string {
	return fmt.Sprintf("%sfollowed/%d", publish.Scratch(brief.Run), publish.PastVersion(brief))
}

// departure returns the record for that key, or nil. It fails while the base version awaits its plan.
func departure(ctx context.Context, area publish.Area, brief *pb.Brief) (*records.StandingPlan, error) {
	if brief.BaseVersion == 0 {
		return nil, nil
	}
	_, published, err := planOf(ctx, area, brief.BaseVersion)
	if err != nil && !errors.Is(err, publish.ErrNotFound) {
		return nil, err
	}
	s, err := area.Standing(ctx)
	followed := s.LastReplan((*records.Replans_Replan).GetFollowed)
	if err != nil || s.Own == nil || s.Own.Vote.Version > brief.BaseVersion || publish.PastVersion(brief) != brief.BaseVersion ||
		published != nil && followed.GetNumber() == s.Replans.GetPublished() {
		return nil, err
	}
	base, baseErr := area.Continued(ctx, brief)
	plans, err := area.PlansOf(ctx, s, followed)
	if err = errors.Join(baseErr, err); err != nil || publish.PlansFor(s.Own, base) == nil {
		return nil, err
	}
	if rolled := publish.OnHorizon(plans, base.Key); rolled != nil {
		plans = rolled
	}
	if frozen.ShiftBetween(plans.Brief, brief)+int(brief.FromPeriod) > int(brief.Periods) { // It had no plan for the tail.
		return nil, nil
	}
	return &records.StandingPlan{Brief: plans.Brief, PlanGzip: plans.PlanGzip}, nil
}

// continuedPlan returns the plan that a run's workers continue, gzipped, or nil if a restore has lost it.
func continuedPlan(ctx context.Context, area publish.Area, brief *pb.Brief, departed *records.StandingPlan) ([]byte, error) {
	if departed != nil || brief.BaseVersion == 0 {
		return departed.GetPlanGzip(), nil
	}
	_, plan, err := planOf(ctx, area, publish.PastVersion(brief))
	if errors.Is(err, publish.ErrNotFound) {
		return nil, nil
	}
	return plan, err
}

// asFollowed unpacks a plan as the area follows it, and reports whether it was published with another past.
func asFollowed(planGzip []byte) (planJSON []byte, stated bool, err error) {
	if planJSON, err = decompress(planGzip); err != nil {
		return nil, false, err
	}
	return frozen.Followed(planJSON)
}

// asPublished gives a confirmed plan the past of an earlier version's, if that is known.
func asPublished(planGzip []byte, brief *pb.Brief, before *records.Prepared, departed bool) (_ []byte, err error) {
	if before == nil || brief.FromPeriod == 0 && !departed || bytes.Equal(before.PlanGzip, planGzip) {
		return planGzip, nil
	}
	past := frozen.Past{
		Periods: int(brief.Periods), Shift: frozen.ShiftBetween(before.Holding.GetVersion().GetKey(), brief), Kept: int(brief.FromPeriod), Departed: departed,
	}
	planJSON, planErr := decompress(planGzip)
	if past.Plan, err = decompress(before.PlanGzip); err != nil || planErr != nil {
		return nil, errors.Join(err, planErr)
	}
	published, err := frozen.Published(planJSON, past)
	if err != nil || bytes.Equal(published, planJSON) {
		return planGzip, err
	}
	return compressPlan(published), nil
}

// planOn returns the first of some plans, without the ties that have been removed since they were confirmed.
func planOn(ties []*pb.Tie, plans *records.StandingPlan) ([]byte, error) {
	if len(plans.Brief.Ties) == len(ties) {
		return plans.PlanGzip, nil
	}
	plan, err := decompress(plans.PlanGzip)
	if err == nil {
		plan, err = frozen.OnTies(plan, ties)
	}
	return compressPlan(plan), err
}

// firstDifference returns the first period in which two gzipped plans differ as they are followed, or the number of periods.
func firstDifference(a, b []byte, brief *pb.Brief) (int, error) {
	one, _, oneErr := asFollowed(a)
	other, _, otherErr := asFollowed(b)
	first, err := frozen.FirstDifference(one, other, int(brief.Periods))
	return first, errors.Join(oneErr, otherErr, err)
}
