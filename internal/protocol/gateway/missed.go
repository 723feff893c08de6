package gateway

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// A version that committed without the area gets the plan that the area's record has from that version's first open period
// on. So nothing depends on when it was decided, or on a worker.

// planOf is Area.Plan, for a reader that must not wait for the leader's next look.
func planOf(ctx context.Context, area publish.Area, number uint64) (uint64, []byte, error) {
	found, plan, err := area.Plan(ctx, number)
	for tries := 3; tries > 0 && errors.Is(err, publish.ErrPlanAwaited); tries-- {
		if err = settleMissed(ctx, area); err == nil {
			return area.Plan(ctx, number)
		} else if errors.Is(err, publish.ErrRaced) { // The leader is at it too.
			found, plan, err = area.Plan(ctx, number)
		}
	}
	return found, plan, err
}

// settleMissed gives the missed versions their plans in order. Any replica may call it.
func settleMissed(ctx context.Context, area publish.Area) error {
	numbers, err := area.Missed(ctx)
	if err != nil || len(numbers) == 0 {
		return err
	}
	s, err := area.Standing(ctx)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		version, err := area.AsInstalled(ctx, number)
		switch {
		case err != nil:
		case s.Own == nil || version.Repeats != 0:
			err = area.SettleWithoutPlans(ctx, version)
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
func settle(ctx context.Context, area publish.Area, s publish.Standing, version *pb.Version) (*records.Replans, error) {
	number, plans, err := recordFrom(ctx, area, s, version)
	if err != nil {
		return nil, err
	} else if plans == nil {
		return s.Replans, area.SettleWithoutPlans(ctx, version)
	}
	list := proto.CloneOf(s.Replans)
	if list != nil {
		list.Published = number
	}
	before, err := area.LastKnownPlan(ctx, version.Number-1)
	if err != nil {
		return nil, err
	}
	brief := proto.CloneOf(plans.Brief)
	brief.FromPeriod = version.Origin.GetFromPeriod()
	plan, err := planOn(version.Ties, plans)
	if err == nil {
		plan, err = asPublished(plan, brief, before, number != s.Replans.GetPublished())
	}
	if err != nil {
		return nil, err
	}
	return list, area.Settle(ctx, publish.Settlement{Version: version, Standing: s, Plans: plans, PlanGzip: plan, Replans: list})
}

// recordFrom returns the last plans that were in force by a version's first open period, on its horizon, and their number.
// They are never older than those of the version before. That is why it passes over plans that cover less than the vote
// does: a later roll would have to do without them.
func recordFrom(ctx context.Context, area publish.Area, s publish.Standing, version *pb.Version) (uint64, *records.StandingPlan, error) {
	opens := frozen.ShiftBetween(s.Own.Brief, version.Key) + int(version.Origin.GetFromPeriod())
	for _, replan := range slices.Backward(s.Replans.GetReplans()) {
		if !replan.Adopted || int(replan.FromPeriod) > opens && replan.Number > s.Replans.Published {
			continue
		}
		plans, err := area.PlansOf(ctx, s, replan)
		if onHorizon := publish.PlansFor(plans, version); err != nil || onHorizon != nil && s.Upholds(plans) {
			return replan.Number, onHorizon, err
		}
	}
	return 0, publish.PlansFor(s.Own, version), nil
}

// settleUnread is for a version whose periods are not known. It gets the vote's own plans, unless an earlier one has newer ones.
func settleUnread(ctx context.Context, area publish.Area, s publish.Standing, version *pb.Version) error {
	before, err := area.LastKnownPlan(ctx, version.Number)
	if err != nil {
		return err
	}
	if s.Replans.GetPublished() != 0 || before == nil {
		return area.SettleWithoutPlans(ctx, version)
	}
	if _, stated, err := asFollowed(before.PlanGzip); err != nil || stated { // That would depend on the periods that it keeps.
		return area.SettleWithoutPlans(ctx, version)
	}
	return area.SettleUnread(ctx, version, s.Own)
}
