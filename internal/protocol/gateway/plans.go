package gateway

import (
	"context"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// ReadPlan reads an area's plan for a version or a what-if, and if asked what it was made from.
func ReadPlan(ctx context.Context, area participant.Area, name string, request *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	response := &pb.GetPlanResponse{}
	var plan []byte
	var adopted *records.StandingPlan
	var err error
	if of, ok := request.Of.(*pb.GetPlanRequest_WhatIfRun); ok {
		plan, err = area.WhatIfPlan(ctx, of.WhatIfRun)
	} else if request.InForce && request.GetVersion() == 0 {
		var schedule *pb.Schedule
		if schedule, _, err = absence.InForce(ctx, area); err == nil && schedule.Version > 0 {
			adopted, err = adoptedInForce(ctx, area, schedule.Version)
		}
		if response.Version, plan = schedule.GetVersion(), adopted.GetPlanGzip(); err == nil && plan == nil {
			response.Version, plan, err = absence.PlanOf(ctx, area, response.Version)
		}
	} else {
		response.Version, plan, err = absence.PlanOf(ctx, area, request.GetVersion())
	}
	if err == nil {
		response.Json, err = gzipped.Decompress(plan)
	}
	if err == nil {
		response.RolledJson, err = gzipped.Decompress(adopted.GetRolledPlanGzip())
	}
	if err != nil || !request.WithInputs {
		return response, err
	}
	var sources *records.Inputs
	if adopted != nil {
		sources, err = absence.SourcesOfAdopted(ctx, area, adopted)
	} else {
		sources, err = area.Sources(ctx, response.Version, request.GetWhatIfRun())
	}
	if err != nil {
		return response, err
	}
	if request.WithoutEarlierPlans {
		response.Inputs, err = unpackFiles(name, sources.Brief, sources)
		return response, err
	}
	basePlan := plan // An adopted one, or one that states its own past, continues that, and so does one whose base had run out.
	if _, stated, _ := frozen.Followed(response.Json); adopted == nil && !stated && len(publish.Unscheduled(sources.Brief)) == 0 {
		basePlan, err = absence.ContinuedPlan(ctx, area, sources.Brief, nil)
	}
	if err == nil {
		response.Inputs, err = unpack(ctx, area, name, sources.Brief, sources, basePlan)
	}
	return response, err
}

// adoptedInForce returns the plans that the operator has adopted, over the horizon of the area's last version and that of
// the next roll. It returns nil if that version's plan is in force.
func adoptedInForce(ctx context.Context, area participant.Area, number uint64) (*records.StandingPlan, error) {
	version, err := area.AsInstalled(ctx, number)
	if err != nil {
		return nil, err
	}
	plans, err := absence.AdoptedPlans(ctx, area, version, true)
	if plans != nil && plans.Brief.StartUnixMs != version.Key.GetStartUnixMs() {
		return nil, fmt.Errorf("version %d has rolled, and %s", number, endsBeforeRoll)
	}
	return plans, err
}
