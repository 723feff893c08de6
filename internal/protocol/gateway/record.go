package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// A run's workers continue from the area's record, and its version keeps the past as it was published. The two differ only
// after the operator has adopted a plan. Package frozen says how a plan holds both.

// adoptedKey has the plan that a run continues, if that is not its base version's.
func adoptedKey(brief *pb.Brief) string {
	return fmt.Sprintf("%sfollowed/%d", publish.Scratch(brief.Run), publish.PastVersion(brief))
}

// tailKey has the adopted plan for the periods after that version's, if the run's horizon has moved.
func tailKey(brief *pb.Brief) string { return adoptedKey(brief) + "/tail" }

// An adoptedPart has the values for those two keys. Neither depends on the run's first open period, which can rise.
type adoptedPart struct {
	departed *records.StandingPlan
	tailGzip []byte
}

func (a adoptedPart) entries(brief *pb.Brief) (entries []store.Entry) {
	if a.departed != nil {
		entries = append(entries, store.Record(adoptedKey(brief), a.departed))
	}
	if a.tailGzip != nil {
		entries = append(entries, store.Entry{Key: tailKey(brief), Value: a.tailGzip})
	}
	return entries
}

// adoptedPlans is the one way to the record, for whatever serves or continues it. It returns the plans that take the place
// of a version's, or nil. They are on its horizon, unless they had no tail and it has rolled.
func adoptedPlans(ctx context.Context, area publish.Area, version *pb.Version, isLatest bool) (plans *records.StandingPlan, err error) {
	s, err := area.Standing(ctx)
	switch {
	case err != nil:
		return nil, err
	case !isLatest || s.Own == nil || s.Own.Vote.Version > version.Number:
		return adoptedUnderEndedVote(ctx, area, version)
	case s.Record() == nil || publish.PlansFor(s.Own, version) == nil:
		return nil, nil
	}
	plans, err = area.PlansOf(ctx, s, s.Record())
	return cmp.Or(publish.OnHorizon(plans, version.Key), plans), err
}

