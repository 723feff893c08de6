package absence

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// A version that committed without the area gets the plan that the area's record has from that version's first open period
// on. So nothing depends on when it was decided, or on a worker.

// PlanOf is Area.Plan, for a reader that must not wait for the leader's next look.
func PlanOf(ctx context.Context, area participant.Area, number uint64) (uint64, []byte, error) {
	found, plan, err := area.Plan(ctx, number)
	for tries := 3; tries > 0 && errors.Is(err, participant.ErrPlanAwaited); tries-- {
		if err = SettleMissed(ctx, area); err == nil {
			return area.Plan(ctx, number)
		} else if errors.Is(err, ErrRaced) { // The leader is at it too.
			found, plan, err = area.Plan(ctx, number)
		}
	}
	return found, plan, err
}

// SettleMissed gives the missed versions their plans in order. Any replica may call it.
func SettleMissed(ctx context.Context, area participant.Area) error {
	numbers, err := missed(ctx, area)
	if err != nil || len(numbers) == 0 {
		return err
	}
	s, err := ReadStanding(ctx, area)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		version, err := area.AsInstalled(ctx, number)
		switch {
		case err != nil:
		case s.Own == nil || version.Repeats != 0:
			err = settleWithoutPlans(ctx, area, version)
		case version.Unread:
			err = settleUnread(ctx, area, s, version)
		default:
			s.Replans, err = settle(ctx, area, s, version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// settle gives one version its plan, and returns the vote's list as it is then.
func settle(ctx context.Context, area participant.Area, s Standing, version *pb.Version) (*records.Replans, error) {
	number, plans, err := recordFrom(ctx, area, s, version)
	if err != nil {
		return nil, err
	} else if plans == nil {
		return s.Replans, settleWithoutPlans(ctx, area, version)
	}
	list := proto.CloneOf(s.Replans)
	if list != nil {
		list.Published = number
	}
	before, err := LastKnownPlan(ctx, area, version.Number-1)
	if err != nil {
		return nil, err
	}
	brief := proto.CloneOf(plans.Brief)
	brief.FromPeriod = version.Origin.GetFromPeriod()
	plan, err := planOn(version.Ties, plans)
	if err == nil {
		plan, err = AsPublished(plan, brief, before, number != s.Replans.GetPublished())
	}
	if err != nil {
		return nil, err
	}
	return list, storeSettlement(ctx, area, Settlement{Version: version, Standing: s, Plans: plans, PlanGzip: plan, Replans: list})
}

// recordFrom returns the last plans that were in force by a version's first open period and confirmed from there on, on its
// horizon, and their number. It passes over plans that cover less than the vote does: a later roll would have to do without them.
// It keeps those that a measurement makes unfit, since the vote's own fit no better and only know less.
func recordFrom(ctx context.Context, area participant.Area, s Standing, version *pb.Version) (uint64, *records.StandingPlan, error) {
	opens := frozen.ShiftBetween(s.Own.Brief, version.Key) + int(version.Origin.GetFromPeriod())
	for _, replan := range slices.Backward(s.Replans.GetReplans()) {
		if !replan.Adopted || int(replan.FromPeriod) > opens {
			continue
		}
		plans, err := PlansOf(ctx, area, s, replan)
		if err != nil {
			return 0, nil, err
		}
		onHorizon := publish.PlansFor(plans, version)
		if onHorizon != nil && onHorizon.Vote.FromPeriod <= version.Origin.GetFromPeriod() && s.Upholds(plans) {
			return replan.Number, onHorizon, nil
		}
	}
	return 0, publish.PlansFor(s.Own, version), nil
}

// settleUnread is for a version whose periods are not known. It gets the vote's own plans, unless an earlier one has newer ones.
func settleUnread(ctx context.Context, area participant.Area, s Standing, version *pb.Version) error {
	before, err := LastKnownPlan(ctx, area, version.Number)
	if err != nil {
		return err
	}
	if s.Replans.GetPublished() != 0 || before == nil {
		return settleWithoutPlans(ctx, area, version)
	}
	if _, stated, err := frozen.AsFollowed(before.PlanGzip); err != nil || stated { // That would depend on the periods that it keeps.
		return settleWithoutPlans(ctx, area, version)
	}
	return storeUnread(ctx, area, version, s.Own)
}

// An area installs a version that it has missed without a plan. A second write, which needs no worker, gives it the plan
// that the area's record has for it, once and for all.

// missed returns the numbers of the versions that await their plans, in order.
func missed(ctx context.Context, a participant.Area) (numbers []uint64, err error) {
	var names []string
	err = store.Read(ctx, a.Store, store.Names(publish.MissedPrefix+"/", &names))
	for _, name := range names {
		number, _ := strconv.ParseUint(name, 10, 64) // numbered wrote it.
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	return numbers, err
}

// LastKnownPlan reads the plan of a version or, if that is not known, of the last one before it in the same absence.
// It is nil if there is none.
func LastKnownPlan(ctx context.Context, a participant.Area, number uint64) (plan *records.Prepared, err error) {
	for n := number; err == nil && plan == nil && n > 0 && n+frozen.VoteLasts >= number; n-- {
		err = store.Read(ctx, a.Store, participant.StoredPlan(n, &plan))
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

// storeSettlement makes that write. Like the others below, it returns ErrRaced if another has come first.
func storeSettlement(ctx context.Context, a participant.Area, s Settlement) error {
	version, change := s.Version, store.Change{}
	from := sourcesOf(s.Standing.Own, s.Replans.GetPublished())
	if s.Replans != nil {
		change = listing(s.Standing, s.Replans, nil)
	}
	first := min(version.Origin.GetFromPeriod(), s.Plans.Brief.Periods-1)
	made := participant.PlanSources{Brief: publish.FrozenTask(s.Plans, 0, int(first)).Brief}
	made.Brief.Run, made.Brief.BaseVersion, made.Brief.Ties = version.Key.Run, version.Key.BaseVersion, version.Ties
	made.Brief.StartingFlows, made.Brief.Unscheduled = publish.FlowsOn(version.Ties, made.Brief.StartingFlows), version.Key.Unscheduled
	if err := store.Read(ctx, a.Store, store.One(from, &made.Inputs)); err != nil {
		return err
	}
	made.KeepForVersion(&change, version.Number)
	holding := &pb.Holding{Version: &pb.Version{Key: version.Key, Flows: version.Flows, Salts: version.Salts}, Ties: version.Ties}
	return markSettled(ctx, a, version, publish.Encode(&records.Prepared{Holding: holding, PlanGzip: s.PlanGzip}), change)
}

// settleWithoutPlans is for a version that no standing plan is known to belong to. It gets the plan of the version that
// it repeats, or the one that the archive has from before a restore, or none.
func settleWithoutPlans(ctx context.Context, a participant.Area, version *pb.Version) (err error) {
	var plan []byte
	if version.Repeats != 0 {
		err = store.Read(ctx, a.Store, store.Bytes(publish.StoredPlanKey(version.Repeats), &plan))
	}
	if err == nil && plan == nil && !version.Unread {
		plan, err = a.ArchivedPlan(ctx, version)
	}
	if err != nil {
		return err
	}
	return markSettled(ctx, a, version, plan, store.Change{})
}

// storeUnread records that a version which was installed unread has a vote's own plans, if it went on without the area.
func storeUnread(ctx context.Context, a participant.Area, version *pb.Version, own *records.StandingPlan) error {
	return markSettled(ctx, a, version, nil, store.Change{Put: []store.Entry{
		store.Counter(publish.Numbered(participant.PassedOverPrefix, version.Number), own.Vote.Version), store.Record(publish.Numbered(participant.PassedOverPlansPrefix, own.Vote.Version), own),
	}})
}

func markSettled(ctx context.Context, a participant.Area, version *pb.Version, plan []byte, change store.Change) error {
	missed := publish.Numbered(publish.MissedPrefix, version.Number)
	// A backup's plans may not be the last that the area made.
	change.If = append(change.If, store.Exists(missed), store.Absent(store.RestoredKey))
	change.Delete = append(change.Delete, store.Key(missed))
	if plan != nil {
		change.Put = append(change.Put, store.Entry{Key: publish.StoredPlanKey(version.Number), Value: plan})
	}
	return write(ctx, a, change)
}
