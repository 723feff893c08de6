package absence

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
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// A run's workers continue from the area's record, and its version keeps the past as it was published. The two differ only
// after the operator has adopted a plan. Package frozen says how a plan holds both.

// AdoptedKey has the plan that a run continues, if that is not its base version's.
func AdoptedKey(brief *pb.Brief) string {
	return fmt.Sprintf("%sfollowed/%d", participant.Scratch(brief.Run), publish.PastVersion(brief))
}

// TailKey has the adopted plan for the periods after that version's, if the run's horizon has moved.
func TailKey(brief *pb.Brief) string { return AdoptedKey(brief) + "/tail" }

// An adoptedPart has the values for those two keys. Neither depends on the run's first open period, which can rise.
type adoptedPart struct {
	departed *records.StandingPlan
	tailGzip []byte
}

func (a adoptedPart) Entries(brief *pb.Brief) (entries []store.Entry) {
	if a.departed != nil {
		entries = append(entries, store.Record(AdoptedKey(brief), a.departed))
	}
	if a.tailGzip != nil {
		entries = append(entries, store.Entry{Key: TailKey(brief), Value: a.tailGzip})
	}
	return entries
}

// AdoptedPlans is the one way to the record, for whatever serves or continues it. It returns the plans that take the place
// of a version's, or nil. They are on its horizon, unless they had no tail and it has rolled.
func AdoptedPlans(ctx context.Context, area participant.Area, version *pb.Version, isLatest bool) (plans *records.StandingPlan, err error) {
	s, err := ReadStanding(ctx, area)
	switch {
	case err != nil:
		return nil, err
	case !isLatest || s.Own == nil || s.Own.Vote.Version > version.Number:
		return adoptedUnderEndedVote(ctx, area, version)
	case s.Record() == nil || publish.PlansFor(s.Own, version) == nil:
		return nil, nil
	}
	plans, err = PlansOf(ctx, area, s, s.Record())
	return cmp.Or(publish.OnHorizon(plans, version.Key), plans), err
}

// SourcesOfAdopted reads what the plans that AdoptedPlans has returned for the latest version were made from.
func SourcesOfAdopted(ctx context.Context, area participant.Area, plans *records.StandingPlan) (sources *records.Inputs, err error) {
	s, err := ReadStanding(ctx, area)
	if err == nil && s.Record() != nil {
		err = store.Read(ctx, area.Store, store.One(sourcesOf(s.Own, s.Record().Number), &sources))
	}
	if err != nil {
		return nil, err
	} else if sources == nil || !bytes.Equal(areafiles.FilesDigest(sources), s.Record().Files) || len(plans.Files) > 0 && !bytes.Equal(plans.Files, s.Record().Files) {
		return nil, fmt.Errorf("the files behind the adopted plan (they may be very large, or lost in a restore, or another may have been adopted): %w", publish.ErrNotFound)
	}
	sources.Brief = plans.Brief
	return sources, nil
}