// adoptedUnderEndedVote is the same for the version that a run goes back to, and for the latest after a restore.
func adoptedUnderEndedVote(ctx context.Context, area publish.Area, version *pb.Version) (*records.StandingPlan, error) {
	if _, err := area.Sources(ctx, version.Number, ""); errors.Is(err, publish.ErrNotFound) { // The version may be newer than the backup.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	plans, err := area.AdoptedAfter(ctx, version)
	return publish.PlansFor(plans, version), err
}

// adoptedPast reads what a run continues besides its base version's plan.
func adoptedPast(ctx context.Context, area publish.Area, brief *pb.Brief) (adopted adoptedPart, err error) {
	if brief.BaseVersion == 0 {
		return adopted, nil
	}
	_, published, err := planOf(ctx, area, publish.PastVersion(brief))
	if err != nil && !errors.Is(err, publish.ErrNotFound) {
		return adopted, err
	}
	base, err := area.Continued(ctx, brief)
	if err != nil {
		return adopted, err
	}
	plans, err := adoptedPlans(ctx, area, base, base.Number == brief.BaseVersion)
	if plans == nil && published == nil && err == nil { // The vote's own stand in for a missed version's that is not known.
		var s publish.Standing
		if s, err = area.Standing(ctx); s.Own != nil && s.Own.Vote.Version <= base.Number {
			if plans = publish.PlansFor(s.Own, base); plans != nil {
				plans = &records.StandingPlan{Brief: plans.Brief, PlanGzip: plans.PlanGzip}
			}
		}
	}
	if plans == nil {
		return adopted, err
	}
	if !bytes.Equal(plans.PlanGzip, published) {
		adopted.departed = &records.StandingPlan{Brief: plans.Brief, PlanGzip: plans.PlanGzip}
	}
	if brief.StartUnixMs > plans.Brief.StartUnixMs {
		adopted.tailGzip = plans.RolledPlanGzip
	}
	return adopted, err
}

// opensInTail reports whether a run keeps or drops periods after the end of the version that it continues.
func opensInTail(ctx context.Context, area publish.Area, brief *pb.Brief) (bool, error) {
	base, err := area.Continued(ctx, brief)
	return frozen.ShiftBetween(base.GetKey(), brief)+int(brief.FromPeriod) > int(brief.Periods), err
}

// continuesAnotherPast reports whether the operator has adopted a plan since a run began, which differs in periods that the
// run keeps or drops. If so, it gives the run that past, and drops all its results.
func continuesAnotherPast(ctx context.Context, area publish.Area, brief *pb.Brief) (bool, error) {
	var then adoptedPart
	now, err := adoptedPast(ctx, area, brief)
	if err = errors.Join(err, store.Read(ctx, area.Store, store.One(adoptedKey(brief), &then.departed), store.Bytes(tailKey(brief), &then.tailGzip))); err != nil {
		return false, err
	}
	if differ, err := pastsDiffer(ctx, area, brief, then, now); err != nil || !differ {
		return false, err
	}
	change := store.Change{If: []store.Condition{publish.Joined(brief.Run)}, Put: now.entries(brief), Delete: allResults(brief.Run)}
	for _, old := range then.entries(brief) {
		if !slices.ContainsFunc(change.Put, func(entry store.Entry) bool { return entry.Key == old.Key }) {
			change.Delete = append(change.Delete, store.Key(old.Key))
		}
	}
	_, err = area.Store.Write(ctx, change)
	return true, err
}

func pastsDiffer(ctx context.Context, area publish.Area, brief *pb.Brief, then, now adoptedPart) (bool, error) {
	if !bytes.Equal(then.tailGzip, now.tailGzip) {
		if inTail, err := opensInTail(ctx, area, brief); err != nil || inTail {
			return inTail, err
		}
	}
	if bytes.Equal(then.departed.GetPlanGzip(), now.departed.GetPlanGzip()) {
		return false, nil
	}
	old, oldErr := continuedPlan(ctx, area, brief, then.departed)
	current, currentErr := continuedPlan(ctx, area, brief, now.departed)
	if err := errors.Join(oldErr, currentErr); err != nil || old == nil || current == nil {
		return false, err
	}
	past := min(frozen.ShiftBetween(cmp.Or(now.departed, then.departed).Brief, brief)+int(brief.FromPeriod), int(brief.Periods))
	first, err := firstDifference(old, current, brief)
	return first < past, err
}

// fixPastOfWhatIf stores what was adopted once for each base version, since a what-if may begin again on a later one without
// joining again. It returns the record under adoptedKey.
func fixPastOfWhatIf(ctx context.Context, area publish.Area, brief *pb.Brief) (departed *records.StandingPlan, err error) {
	adopted, err := adoptedPast(ctx, area, brief)
	if err != nil {
		return nil, err
	}
	fixed := adoptedKey(brief) + "/fixed"
	change := store.Change{If: []store.Condition{publish.Joined(brief.Run), store.Absent(fixed)}, Put: append(adopted.entries(brief), store.Entry{Key: fixed})}
	if _, err = area.Store.Write(ctx, change); err == nil {
		err = store.Read(ctx, area.Store, store.One(adoptedKey(brief), &departed))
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

// keptFlows returns the published flows in the periods that a run keeps, as far as its base version has them.
func keptFlows(ctx context.Context, area publish.Area, brief *pb.Brief) (flows []*pb.Flow, err error) {
	base, err := area.Continued(ctx, brief)
	shift := max(frozen.ShiftBetween(base.GetKey(), brief), 0)
	for _, flow := range base.GetFlows() {
		flows = append(flows, &pb.Flow{Tie: flow.Tie, Mw: flow.Mw[min(shift, len(flow.Mw)):min(shift+int(brief.FromPeriod), len(flow.Mw))]})
	}
	return flows, err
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
