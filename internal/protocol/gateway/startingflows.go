package gateway

import (
	"context"
	"encoding/json"
	"errors"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// sayStartingFlows tells the coordinator where the area's workers would start the ramps of a run from period 0.
func (l *Leader) sayStartingFlows(r *run, b *branch) {
	instruction := b.order
	l.stopSolving(b)
	l.effect(r, &b.busy, func(ctx context.Context) (func(), error) {
		reply := &pb.Report{Body: &pb.Report_Vote{Vote: pb.Vote_VOTE_PLAN_LOST}}
		flows, err := startingFlows(ctx, l.Area, instruction.GetOrder().Brief)
		if flows != nil {
			reply.Body = &pb.Report_StartingFlows{StartingFlows: flows}
		}
		return func() { l.respond(b, instruction, reply) }, err
	})
}

// startingFlows reads them from the plan that a brief continues, or returns nil if there is none.
func startingFlows(ctx context.Context, area publish.Area, brief *pb.Brief) (*pb.StartingFlows, error) {
	if publish.PastVersion(brief) == 0 {
		return nil, nil
	}
	read, err := ReadPlan(ctx, area, "", &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: publish.PastVersion(brief)}})
	if errors.Is(err, publish.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	flows := startingFlowsOf(read.Json, brief.Ties)
	if flows.GetRolled() {
		return flows, nil
	}
	// A plan that follows a lost one, or is the area's first, has no record of a roll that the area was only told of.
	sources, err := area.Sources(ctx, read.Version, "")
	if sources.GetBrief().GetRolled() || (err != nil && !errors.Is(err, publish.ErrNotFound)) {
		return nil, err
	}
	return flows, nil
}

func startingFlowsOf(planJSON []byte, ties []*pb.Tie) *pb.StartingFlows {
	var plan struct {
		Initial struct {
			Carried bool               `json:"carried"`
			FlowsMW map[string]float64 `json:"flows"`
		} `json:"initial"`
	}
	if json.Unmarshal(planJSON, &plan) != nil {
		return nil
	}
	reply := &pb.StartingFlows{Rolled: plan.Initial.Carried}
	for _, tie := range ties {
		if mw, recorded := plan.Initial.FlowsMW[tie.Name]; recorded && plan.Initial.Carried {
			reply.Flows = append(reply.Flows, &pb.Flow{Tie: tie.Name, Mw: []float64{mw}})
		}
	}
	return reply
}
