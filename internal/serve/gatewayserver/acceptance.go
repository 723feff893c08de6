package gatewayserver

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
)

func (s *Service) GetAcceptance(ctx context.Context, _ *pb.GetAcceptanceRequest) (*pb.GetAcceptanceResponse, error) {
	accepted, err := acceptance.Read(ctx, s.area.Store)
	return &pb.GetAcceptanceResponse{Acceptance: accepted}, err
}

func (s *Service) ListAnswered(ctx context.Context, request *pb.ListAnsweredRequest) (*pb.ListAnsweredResponse, error) {
	runs, err := acceptance.List(ctx, s.area.Store, request.Limit)
	return &pb.ListAnsweredResponse{Runs: runs}, err
}
