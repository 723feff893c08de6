package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// A run may go on around an area whose solver is down. That area is held: it keeps its plan of the base
// version. No worker can check the plan, so the gateway vouches for it only if nothing has changed that
// the validator saw when it confirmed the plan. An area with a standing vote can also be held at that vote's plans, which
// cover the next roll and follow its files. The coordinator checks that their flows fit today's ties.

// sayWhetherPlanStands answers the coordinator's question whether the area can be held.
func (l *Leader) sayWhetherPlanStands(r *run, b *branch) {
	instruction := b.order
	l.stopSolving(b)
	l.effect(r, &b.busy, func(ctx context.Context) (func(), error) {
		_, vote, err := standingPlan(ctx, l.Area, instruction.GetOrder().Brief)
		return func() { l.respond(b, instruction, &pb.Report{Body: &pb.Report_Vote{Vote: vote}}) }, err
	})
}

// voteToHold prepares the base version's plan, if it stands and has the agreed flows.
func (l *Leader) voteToHold(ctx context.Context, b ballot) (pb.Vote, error) {
	brief, order := b.brief, b.order
	plan, vote, err := standingPlan(ctx, l.Area, brief)
	if err != nil || vote != pb.Vote_VOTE_PLAN_STANDS {
		return vote, err
	}
	planJSON, err := decompress(plan)
	if err != nil {
		return pb.Vote_VOTE_PLAN_LOST, err
	}
	if !brief.WhatIf && brief.BaseVersion != order.GetKey().GetBaseVersion() || !publish.Carries(brief, planJSON, order.Flows) {
		return pb.Vote_VOTE_PLAN_DIFFERS, nil
	}
	return l.voteFor(ctx, b, plan, planJSON)
}

// standingPlan returns the plan that a brief continues, gzipped, and a vote that says whether it stands.
func standingPlan(ctx context.Context, area publish.Area, brief *pb.Brief) ([]byte, pb.Vote, error) {
	version := publish.PastVersion(brief)
	if version == 0 {
		return nil, pb.Vote_VOTE_PLAN_LOST, nil
	}
	var today *records.Inputs
	var voted *records.StandingPlan
	_, plan, err := area.Plan(ctx, version)
	if err == nil {
		err = store.Read(ctx, area.Store, store.One(publish.InputsKey(brief), &today), publish.StandingPlan(&voted))
	}
	if voted = publish.OnHorizon(voted, brief); err == nil && voted != nil && brief.BackToVersion == 0 && voted.Vote.Version <= version &&
		voted.Brief.FromPeriod <= brief.FromPeriod && bytes.Equal(voted.Files, filesDigest(today)) {
		return voted.PlanGzip, pb.Vote_VOTE_PLAN_STANDS, nil
	}
	// An intraday run confirms only its open periods. For the earlier ones, go back to the run that did.
	for err == nil {
		var then *records.Inputs
		if then, err = area.Sources(ctx, version, ""); err != nil {
			break
		}
		if vote := compareSources(then, today, brief); vote != pb.Vote_VOTE_PLAN_STANDS || then.Brief.FromPeriod <= brief.FromPeriod {
			return plan, vote, nil
		}
		if earlier := publish.PastVersion(then.Brief); earlier < version {
			version = earlier
		} else {
			break
		}
	}
	if errors.Is(err, publish.ErrNotFound) {
		err = nil
	}
	return nil, pb.Vote_VOTE_PLAN_LOST, err
}

// compareSources compares what a plan was made from with a run's files and brief.
func compareSources(then, today *records.Inputs, brief *pb.Brief) pb.Vote {
	was := then.Brief
	sameTie := func(a, b *pb.Tie) bool { return proto.Equal(openPart(a, brief), openPart(b, brief)) }
	switch {
	case was.StartUnixMs != brief.StartUnixMs || was.PeriodMs != brief.PeriodMs || was.Periods != brief.Periods:
		return pb.Vote_VOTE_OTHER_PERIODS
	case sinceMidnightMS(was) != sinceMidnightMS(brief): // Files without a start were laid on other hours.
		return pb.Vote_VOTE_OTHER_PERIODS
	case !slices.EqualFunc(was.Ties, brief.Ties, sameTie):
		return pb.Vote_VOTE_OTHER_TIES
	case !bytes.Equal(then.AreaGzip, today.GetAreaGzip()) || !bytes.Equal(then.PatchGzip, today.GetPatchGzip()):
		return pb.Vote_VOTE_FILES_REVISED
	}
	return pb.Vote_VOTE_PLAN_STANDS
}

// sinceMidnightMS is how far into a file without a start a brief's horizon begins.
func sinceMidnightMS(brief *pb.Brief) int64 {
	dayMS := brief.DayMs
	if dayMS == 0 && brief.AlignedToDay {
		dayMS = int64(brief.Periods) * brief.PeriodMs
	}
	if dayMS <= 0 {
		return 0
	}
	return brief.StartUnixMs % dayMS
}

// openPart returns a copy of a tie without what concerns only the periods that a run keeps.
func openPart(tie *pb.Tie, brief *pb.Brief) *pb.Tie {
	tie = proto.CloneOf(tie)
	for _, series := range []*[]float64{&tie.LimitMw, &tie.ReverseLimitMw, &tie.RampMw} {
		*series = (*series)[min(int(brief.FromPeriod), len(*series)):]
	}
	if brief.FromPeriod > 0 {
		tie.FlowT0Mw = nil
	}
	return tie
}

// fixHeldTies has a neighbour's workers keep the flows on its ties to held and absent areas. They are those of the
// neighbour's own plan, which it is known to be able to meet, or the published ones if that is lost.
func fixHeldTies(ctx context.Context, area publish.Area, inputs *pb.GetInputsResponse) error {
	brief := proto.CloneOf(inputs.Brief)
	frozen, shift, err := area.FrozenIn(ctx, brief)
	if err != nil {
		return fmt.Errorf("the flows to the held areas: %w", err)
	}
	planned := publish.PlannedFlows(inputs.BasePlanJson)
	for k, tie := range brief.Ties {
		published := publish.FlowsOn([]*pb.Tie{tie}, frozen)
		if !publish.IsHeld(tie, brief.Held) || len(published) == 0 || len(published[0].Mw) != len(tie.LimitMw) {
			continue
		}
		flowsMW := slices.Clone(published[0].Mw)
		copy(flowsMW, planned[tie.Name][min(shift, len(planned[tie.Name])):])
		for period, mw := range flowsMW { // Only the limits have been checked against what the operator accepts.
			flowsMW[period] = min(max(mw, -tie.ReverseLimitMw[period]), tie.LimitMw[period])
		}
		brief.Ties[k] = publish.Fixed(tie, flowsMW)
	}
	inputs.Brief = brief
	return nil
}
