package gatewayserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/publish"
)

func (s *Service) GetBulletin(ctx context.Context, request *pb.GetBulletinRequest) (*pb.GetBulletinResponse, error) {
	bulletin, err := askAbout(ctx, s.leadership.coordinator, api.BorderServiceClient.Review, request.Version)
	if err != nil {
		return nil, err
	}
	response := &pb.GetBulletinResponse{Bulletin: bulletin}
	if question := bulletin.NextGrid; question != nil {
		bulletin.NextGrid = nil
		response.Objection, err = gateway.WhyDecline(ctx, s.area, question)
	}
	return response, err
}

func (s *Service) GetReachedLimits(ctx context.Context, request *pb.GetReachedLimitsRequest) (*pb.GetReachedLimitsResponse, error) {
	if request.Version == 0 {
		return nil, machine.InputErrorf("version: is required")
	}
	limits, err := askAbout(ctx, s.leadership.coordinator, api.BorderServiceClient.ListReached, request.Version)
	return &pb.GetReachedLimitsResponse{Limits: limits}, err
}

// askAbout tries the coordinator's replicas in turn, the nearest first. Nothing waits for a page, so it does not burden them all.
func askAbout[T any](
	ctx context.Context, g *coordinatorGroup, call func(api.BorderServiceClient, context.Context, *pb.VersionQuery) (*T, error), version uint64,
) (*T, error) {
	routes, order := g.routes(), make([]int, len(g.replicas))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(routes[a].Distance.Worst, routes[b].Distance.Worst) })
	var errs []error
	for _, i := range order {
		answer, err := call(g.replicas[i], ctx, &pb.VersionQuery{Version: version})
		if err == nil {
			return answer, nil
		}
		if connect.CodeOf(err) == connect.CodeNotFound {
			return nil, fmt.Errorf("version %d at the coordinator: %w", version, publish.ErrNotFound)
		}
		errs = append(errs, err)
	}
	return nil, fmt.Errorf("no replica of the coordinator answers: %.2000v", errors.Join(errs...))
}
