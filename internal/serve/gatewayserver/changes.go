package gatewayserver

import (
	"context"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish"
)

func (s *Service) LoadArea(ctx context.Context, request *pb.LoadAreaRequest) (*pb.LoadAreaResponse, error) {
	if request.Scenario != "" && len(request.Json) > 0 {
		if err := frontend.CheckNewScenarioName(request.Scenario); err != nil {
			return nil, err
		}
	}
	thing := "areas/" + s.node.Area + ".json"
	if request.Scenario != "" {
		thing = "scenarios/" + request.Scenario + "/" + thing
	}
	things := []string{thing}
	if request.Scenario != "" && len(request.Json) > 0 && !request.Revised {
		things = append(things, once.Scenarios+request.Scenario)
	}
	revision, err := once.Do(ctx, s.area.Store, request, things, func(ctx context.Context) error {
		_, err := areafiles.LoadArea(s.loading(ctx), s.area.Store, s.node.Area, request)
		return err
	})
	return &pb.LoadAreaResponse{Revision: revision}, err
}

func (s *Service) LoadFolder(ctx context.Context, request *pb.LoadFolderRequest) (*pb.LoadFolderResponse, error) {
	for name := range request.Scenarios {
		if err := frontend.CheckNewScenarioName(name); err != nil {
			return nil, err
		}
	}
	return areafiles.LoadFolder(s.loading(ctx), s.area.Store, s.node.Area, request)
}

// loading has what a new file is compared with: the time, and the plan that the operator has adopted.
func (s *Service) loading(ctx context.Context) context.Context {
	return areafiles.WithAdopted(s.dated(ctx), func(ctx context.Context, number uint64) (*records.StandingPlan, error) {
		version, err := s.area.AsInstalled(ctx, number)
		if err != nil {
			return nil, err
		}
		return absence.AdoptedPlans(ctx, s.area, version, true)
	})
}

func (s *Service) ConfirmFiles(ctx context.Context, request *pb.ConfirmFilesRequest) (*pb.ConfirmFilesResponse, error) {
	_, err := once.Do(ctx, s.area.Store, request, nil, func(ctx context.Context) error {
		once.Stop(ctx, once.Scenarios)
		return publish.ConfirmFiles(ctx, s.area.Store)
	})
	return &pb.ConfirmFilesResponse{}, err
}

func (s *Service) Leave(ctx context.Context, request *pb.LeaveRequest) (*pb.LeaveResponse, error) {
	_, err := once.Do(ctx, s.area.Store, request, nil, s.area.Leave)
	return &pb.LeaveResponse{}, err
}

func (s *Service) ForgetEpoch(ctx context.Context, request *pb.ForgetEpochRequest) (*pb.ForgetEpochResponse, error) {
	// A restored area cannot reconcile itself while it ignores the coordinator, so this does not wait for that.
	_, err := once.Do(ctx, s.replica, request, nil, func(ctx context.Context) error { return gateway.ForgetEpoch(ctx, s.replica, request.Epoch) })
	return &pb.ForgetEpochResponse{}, err
}

func (s *Service) AcceptTies(ctx context.Context, request *pb.AcceptTiesRequest) (*pb.AcceptTiesResponse, error) {
	var things []string
	for scenario := range request.Grids { // grid.json has the empty name, and so covers every scenario.
		things = append(things, "the accepted ties/"+scenario, acceptance.PathOf(scenario))
	}
	accepted, err := s.changeAcceptance(ctx, request, things, func(ctx context.Context) (*pb.Acceptance, error) {
		return acceptance.AcceptTies(ctx, s.area.Store, s.node.Area, request)
	})
	return &pb.AcceptTiesResponse{Acceptance: accepted}, err
}

func (s *Service) CapWhatIfs(ctx context.Context, request *pb.CapWhatIfsRequest) (*pb.CapWhatIfsResponse, error) {
	thing, set := "the cap on what-ifs", acceptance.CapWhatIfs
	switch {
	case request.OfOperators && request.Unpublished:
		return nil, machine.InputErrorf("of_operators and unpublished: give only one")
	case request.OfOperators:
		thing, set = "the cap on other operators' what-ifs", acceptance.CapOperators
	case request.Unpublished:
		thing, set = "the cap on runs without a version", acceptance.CapUnpublished
	}
	accepted, err := s.changeAcceptance(ctx, request, []string{thing}, func(ctx context.Context) (*pb.Acceptance, error) {
		return set(ctx, s.area.Store, request.Cap)
	})
	return &pb.CapWhatIfsResponse{Acceptance: accepted}, err
}

// changeAcceptance returns what was in force once the request had first been served.
func (s *Service) changeAcceptance(
	ctx context.Context, request once.Request, things []string, apply func(context.Context) (*pb.Acceptance, error),
) (*pb.Acceptance, error) {
	state, err := once.DoShowing(ctx, s.area.Store, request, things, func(ctx context.Context) error {
		_, err := apply(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	if state == nil { // The answer was stored before protocol 6.
		return acceptance.Read(ctx, s.area.Store)
	}
	accepted := &pb.Acceptance{}
	return accepted, proto.Unmarshal(state, accepted)
}

func (s *Service) GetArea(ctx context.Context, request *pb.GetAreaRequest) (*pb.GetAreaResponse, error) {
	mark, err := once.Mark(ctx, s.area.Store)
	if err != nil {
		return nil, err
	}
	var file *pb.GetAreaResponse
	switch {
	case request.Scenario != "":
		file, err = areafiles.ReadPatch(ctx, s.area.Store, request.Scenario)
	case request.Revision != 0:
		file, err = areafiles.ReadRevision(ctx, s.area, request.Revision)
	default:
		if file, err = areafiles.ReadArea(ctx, s.area.Store); err == nil {
			file.Present, err = areafiles.Present(s.dated(ctx), s.area.Store)
		}
	}
	if err == nil {
		file.Mark, file.ForProgram = mark, s.leadership.plansByProgram()
	}
	return file, err
}

func (s *Service) ListScenarios(ctx context.Context, _ *pb.ListScenariosRequest) (*pb.ListScenariosResponse, error) {
	mark, err := once.Mark(ctx, s.area.Store)
	if err != nil {
		return nil, err
	}
	listed, err := areafiles.Scenarios(ctx, s.area.Store)
	if err == nil {
		listed.Mark = mark
	}
	return listed, err
}

func (s *Service) ListAudit(ctx context.Context, request *pb.ListAuditRequest) (*pb.ListAuditResponse, error) {
	mark, err := once.Mark(ctx, s.replica)
	if err != nil {
		return nil, err
	}
	listed, err := audit.List(ctx, s.replica, request)
	if err == nil {
		listed.Mark = mark
	}
	return listed, err
}
