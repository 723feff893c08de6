package gateway

import (
	"bytes"
	"cmp"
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

// followedKey has the plan that a run continues, if that is not its base version's.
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
	s, err := area.Standing(ctx)
	var plans *records.StandingPlan
	switch {
	case err != nil:
	case base.Number == brief.BaseVersion && s.Own != nil:
		plans, err = followedSince(ctx, area, s, base, brief, published != nil)
	case base.Number != brief.BaseVersion || published != nil:
		plans, err = followedUnderEndedVote(ctx, area, base)
	}
	if plans == nil {
		return nil, err
	}
	return &records.StandingPlan{Brief: plans.Brief, PlanGzip: plans.PlanGzip}, err
}

// followedSince returns the plans that the area has last followed, or nil if its latest version is known to have them.
func followedSince(ctx context.Context, area publish.Area, s publish.Standing, latest *pb.Version, brief *pb.Brief, hasPlan bool) (*records.StandingPlan, error) {
	followed, periods := s.LastFollowed(), int(brief.Periods)
	afterTail := s.Replans.GetFollowedTail() && frozen.ShiftBetween(latest.Key, brief) > periods
	// A version that was planned on the area's return, for newer files than it had followed, is what it follows from then on.
	superseded := followed.GetNumber() < s.Replans.GetPublished()
	if s.Own.Vote.Version > latest.Number || hasPlan && (isPublished(s, followed) || superseded) && !afterTail || publish.PlansFor(s.Own, latest) == nil {
		return nil, nil
	}
	plans, err := area.PlansOf(ctx, s, followed)
	switch onHorizon := publish.OnHorizon(plans, latest.Key); {
	case err != nil:
		return nil, err
	case afterTail && publish.RollOf(onHorizon) > 0: // The run begins after a gap.
		return publish.OnHorizon(onHorizon, &pb.Brief{StartUnixMs: onHorizon.Vote.RolledStart.AsTime().UnixMilli()}), nil
	case onHorizon != nil:
		return onHorizon, nil
	case frozen.ShiftBetween(plans.Brief, brief)+int(brief.FromPeriod) > periods: // It had no plan for the tail.
		return nil, nil
	}
	return plans, nil
}

// followedUnderEndedVote is the same for the version that a run goes back to, and for the latest after a restore.
func followedUnderEndedVote(ctx context.Context, area publish.Area, version *pb.Version) (*records.StandingPlan, error) {
	if _, err := area.Sources(ctx, version.Number, ""); errors.Is(err, publish.ErrNotFound) { // The version may be newer than the backup.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	plans, err := area.FollowedAfter(ctx, version)
	return publish.PlansFor(plans, version), err
}

// continuesAnotherPast reports whether the area has come to follow another plan since a run began, in periods that the run
// keeps or drops. If so, it gives the run that past, and drops all its results.
func continuesAnotherPast(ctx context.Context, area publish.Area, brief *pb.Brief) (bool, error) {
	var then *records.StandingPlan
	now, err := departure(ctx, area, brief)
	if err = errors.Join(err, store.Read(ctx, area.Store, store.One(followedKey(brief), &then))); err != nil || bytes.Equal(now.GetPlanGzip(), then.GetPlanGzip()) {
		return false, err
	}
	old, oldErr := continuedPlan(ctx, area, brief, then)
	current, currentErr := continuedPlan(ctx, area, brief, now)
	if err = errors.Join(oldErr, currentErr); err != nil || old == nil || current == nil {
		return false, err
	}
	past := min(frozen.ShiftBetween(cmp.Or(now, then).Brief, brief)+int(brief.FromPeriod), int(brief.Periods))
	if first, err := firstDifference(old, current, brief); err != nil || first >= past {
		return false, err
	}
	change := store.Change{If: []store.Condition{publish.Joined(brief.Run)}, Delete: allResults(brief.Run)}
	if now == nil {
		change.Delete = append(change.Delete, store.Key(followedKey(brief)))
	}
	if change.Put, err = followedRecords(ctx, area, brief); err == nil {
		_, err = area.Store.Write(ctx, change)
	}
	return true, err
}

// tailKey has the plan for the next roll, if the area has followed that in periods which no version has planned.
func tailKey(brief *pb.Brief) string { return followedKey(brief) + "/tail" }

// followedTail returns the value for that key, gzipped, or nil.
func followedTail(ctx context.Context, area publish.Area, brief *pb.Brief) ([]byte, error) {
	if brief.UnplannedUntilUnixMs == 0 || brief.BackToVersion != 0 {
		return nil, nil
	}
	s, err := area.Standing(ctx)
	if err != nil || !s.Replans.GetFollowedTail() || s.Own.Vote.Version > brief.BaseVersion {
		return nil, err
	}
	plans, err := area.PlansOf(ctx, s, s.LastFollowed())
	return publish.OnHorizon(plans, s.Last.Key).GetRolledPlanGzip(), err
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

// fixPastOfWhatIf stores those records once for each base version, since a what-if may begin again on a later one without
// joining again. It returns the one under followedKey. No worker may get a job while it fails: the version's plan may need that worker.
func fixPastOfWhatIf(ctx context.Context, area publish.Area, brief *pb.Brief) (departed *records.StandingPlan, err error) {
	fixed := followedKey(brief) + "/fixed"
	change := store.Change{If: []store.Condition{publish.Joined(brief.Run), store.Absent(fixed)}}
	if change.Put, err = followedRecords(ctx, area, brief); err != nil {
		return nil, err
	}
	change.Put = append(change.Put, store.Entry{Key: fixed})
	if _, err = area.Store.Write(ctx, change); err == nil {
		err = store.Read(ctx, area.Store, store.One(followedKey(brief), &departed))
	}
	return departed, err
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
