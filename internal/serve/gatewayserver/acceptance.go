package gatewayserver

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway"
)

func (s *Service) GetAcceptance(ctx context.Context, request *pb.GetAcceptanceRequest) (*pb.GetAcceptanceResponse, error) {
	accepted, err := acceptance.Read(ctx, s.area.Store)
	response := &pb.GetAcceptanceResponse{Acceptance: accepted}
	if err == nil && slices.Contains(request.Grid.GetAreas(), s.node.Area) {
		response.Objection, err = gateway.ObjectionTo(ctx, s.area.Store, s.node.Area, request.Grid, accepted)
	}
	return response, err
}

func (s *Service) ListAnswered(ctx context.Context, request *pb.ListAnsweredRequest) (*pb.ListAnsweredResponse, error) {
	runs, err := acceptance.List(ctx, s.area.Store, request.Limit)
	return &pb.ListAnsweredResponse{Runs: runs}, err
}
