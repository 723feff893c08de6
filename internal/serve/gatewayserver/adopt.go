package gatewayserver

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/once"
	"tieline/internal/protocol/absence"
)

func (s *Service) AdoptPlan(ctx context.Context, request *pb.AdoptPlanRequest) (*pb.AdoptPlanResponse, error) {
	response := &pb.AdoptPlanResponse{}
	state, err := once.DoShowing(ctx, s.area.Store, request, []string{"the plan in force"}, func(ctx context.Context) error {
		_, err := absence.Adopt(s.dated(ctx), s.area, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, proto.Unmarshal(state, response)
}