// adoptedUnderEndedVote is the same for the version that a run goes back to, and for the latest after a restore.
func adoptedUnderEndedVote(ctx context.Context, area participant.Area, version *pb.Version) (*records.StandingPlan, error) {
	if _, err := area.Sources(ctx, version.Number, ""); errors.Is(err, publish.ErrNotFound) { // The version may be newer than the backup.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return adoptedFor(ctx, area, version)
}

// AdoptedPast reads what a run continues besides its base version's plan.
func AdoptedPast(ctx context.Context, area participant.Area, brief *pb.Brief) (adopted adoptedPart, err error) {
	if brief.BaseVersion == 0 {
		return adopted, nil
	}
	_, published, err := PlanOf(ctx, area, publish.PastVersion(brief))
	if err != nil && !errors.Is(err, publish.ErrNotFound) {
		return adopted, err
	}
	base, err := area.Continued(ctx, brief)
	if err != nil {
		return adopted, err
	}
	plans, err := AdoptedPlans(ctx, area, base, base.Number == brief.BaseVersion)
	if plans == nil && published == nil && err == nil { // The vote's own stand in for a missed version's that is not known.
		var s Standing
		if s, err = ReadStanding(ctx, area); s.Own != nil && s.Own.Vote.Version <= base.Number {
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

// OpensInTail reports whether a run keeps or drops periods after the end of the version that it continues.
func OpensInTail(ctx context.Context, area participant.Area, brief *pb.Brief) (bool, error) {
	base, err := area.Continued(ctx, brief)
	return frozen.ShiftBetween(base.GetKey(), brief)+int(brief.FromPeriod) > int(brief.Periods), err
}

// ContinuesAnotherPast reports whether the operator has adopted a plan since a run began, which differs in periods that the
// run keeps or drops. If so, it gives the run that past, and drops all its results.
func ContinuesAnotherPast(ctx context.Context, area participant.Area, brief *pb.Brief, results []store.Span) (bool, error) {
	var then adoptedPart
	now, err := AdoptedPast(ctx, area, brief)
	if err = errors.Join(err, store.Read(ctx, area.Store, store.One(AdoptedKey(brief), &then.departed), store.Bytes(TailKey(brief), &then.tailGzip))); err != nil {
		return false, err
	}
	if differ, err := pastsDiffer(ctx, area, brief, then, now); err != nil || !differ {
		return false, err
	}
	change := store.Change{If: []store.Condition{participant.Joined(brief.Run)}, Put: now.Entries(brief), Delete: results}
	for _, old := range then.Entries(brief) {
		if !slices.ContainsFunc(change.Put, func(entry store.Entry) bool { return entry.Key == old.Key }) {
			change.Delete = append(change.Delete, store.Key(old.Key))
		}
	}
	_, err = area.Store.Write(ctx, change)
	return true, err
}

func pastsDiffer(ctx context.Context, area participant.Area, brief *pb.Brief, then, now adoptedPart) (bool, error) {
	if !bytes.Equal(then.tailGzip, now.tailGzip) {
		if inTail, err := OpensInTail(ctx, area, brief); err != nil || inTail {
			return inTail, err
		}
	}
	if bytes.Equal(then.departed.GetPlanGzip(), now.departed.GetPlanGzip()) {
		return false, nil
	}
	old, oldErr := ContinuedPlan(ctx, area, brief, then.departed)
	current, currentErr := ContinuedPlan(ctx, area, brief, now.departed)
	if err := errors.Join(oldErr, currentErr); err != nil || old == nil || current == nil {
		return false, err
	}
	past := min(frozen.ShiftBetween(cmp.Or(now.departed, then.departed).Brief, brief)+int(brief.FromPeriod), int(brief.Periods))
	first, err := FirstDifference(old, current, brief)
	return first < past, err
}

// FixPastOfWhatIf stores what was adopted once for each base version, since a what-if may begin again on a later one without
// joining again. It returns the record under AdoptedKey.
func FixPastOfWhatIf(ctx context.Context, area participant.Area, brief *pb.Brief) (departed *records.StandingPlan, err error) {
	adopted, err := AdoptedPast(ctx, area, brief)
	if err != nil {
		return nil, err
	}
	fixed := AdoptedKey(brief) + "/fixed"
	change := store.Change{If: []store.Condition{participant.Joined(brief.Run), store.Absent(fixed)}, Put: append(adopted.Entries(brief), store.Entry{Key: fixed})}
	if _, err = area.Store.Write(ctx, change); err == nil {
		err = store.Read(ctx, area.Store, store.One(AdoptedKey(brief), &departed))
	}
	return departed, err
}

// ContinuedPlan returns the plan that a run's workers continue, gzipped, or nil if a restore has lost it.
func ContinuedPlan(ctx context.Context, area participant.Area, brief *pb.Brief, departed *records.StandingPlan) ([]byte, error) {
	if departed != nil || brief.BaseVersion == 0 {
		return departed.GetPlanGzip(), nil
	}
	_, plan, err := PlanOf(ctx, area, publish.PastVersion(brief))
	if errors.Is(err, publish.ErrNotFound) {
		return nil, nil
	}
	return plan, err
}

// KeptFlows returns the published flows in the periods that a run keeps, as far as its base version has them.
func KeptFlows(ctx context.Context, area participant.Area, brief *pb.Brief) (flows []*pb.Flow, err error) {
	base, err := area.Continued(ctx, brief)
	shift := max(frozen.ShiftBetween(base.GetKey(), brief), 0)
	for _, flow := range base.GetFlows() {
		flows = append(flows, &pb.Flow{Tie: flow.Tie, Mw: flow.Mw[min(shift, len(flow.Mw)):min(shift+int(brief.FromPeriod), len(flow.Mw))]})
	}
	return flows, err
}

// AsPublished gives a confirmed plan the past of an earlier version's, if that is known.
func AsPublished(planGzip []byte, brief *pb.Brief, before *records.Prepared, departed bool) (_ []byte, err error) {
	if before == nil || brief.FromPeriod == 0 && !departed || bytes.Equal(before.PlanGzip, planGzip) {
		return planGzip, nil
	}
	past := frozen.Past{
		Periods: int(brief.Periods), Shift: frozen.ShiftBetween(before.Holding.GetVersion().GetKey(), brief), Kept: int(brief.FromPeriod), Departed: departed,
	}
	planJSON, planErr := gzipped.Decompress(planGzip)
	if past.Plan, err = gzipped.Decompress(before.PlanGzip); err != nil || planErr != nil {
		return nil, errors.Join(err, planErr)
	}
	published, err := frozen.Published(planJSON, past)
	if err != nil || bytes.Equal(published, planJSON) {
		return planGzip, err
	}
	return gzipped.CompressPlan(published), nil
}

// planOn returns the first of some plans, without the ties that have been removed since they were confirmed.
func planOn(ties []*pb.Tie, plans *records.StandingPlan) ([]byte, error) {
	if len(plans.Brief.Ties) == len(ties) {
		return plans.PlanGzip, nil
	}
	plan, err := gzipped.Decompress(plans.PlanGzip)
	if err == nil {
		plan, err = frozen.OnTies(plan, ties)
	}
	return gzipped.CompressPlan(plan), err
}

// FirstDifference returns the first period in which two gzipped plans differ as they are followed, or the number of periods.
func FirstDifference(a, b []byte, brief *pb.Brief) (int, error) {
	one, _, oneErr := frozen.AsFollowed(a)
	other, _, otherErr := frozen.AsFollowed(b)
	first, err := frozen.FirstDifference(one, other, int(brief.Periods))
	return first, errors.Join(oneErr, otherErr, err)
}
