package gatewayserver

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
)

func (s *Service) AcceptTies(ctx context.Context, request *pb.AcceptTiesRequest) (*pb.AcceptTiesResponse, error) {
	accepted, err := acceptance.AcceptTies(ctx, s.area.Store, s.node.Area, request)
	return &pb.AcceptTiesResponse{Acceptance: accepted}, err
}

func (s *Service) CapWhatIfs(ctx context.Context, request *pb.CapWhatIfsRequest) (*pb.CapWhatIfsResponse, error) {
	accepted, err := acceptance.CapWhatIfs(ctx, s.area.Store, request.Cap)
	return &pb.CapWhatIfsResponse{Acceptance: accepted}, err
}

func (s *Service) GetAcceptance(ctx context.Context, _ *pb.GetAcceptanceRequest) (*pb.GetAcceptanceResponse, error) {
	accepted, err := acceptance.Read(ctx, s.area.Store)
	return &pb.GetAcceptanceResponse{Acceptance: accepted}, err
}

func (s *Service) ListAnswered(ctx context.Context, request *pb.ListAnsweredRequest) (*pb.ListAnsweredResponse, error) {
	runs, err := acceptance.List(ctx, s.area.Store, request.Limit)
	return &pb.ListAnsweredResponse{Runs: runs}, err
}
