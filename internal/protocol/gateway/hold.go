package gateway

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// sayWhetherPlanStands answers the coordinator's question whether the area can be held.
func (l *Leader) sayWhetherPlanStands(r *run, b *branch) {
	instruction := b.order
	l.stopSolving(b)
	l.effect(r, &b.busy, func(ctx context.Context) (func(), error) {
		reply, err := whetherPlanStands(ctx, l.Area, instruction.GetOrder().Brief)
		return func() { l.respond(b, instruction, reply) }, err
	})
}

// whetherPlanStands gives the end prices too, if the plan has its own.
func whetherPlanStands(ctx context.Context, area participant.Area, brief *pb.Brief) (*pb.Report, error) {
	plan, vote, err := absence.HeldPlan(ctx, area, brief)
	reply := voting(vote)
	if err == nil {
		plan, err = gzipped.Decompress(plan)
	}
	if err == nil {
		reply.HeldPerMwh, err = frozen.StatedPrices(plan, brief)
	}
	if reply.HeldPerMwh != nil {
		reply.Body = &pb.Report_Vote{Vote: pb.Vote_VOTE_NEW_PLAN_STANDS}
	}
	return reply, err
}

// voteToHold prepares the plan at which the area can be held, if that has the agreed flows.
func (l *Leader) voteToHold(ctx context.Context, b ballot) (*pb.Report, error) {
	brief, order := b.brief, b.order
	plan, vote, err := absence.HeldPlan(ctx, l.Area, brief)
	if err != nil || plan == nil {
		return voting(vote), err
	}
	planJSON, stated, err := frozen.AsFollowed(plan)
	if err != nil {
		return nil, err
	} else if stated {
		plan = gzipped.CompressPlan(planJSON)
	}
	if !brief.WhatIf && brief.BaseVersion != order.GetKey().GetBaseVersion() || !publish.Carries(brief, planJSON, order.Flows) {
		return voting(pb.Vote_VOTE_PLAN_DIFFERS), nil
	}
	return l.voteFor(ctx, b, plan, planJSON)
}
