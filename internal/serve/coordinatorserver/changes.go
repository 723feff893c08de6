package coordinatorserver

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/once"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/publish"
)

// change is the way by which every call changes the coordinator's files or settings.
func (s *Service) change(ctx context.Context, request once.Request, apply func(context.Context) error, things ...string) error {
	_, err := once.Do(ctx, s.frontend.Ledger.Store, request, things, apply)
	return err
}

func (s *Service) LoadGrid(ctx context.Context, request *pb.LoadGridRequest) (*pb.LoadGridResponse, error) {
	if request.Scenario != "" {
		return nil, machine.InputErrorf("scenario: is loaded as a patch, with LoadScenario")
	}
	load := func(ctx context.Context) error { return s.frontend.LoadGrid(ctx, request.Grid, request.FencedAreas...) }
	return &pb.LoadGridResponse{}, s.change(ctx, request, load, folder.Grid)
}

func (s *Service) GetGrid(ctx context.Context, request *pb.GetGridRequest) (*pb.GetGridResponse, error) {
	response := &pb.GetGridResponse{}
	var err error
	if response.Mark, err = once.Mark(ctx, s.frontend.Ledger.Store); err != nil {
		return nil, err
	}
	if request.Scenario == "" {
		response.Grid, err = s.frontend.Grid(ctx)
	} else {
		response.Patch, err = s.frontend.Patch(ctx, request.Scenario)
	}
	return response, err
}

func (s *Service) LoadFolder(ctx context.Context, request *pb.LoadFolderRequest) (*pb.LoadFolderResponse, error) {
	return s.frontend.LoadFolder(ctx, request)
}

func (s *Service) LoadScenario(ctx context.Context, request *pb.LoadScenarioRequest) (*pb.LoadScenarioResponse, error) {
	load := func(ctx context.Context) error { return s.frontend.LoadScenario(ctx, request.Scenario, request.Patch) }
	return &pb.LoadScenarioResponse{}, s.change(ctx, request, load, folder.Scenario(request.Scenario), once.Scenarios+request.Scenario)
}

func (s *Service) DeleteScenario(ctx context.Context, request *pb.DeleteScenarioRequest) (*pb.DeleteScenarioResponse, error) {
	remove := func(ctx context.Context) error { return s.frontend.DeleteScenario(ctx, request.Scenario) }
	return &pb.DeleteScenarioResponse{}, s.change(ctx, request, remove, folder.Scenario(request.Scenario))
}

func (s *Service) ConfirmFiles(ctx context.Context, request *pb.ConfirmFilesRequest) (*pb.ConfirmFilesResponse, error) {
	confirm := func(ctx context.Context) error {
		once.Stop(ctx, once.Scenarios)
		return publish.ConfirmFiles(ctx, s.frontend.Ledger.Store)
	}
	return &pb.ConfirmFilesResponse{}, s.change(ctx, request, confirm)
}

func (s *Service) ChangeTieOutages(ctx context.Context, request *pb.ChangeTieOutagesRequest) (*pb.ChangeTieOutagesResponse, error) {
	var things []string
	for _, outage := range slices.Concat(request.Remove, request.Add) {
		things = append(things, "the outages of "+outage.Tie)
	}
	slices.Sort(things)
	change := func(ctx context.Context) error { return s.frontend.ChangeTieOutages(ctx, request) }
	return &pb.ChangeTieOutagesResponse{}, s.change(ctx, request, change, slices.Compact(things)...)
}

func (s *Service) SetTimetable(ctx context.Context, request *pb.SetTimetableRequest) (*pb.SetTimetableResponse, error) {
	set := func(ctx context.Context) error { return s.frontend.SetTimetable(ctx, request.Timetable) }
	return &pb.SetTimetableResponse{}, s.change(ctx, request, set, "the timetable")
}

func (s *Service) RevokeStandingVote(ctx context.Context, request *pb.RevokeStandingVoteRequest) (*pb.RevokeStandingVoteResponse, error) {
	revoke := func(ctx context.Context) error { return s.frontend.Ledger.RevokeFor(ctx, request.Area) }
	return &pb.RevokeStandingVoteResponse{}, s.change(ctx, request, revoke)
}

func (s *Service) SetQuota(ctx context.Context, request *pb.SetQuotaRequest) (*pb.SetQuotaResponse, error) {
	set := func(ctx context.Context) error { return s.frontend.SetQuota(ctx, request.Quota) }
	return &pb.SetQuotaResponse{}, s.change(ctx, request, set, "the quota of "+request.Quota.GetArea())
}

func (s *Service) ListScenarios(ctx context.Context, _ *pb.ListScenariosRequest) (*pb.ListScenariosResponse, error) {
	mark, err := once.Mark(ctx, s.frontend.Ledger.Store)
	if err != nil {
		return nil, err
	}
	listed, err := s.frontend.Scenarios(ctx)
	if err == nil {
		listed.Mark = mark
	}
	return listed, err
}

func (s *Service) ListTieOutages(ctx context.Context, request *pb.ListTieOutagesRequest) (*pb.ListTieOutagesResponse, error) {
	mark, err := once.Mark(ctx, s.frontend.Ledger.Store)
	if err != nil {
		return nil, err
	}
	listed, err := s.frontend.TieOutages(ctx)
	if err == nil && request.WithNextGrid {
		if listed.NextGrid, err = s.frontend.NextGrid(ctx); err == nil {
			err = s.frontend.AddOutlook(ctx, listed)
		}
	}
	if err == nil && request.WithObjections && listed.NextGrid != nil {
		err = s.addObjections(ctx, listed)
	}
	if err == nil {
		listed.Mark = mark
	}
	return listed, err
}
