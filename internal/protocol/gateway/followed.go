package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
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
	base, err := area.Continued(ctx, brief)
	if err != nil {
		return nil, err
	}
	var plans *records.StandingPlan
	if base.Number == brief.BaseVersion {
		plans, err = followedSince(ctx, area, base, published != nil)
	} else {
		plans, err = followedBeforeUndoing(ctx, area, base)
	}
	if rolled := publish.OnHorizon(plans, base.Key); rolled != nil {
		plans = rolled
	}
	if plans == nil || frozen.ShiftBetween(plans.Brief, brief)+int(brief.FromPeriod) > int(brief.Periods) { // It had no plan for the tail.
		return nil, err
	}
	return &records.StandingPlan{Brief: plans.Brief, PlanGzip: plans.PlanGzip}, err
}

// followedSince returns the plans that the area has last followed, or nil if its latest version is known to have them.
func followedSince(ctx context.Context, area publish.Area, latest *pb.Version, hasPlan bool) (*records.StandingPlan, error) {
	s, err := area.Standing(ctx)
	followed := s.LastReplan((*records.Replans_Replan).GetFollowed)
	if err != nil || s.Own == nil || s.Own.Vote.Version > latest.Number || hasPlan && isPublished(s, followed) || publish.PlansFor(s.Own, latest) == nil {
		return nil, err
	}
	return area.PlansOf(ctx, s, followed)
}

// followedBeforeUndoing is the same for the version that a run goes back to.
func followedBeforeUndoing(ctx context.Context, area publish.Area, version *pb.Version) (*records.StandingPlan, error) {
	plans, err := area.FollowedAfter(ctx, version)
	return publish.PlansFor(plans, version), err
}

// tailKey has the plan for the next roll, if the area has followed that in periods which no version has planned.
func tailKey(brief *pb.Brief) string { return followedKey(brief) + "/tail" }

// followedTail returns the value for that key, gzipped, or nil.
func followedTail(ctx context.Context, area publish.Area, brief *pb.Brief) ([]byte, error) {
	if brief.UnplannedUntilUnixMs == 0 || brief.BackToVersion != 0 {
		return nil, nil
	}
	s, err := area.Standing(ctx)
	if err != nil || !s.Replans.GetFollowedTail() || s.Own.Vote.Version > brief.BaseVersion || s.Last.Key.StartUnixMs != s.Own.Brief.StartUnixMs {
		return nil, err
	}
	plans, err := area.PlansOf(ctx, s, s.LastReplan((*records.Replans_Replan).GetFollowed))
	return plans.GetRolledPlanGzip(), err
}

// followedRecords returns what a run must store of both when it begins.
func followedRecords(ctx context.Context, area publish.Area, brief *pb.Brief) (entries []store.Entry, err error) {
	departed, departedErr := departure(ctx, area, brief)
	if departed != nil {
		entries = append(entries, store.Record(followedKey(brief), departed))
	}
	tail, tailErr := followedTail(ctx, area, brief)
	if tail != nil {
		entries = append(entries, store.Entry{Key: tailKey(brief), Value: tail})
	}
	return entries, errors.Join(departedErr, tailErr)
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
