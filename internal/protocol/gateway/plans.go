package gateway

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
)

// ReadPlan reads an area's plan for a version or a what-if, and if asked what it was made from.
func ReadPlan(ctx context.Context, area publish.Area, name string, request *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	response := &pb.GetPlanResponse{}
	var plan, rolled []byte
	var err error
	if of, ok := request.Of.(*pb.GetPlanRequest_WhatIfRun); ok {
		plan, err = area.WhatIfPlan(ctx, of.WhatIfRun)
	} else if request.InForce && request.GetVersion() == 0 {
		var schedule *pb.Schedule
		var standing publish.Standing
		if schedule, standing, err = area.InForce(ctx); err == nil {
			plan, rolled, err = plansInForce(ctx, area, standing)
		}
		if response.Version = schedule.GetVersion(); err == nil && plan == nil {
			response.Version, plan, err = planOf(ctx, area, response.Version)
		}
	} else {
		response.Version, plan, err = planOf(ctx, area, request.GetVersion())
	}
	if err == nil {
		response.Json, err = decompress(plan)
	}
	if err == nil {
		response.RolledJson, err = decompress(rolled)
	}
	if err != nil || !request.WithInputs {
		return response, err
	}
	sources, err := area.Sources(ctx, response.Version, request.GetWhatIfRun())
	if err != nil {
		return response, err
	}
	basePlan := plan // One that states its own past continues that.
	if _, stated, _ := frozen.Followed(response.Json); !stated {
		basePlan, err = continuedPlan(ctx, area, sources.Brief, nil)
	}
	if err == nil {
		response.Inputs, err = unpack(ctx, area, name, sources.Brief, sources, basePlan)
	}
	return response, err
}

// plansInForce returns what an area follows while it is cut off, over the horizon in force and that of the next roll. It
// returns neither if that is its last version's plan.
func plansInForce(ctx context.Context, area publish.Area, s publish.Standing) (plan, rolled []byte, err error) {
	if s.Vote == nil || s.Own == nil {
		return nil, nil, nil
	}
	_, plans, err := newestPlans(ctx, area, s, s.Last.Key, isUsable)
	if s.Newest().GetState() == publish.Failed { // The area knows that it cannot follow that tail.
		return plans.GetPlanGzip(), nil, err
	}
	return plans.GetPlanGzip(), plans.GetRolledPlanGzip(), err
}
