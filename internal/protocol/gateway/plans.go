package gateway

import (
	"context"
	"fmt"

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
	var plan, rolled []byte
	var err error
	if of, ok := request.Of.(*pb.GetPlanRequest_WhatIfRun); ok {
		plan, err = area.WhatIfPlan(ctx, of.WhatIfRun)
	} else if request.InForce && request.GetVersion() == 0 {
		var schedule *pb.Schedule
		if schedule, _, err = absence.InForce(ctx, area); err == nil && schedule.Version > 0 {
			plan, rolled, err = adoptedInForce(ctx, area, schedule.Version)
		}
		if response.Version = schedule.GetVersion(); err == nil && plan == nil {
			response.Version, plan, err = absence.PlanOf(ctx, area, response.Version)
		}
	} else {
		response.Version, plan, err = absence.PlanOf(ctx, area, request.GetVersion())
	}
	if err == nil {
		response.Json, err = gzipped.Decompress(plan)
	}
	if err == nil {
		response.RolledJson, err = gzipped.Decompress(rolled)
	}
	if err != nil || !request.WithInputs {
		return response, err
	}
	sources, err := area.Sources(ctx, response.Version, request.GetWhatIfRun())
	if err != nil {
		return response, err
	}
	if request.WithoutEarlierPlans {
		response.Inputs, err = unpackFiles(name, sources.Brief, sources)
		return response, err
	}
	basePlan := plan // One that states its own past continues that, and so does one whose base had run out.
	if _, stated, _ := frozen.Followed(response.Json); !stated && len(publish.Unscheduled(sources.Brief)) == 0 {
		basePlan, err = absence.ContinuedPlan(ctx, area, sources.Brief, nil)
	}
	if err == nil {
		response.Inputs, err = unpack(ctx, area, name, sources.Brief, sources, basePlan)
	}
	return response, err
}

// adoptedInForce returns the plans that the operator has adopted, over the horizon of the area's last version and that of
// the next roll. It returns neither if that version's plan is in force.
func adoptedInForce(ctx context.Context, area participant.Area, number uint64) (plan, rolled []byte, err error) {
	version, err := area.AsInstalled(ctx, number)
	if err != nil {
		return nil, nil, err
	}
	plans, err := absence.AdoptedPlans(ctx, area, version, true)
	if plans != nil && plans.Brief.StartUnixMs != version.Key.GetStartUnixMs() {
		return nil, nil, fmt.Errorf("version %d has rolled, and %s", number, endsBeforeRoll)
	}
	return plans.GetPlanGzip(), plans.GetRolledPlanGzip(), err
}
