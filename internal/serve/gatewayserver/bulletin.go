package gatewayserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/publish"
)

func (s *Service) GetBulletin(ctx context.Context, request *pb.GetBulletinRequest) (*pb.GetBulletinResponse, error) {
	bulletin, err := askAbout(ctx, s.leadership.coordinator, api.BorderServiceClient.Review, request.Version)
	if err != nil {
		return nil, err
	}
	response := &pb.GetBulletinResponse{Bulletin: bulletin}
	return response, s.explain(ctx, response)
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
	answer, err := firstInTurn(ctx, len(order), func(ctx context.Context, turn int) (*T, error) {
		return call(g.replicas[order[turn]], ctx, &pb.VersionQuery{Version: version})
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, fmt.Errorf("version %d at the coordinator: %w", version, publish.ErrNotFound)
	} else if err != nil {
		return nil, fmt.Errorf("no replica of the coordinator answers: %.2000v", err)
	}
	return answer, nil
}

// turnPatience is how long a replica may be silent before the next is asked as well.
const turnPatience = time.Second

// firstInTurn returns the first answer, or the first news that there is no such thing.
func firstInTurn[T any](ctx context.Context, turns int, ask func(ctx context.Context, turn int) (*T, error)) (*T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		answer *T
		err    error
	}
	replies, errs := make(chan reply, turns), []error(nil)
	for turn := 0; len(errs) < turns; turn++ {
		if turn < turns {
			go func() {
				answer, err := ask(ctx, turn)
				replies <- reply{answer, err}
			}()
		}
		select {
		case r := <-replies:
			if r.err == nil || connect.CodeOf(r.err) == connect.CodeNotFound {
				return r.answer, r.err
			}
			errs = append(errs, r.err)
		case <-time.After(turnPatience):
		}
	}
	return nil, errors.Join(errs...)
}
