package gateway

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// Each version that committed without the area gets the plan for the files that the area had then. If the area found none
// for those, it gets the last that was confirmed before, which is what the standing vote promised.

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

// settleMissed gives the missed versions their plans in order, up to the first whose plan is still awaited. Any replica may
// call it.
func settleMissed(ctx context.Context, area publish.Area) error {
	numbers, err := area.Missed(ctx)
	if err != nil || len(numbers) == 0 {
		return err
	}
	s, err := area.Standing(ctx)
	var files records.Inputs
	if err == nil {
		err = readFiles(ctx, area.Store, s.Own.GetBrief().GetScenario(), &files)
	}
	if err != nil || s.Own != nil && (!bytes.Equal(s.Files(), filesDigest(&files)) || s.LastReplan(isGuessed) != nil) {
		return err // The leader has yet to say when the files changed.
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
			s.Replans, err = settle(ctx, area, s, version, numbers[len(numbers)-1])
		}
		if errors.Is(err, publish.ErrPlanAwaited) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// settle gives one version its plan, and returns the vote's list as it is then.
func settle(ctx context.Context, area publish.Area, s publish.Standing, version *pb.Version, lastMissed uint64) (*records.Replans, error) {
	after := s
	after.Replans = proto.CloneOf(s.Replans)
	chosen, err := choosePlans(ctx, area, after, version)
	if err != nil {
		return nil, err
	}
	plans := publish.PlansFor(chosen.plans, version)
	if plans == nil {
		return s.Replans, area.SettleWithoutPlans(ctx, version)
	}
	if version.Number == lastMissed && chosen.replan.GetOutdated() && !chosen.reopened { // The area follows it from its return on.
		chosen.replan.Outdated, chosen.unfollowed = false, false
	}
	if after.Replans != nil {
		after.Replans.Published, after.Replans.PublishedUnfollowed = chosen.replan.GetNumber(), chosen.unfollowed
	}
	if chosen.replan != nil && !chosen.replan.Outdated {
		chosen.replan.Followed = true
	}
	before, err := area.LastKnownPlan(ctx, version.Number-1)
	if err != nil {
		return nil, err
	}
	brief := proto.CloneOf(plans.Brief)
	brief.FromPeriod = version.Origin.GetFromPeriod()
	plan, err := planOn(version.Ties, plans)
	if err == nil {
		plan, err = asPublished(plan, brief, before, chosen.unfollowed || !isPublished(s, chosen.replan))
	}
	if err != nil {
		return nil, err
	}
	return after.Replans, area.Settle(ctx, publish.Settlement{Version: version, Standing: s, Plans: plans, PlanGzip: plan, Replans: after.Replans})
}

// isPublished reports whether the area's last version has a replan's plan, or for nil the vote's own.
func isPublished(s publish.Standing, replan *records.Replans_Replan) bool {
	return replan.GetNumber() == s.Replans.GetPublished() && !s.Replans.GetPublishedUnfollowed()
}

// A choice has the plans for a missed version, on its horizon, and the replan whose files they are for.
type choice struct {
	replan               *records.Replans_Replan
	plans                *records.StandingPlan
	unfollowed, reopened bool
}

// choosePlans takes only plans that were confirmed for all of the version's open periods, and continue the true past.
// With ErrPlanAwaited it returns the replan for which a worker is needed first, and that replan's plans if it has any.
func choosePlans(ctx context.Context, area publish.Area, s publish.Standing, version *pb.Version) (c choice, err error) {
	if c.replan = replanAt(s, version); lacksPlan(c.replan) {
		return c, publish.ErrPlanAwaited
	}
	then, from := c.replan, version.Origin.GetFromPeriod()
	opensUnixMS := version.Key.StartUnixMs + int64(from)*version.Key.PeriodMs
	for last := c.replan.GetNumber(); ; last = c.replan.Number - 1 {
		c.replan, c.plans, err = newestPlans(ctx, area, s, version.Key, func(replan *records.Replans_Replan) bool {
			return replan.Number <= last && (replan == then || !replan.Outdated || replan.DepartsUnixMs >= opensUnixMS)
		})
		c.unfollowed = c.replan.GetOutdated()
		if err != nil || c.replan == nil || c.plans == nil || c.plans.Vote.FromPeriod <= from && !(c.unfollowed && c.replan.DepartsUnixMs < opensUnixMS) {
			return c, err
		}
		switch tried := c.replan.Reopening; {
		case tried == nil || tried.StartUnixMs != version.Key.StartUnixMs || tried.FromPeriod != from:
			return c, publish.ErrPlanAwaited
		case tried.Planned:
			c.plans, err = area.ReopeningOf(ctx, s, c.replan)
			return choice{c.replan, c.plans, true, true}, err
		}
	}
}

// replanAt returns the one for the files that the area had when a version was decided, or nil if those were the vote's own.
func replanAt(s publish.Standing, version *pb.Version) *records.Replans_Replan {
	return s.LastReplan(func(replan *records.Replans_Replan) bool {
		return replan.SinceUnixMs <= version.GetOrigin().GetDecidedUnixMs() || replan.Number <= s.Replans.Published
	})
}

func lacksPlan(replan *records.Replans_Replan) bool {
	return replan != nil && (replan.State == publish.Awaited || replan.State == publish.Overtaken)
}

// settleUnread is for a version whose time is not known. Its plan is known only if the area has had no other.
func settleUnread(ctx context.Context, area publish.Area, s publish.Standing, version *pb.Version) error {
	before, err := area.LastKnownPlan(ctx, version.Number)
	if err != nil {
		return err
	}
	if s.Newest() != nil || before == nil {
		return area.SettleWithoutPlans(ctx, version)
	}
	if _, stated, err := asFollowed(before.PlanGzip); err != nil || stated { // That would depend on the periods that it keeps.
		return area.SettleWithoutPlans(ctx, version)
	}
	return area.SettleUnread(ctx, version, s.Own)
}

// newestPlans returns the last of some replans whose plans cover a horizon, with those plans on it. For want of one it
// returns the vote's own. They are nil if those do not cover it either, or if the right ones are no longer kept.
func newestPlans(ctx context.Context, area publish.Area, s publish.Standing, horizon *pb.PlanKey, among func(*records.Replans_Replan) bool,
) (*records.Replans_Replan, *records.StandingPlan, error) {
	before := s.Newest().GetNumber() + 1
	for {
		replan := s.LastReplan(func(replan *records.Replans_Replan) bool {
			return replan.Number < before && (replan.State == publish.Planned || replan.State == publish.Dropped) && among(replan)
		})
		if replan.GetState() == publish.Dropped {
			return replan, nil, nil
		}
		plans, err := area.PlansOf(ctx, s, replan)
		if plans = publish.OnHorizon(plans, horizon); plans != nil || replan == nil || err != nil {
			return replan, plans, err
		}
		before = replan.Number
	}
}
