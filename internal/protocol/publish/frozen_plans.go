package publish

import (
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
)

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

// RollOf counts the periods by which the horizon of the next roll begins later, or is 0 if the plans do not cover it.
func RollOf(plan *records.StandingPlan) int {
	if plan.GetVote().GetRolledStart() == nil {
		return 0
	}
	return frozen.ShiftBetween(plan.Brief, &pb.Brief{StartUnixMs: plan.Vote.RolledStart.AsTime().UnixMilli()})
}

// FrozenTask asks for a plan at a standing vote's flows, on a horizon that begins `shift` periods after the vote's.
func FrozenTask(plan *records.StandingPlan, shift, from int) *pb.FrozenTask {
	brief, flows := proto.CloneOf(plan.Brief), FrozenFlows(plan.Flows, shift)
	brief.StartUnixMs += int64(shift) * brief.PeriodMs
	brief.FromPeriod, brief.BaseVersion, brief.BackToVersion, brief.Held = uint32(from), plan.Vote.Version, 0, nil
	brief.Unscheduled = nil
	for _, period := range plan.Brief.Unscheduled {
		if period -= int32(shift); period >= -1 {
			brief.Unscheduled = append(brief.Unscheduled, period)
		}
	}
	if shift > 0 {
		brief.Rolled, brief.RolledFromVersion = true, 0
	}
	if shift+from > 0 || plan.Brief.FromPeriod > 0 {
		brief.StartingFlows = nil
	}
	for k, flow := range flows {
		mw := slices.Concat(plan.Flows[k].Mw, plan.Flows[k].TailMw)
		if brief.Ties[k] = Fixed(brief.Ties[k], flow.Mw); shift > 0 {
			brief.Ties[k].FlowT0Mw = &mw[shift-1]
		}
		if shift+from > 0 {
			brief.StartingFlows = append(brief.StartingFlows, &pb.Flow{Tie: flow.Tie, Mw: mw[shift+from-1:][:1]})
		}
	}
	return &pb.FrozenTask{Brief: brief, Flows: flows}
}

// OnHorizon returns a standing vote's plans as they are once the horizon is the given one, or nil if they do not cover it.
func OnHorizon(plan *records.StandingPlan, horizon frozen.Placed) *records.StandingPlan {
	if plan == nil || plan.Brief.StartUnixMs == horizon.GetStartUnixMs() {
		return plan
	}
	shift, first, next := RollOf(plan), plan.RolledPlanGzip, []byte(nil)
	if frozen.IsEve(plan.Vote, horizon) {
		shift, first, next = shift-1, plan.EvePlanGzip, plan.RolledPlanGzip
	}
	task := FrozenTask(plan, shift, max(int(plan.Brief.FromPeriod)-shift, 0))
	if task.Brief.StartUnixMs != horizon.GetStartUnixMs() {
		return nil
	}
	return &records.StandingPlan{
		Vote: frozen.Carried(plan.Vote, plan.Brief, horizon), Brief: task.Brief, Flows: task.Flows, PlanGzip: first, RolledPlanGzip: next, Files: plan.Files,
	}
}
