package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"tieline/internal/config"
	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/identity"
	"tieline/internal/publish"
	"tieline/internal/replica"
	"tieline/internal/rpc"
	"tieline/internal/store"
)

const (
	maxRequestBytes = 64 << 20
	// maxFileGzipBytes leaves room in one write for a run's copy of an area's file and a patch.
	maxFileGzipBytes = store.MaxChangeBytes / 3
)

var (
	operators = []identity.Role{identity.Operator}
	workers   = []identity.Role{identity.Worker}

	policy = rpc.Policy{
		api.GatewayServiceLoadAreaProcedure:    operators,
		api.GatewayServiceGetScheduleProcedure: operators,
		api.GatewayServiceGetPlanProcedure:     operators,
		api.GatewayServiceGetFailureProcedure:  operators,
		api.GatewayServiceGetStatusProcedure:   operators,
		api.WorkerServiceTakeJobProcedure:      workers,
		api.WorkerServiceGetInputsProcedure:    workers,
		api.WorkerServiceKeepJobProcedure:      workers,
		api.WorkerServiceFinishJobProcedure:    workers,
	}
)

// Service is one replica of an area's gateway. Its methods serve the operator's API, all from the
// store, so that it does not matter which replica leads.
type Service struct {
	node    *config.Node
	replica *replica.Replica
	area    publish.Area
	office  *office
}

// NewService returns a service that does nothing until its Handler is served and it is Run.
func NewService(node *config.Node, r *replica.Replica, log *slog.Logger) *Service {
	coordinator := dialCoordinator(node, log)
	return &Service{
		node: node, replica: r,
		area:   publish.Area{Store: store.Reconciled(r), Inquire: coordinator.inquire},
		office: &office{node: node, coordinator: coordinator, log: log},
	}
}

// Handler serves the area's operator and workers, over gRPC and plain JSON.
func (s *Service) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(api.NewGatewayServiceHandler(s, rpc.Options(maxRequestBytes)))
	mux.Handle(api.NewWorkerServiceHandler(s.office, rpc.Options(maxRequestBytes)))
	return policy.Guard(s.node.Area, mux)
}

// Run leads whenever this replica is elected, until the context ends.
func (s *Service) Run(ctx context.Context) { s.replica.Lead(ctx, s.office.lead) }

func (s *Service) LoadArea(ctx context.Context, request *pb.LoadAreaRequest) (*pb.LoadAreaResponse, error) {
	return &pb.LoadAreaResponse{}, LoadArea(ctx, s.area.Store, s.node.Area, request)
}

// LoadArea stores an area's file or a scenario's patch. What the JSON means is the workers' affair.
func LoadArea(ctx context.Context, s store.Store, area string, request *pb.LoadAreaRequest) error {
	key, file := areaKey, "areas/"+area+".json"
	if request.Scenario != "" {
		key, file = patchPrefix+request.Scenario, "scenarios/"+request.Scenario+"/"+file
	}
	change := store.Change{Delete: []store.Span{store.Key(key)}}
	if request.Scenario == "" || len(request.Json) > 0 {
		if err := json.Unmarshal(request.Json, &struct{}{}); err != nil {
			return rpc.Invalid("%s: is not a JSON object: %w", file, err)
		}
		compressed := compress(request.Json)
		if len(compressed) > maxFileGzipBytes {
			return rpc.Invalid("%s: takes more than %d bytes when compressed", file, maxFileGzipBytes)
		}
		change = store.Change{Put: []store.Entry{{Key: key, Value: compressed}}}
	}
	_, err := s.Write(ctx, change)
	return err
}

func (s *Service) GetSchedule(ctx context.Context, request *pb.GetScheduleRequest) (*pb.GetScheduleResponse, error) {
	schedule, err := s.area.Schedule(ctx, request.Version)
	return &pb.GetScheduleResponse{Schedule: schedule}, err
}

func (s *Service) GetPlan(ctx context.Context, request *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	return ReadPlan(ctx, s.area, request)
}

// ReadPlan reads an area's plan for a version or a what-if.
func ReadPlan(ctx context.Context, area publish.Area, request *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	response := &pb.GetPlanResponse{}
	var plan []byte
	var err error
	if of, ok := request.Of.(*pb.GetPlanRequest_WhatIfRun); ok {
		plan, err = area.WhatIfPlan(ctx, of.WhatIfRun)
	} else {
		response.Version, plan, err = area.Plan(ctx, request.GetVersion())
	}
	if err == nil {
		response.Json, err = decompress(plan)
	}
	return response, err
}

func (s *Service) GetFailure(ctx context.Context, request *pb.GetFailureRequest) (*pb.GetFailureResponse, error) {
	var text []byte
	err := store.Read(ctx, s.area.Store, store.Bytes(failurePrefix+request.Run, &text))
	if err == nil && text == nil {
		err = fmt.Errorf("a failure in run %q: %w", request.Run, publish.ErrNotFound)
	}
	return &pb.GetFailureResponse{Text: strings.ToValidUTF8(string(text), "")}, err // It may have been cut short.
}

func (s *Service) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	presence, err := rpc.ReadPresence(ctx, s.area.Store)
	return &pb.GetStatusResponse{
		Node: s.node.Name, Leader: presence.GetLeader(), Epoch: presence.GetEpoch(), Workers: presence.GetNames(),
	}, err
}
