package publish

import (
	"context"
	"errors"
	"slices"
	"strconv"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
)

// An area installs a version that it has missed without a plan. A second write, which needs no worker, gives it the plan
// that the area's record has for it, once and for all.

const (
	// missedPrefix has the versions that await that write.
	missedPrefix = standingPrefix + "missed"
	// passedOverPrefix has, for a version that was installed unread, the version whose vote it rests on, if it has that
	// vote's own plans. passedOverPlansPrefix keeps those.
	passedOverPrefix, passedOverPlansPrefix = "passed-over", "passed-over-plans"
)

// ErrPlanAwaited means that a missed version has yet to get its plan.
var ErrPlanAwaited = errors.New("the area missed that version, and has yet to store its plan")

// Missed returns the numbers of the versions that await their plans, in order.
func (a Area) Missed(ctx context.Context) (numbers []uint64, err error) {
	var names []string
	err = store.Read(ctx, a.Store, store.Names(missedPrefix+"/", &names))
	for _, name := range names {
		number, _ := strconv.ParseUint(name, 10, 64) // numbered wrote it.
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	return numbers, err
}

// AsInstalled reads a version without asking the coordinator for one that is unread.
func (a Area) AsInstalled(ctx context.Context, number uint64) (version *pb.Version, err error) {
	if err = store.Read(ctx, a.Store, store.One(versionKey(number), &version)); err == nil && version == nil {
		err = ErrNotFound
	}
	return version, err
}

// StoredPlan reads an installed version's plan.
func StoredPlan(number uint64, into **records.Prepared) store.Query {
	return store.One(planKey(number), into)
}

// LastKnownPlan reads the plan of a version or, if that is not known, of the last one before it in the same absence.
// It is nil if there is none.
func (a Area) LastKnownPlan(ctx context.Context, number uint64) (plan *records.Prepared, err error) {
	for n := number; err == nil && plan == nil && n > 0 && n+frozen.VoteLasts >= number; n-- {
		err = store.Read(ctx, a.Store, StoredPlan(n, &plan))
	}
	return plan, err
}

// A Settlement gives a missed version its plan.
type Settlement struct {
	Version  *pb.Version
	Standing Standing
	// Plans are on the version's horizon, and PlanGzip is their first as it is published.
	Plans    *records.StandingPlan
	PlanGzip []byte
	// Replans, unless nil, is the vote's list afterwards. It says which of them those plans are.
	Replans *records.Replans
}

// Settle makes that write. Like the others below, it returns ErrRaced if another has come first.
func (a Area) Settle(ctx context.Context, s Settlement) error {
	version, change := s.Version, store.Change{}
	from := sourcesOf(s.Standing.Own, s.Replans.GetPublished())
	if s.Replans != nil {
		change = listing(s.Standing, s.Replans, nil)
	}
	first := min(max(version.Origin.GetFromPeriod(), s.Plans.Vote.FromPeriod), s.Plans.Brief.Periods-1)
	made := sources{brief: FrozenTask(s.Plans, 0, int(first)).Brief}
	made.brief.Run, made.brief.BaseVersion, made.brief.Ties = version.Key.Run, version.Key.BaseVersion, version.Ties
	made.brief.StartingFlows, made.brief.Unscheduled = FlowsOn(version.Ties, made.brief.StartingFlows), version.Key.Unscheduled
	if err := store.Read(ctx, a.Store, store.One(from, &made.inputs)); err != nil {
		return err
	}
	made.keepForVersion(&change, version.Number)
	holding := &pb.Holding{Version: &pb.Version{Key: version.Key, Flows: version.Flows, Salts: version.Salts}, Ties: version.Ties}
	return a.settle(ctx, version, encode(&records.Prepared{Holding: holding, PlanGzip: s.PlanGzip}), change)
}

// SettleWithoutPlans is for a version that no standing plan is known to belong to. It gets the plan of the version that
// it repeats, or the one that the archive has from before a restore, or none.
func (a Area) SettleWithoutPlans(ctx context.Context, version *pb.Version) (err error) {
	var plan []byte
	if version.Repeats != 0 {
		err = store.Read(ctx, a.Store, store.Bytes(planKey(version.Repeats), &plan))
	}
	if err == nil && plan == nil && !version.Unread {
		plan, err = a.archivedPlan(ctx, version)
	}
	if err != nil {
		return err
	}
	return a.settle(ctx, version, plan, store.Change{})
}

// SettleUnread records that a version which was installed unread has a vote's own plans, if it went on without the area.
func (a Area) SettleUnread(ctx context.Context, version *pb.Version, own *records.StandingPlan) error {
	return a.settle(ctx, version, nil, store.Change{Put: []store.Entry{
		store.Counter(numbered(passedOverPrefix, version.Number), own.Vote.Version), store.Record(numbered(passedOverPlansPrefix, own.Vote.Version), own),
	}})
}

func (a Area) settle(ctx context.Context, version *pb.Version, plan []byte, change store.Change) error {
	missed := numbered(missedPrefix, version.Number)
	// A backup's plans may not be the last that the area made.
	change.If = append(change.If, store.Exists(missed), store.Absent(store.RestoredKey))
	change.Delete = append(change.Delete, store.Key(missed))
	if plan != nil {
		change.Put = append(change.Put, store.Entry{Key: planKey(version.Number), Value: plan})
	}
	return a.write(ctx, change)
}

// planPassedOver returns the plan for a version that went on without the area, and that it could not read on its return.
// It is nil unless SettleUnread has recorded it.
func (a Area) planPassedOver(ctx context.Context, number uint64) (*records.Prepared, error) {
	var voted, lastOld uint64
	var own *records.StandingPlan
	err := store.Read(ctx, a.Store, store.Count(numbered(passedOverPrefix, number), &voted), store.Count(LastOfFormat6Key, &lastOld))
	if err == nil && number <= lastOld {
		return a.planStoredBeside(ctx, number)
	} else if err != nil || voted == 0 {
		return nil, err
	}
	version, err := a.version(ctx, number)
	if err != nil || !wentWithout(version, a.Name) {
		return nil, err
	}
	err = store.Read(ctx, a.Store, store.One(numbered(passedOverPlansPrefix, voted), &own))
	if own = PlansFor(own, version); own == nil {
		return nil, err
	}
	return &records.Prepared{PlanGzip: own.PlanGzip}, err
}

// LastOfFormat6Key has the last version that an area installed before its store was migrated to format 7.
const LastOfFormat6Key = "last-of-format-6"

// planStoredBeside is planPassedOver for such a version. Those formats stored its plan only once, with the nearest
// version of the same absence and horizon.
func (a Area) planStoredBeside(ctx context.Context, number uint64) (plan *records.Prepared, err error) {
	var version *pb.Version
	if err = store.Read(ctx, a.Store, store.One(versionKey(number), &version)); err != nil || !version.GetUnread() {
		return nil, err
	}
	if version, err = a.version(ctx, number); err != nil {
		return nil, err
	}
	for _, step := range []int{-1, 1} {
		for other := version; plan == nil && wentWithout(other, a.Name); {
			if other, err = a.version(ctx, uint64(int(other.Number)+step)); err != nil {
				return nil, err
			}
			if other == nil || other.Key.GetStartUnixMs() != version.Key.StartUnixMs || step > 0 && !wentWithout(other, a.Name) {
				break
			}
			if err = store.Read(ctx, a.Store, StoredPlan(other.Number, &plan)); err != nil {
				return nil, err
			}
		}
	}
	return plan, nil
}

// PlansFor returns standing plans on a version's horizon, or nil unless they have its flows.
func PlansFor(plans *records.StandingPlan, version *pb.Version) *records.StandingPlan {
	if plans = OnHorizon(plans, version.Key); plans == nil {
		return nil
	}
	confirmed := frozen.Confirmed{Horizon: plans.Brief, Ties: plans.Brief.Ties, Flows: plans.Flows}.WithoutRemovedTies(frozen.Run{Horizon: version.Key, Ties: version.Ties})
	if !SameMW(WithoutTails(confirmed.Flows), WithoutTails(version.Flows)) {
		return nil
	}
	return plans
}
