package gatewayserver

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/serve/controlroom"
)

// room is a gateway's ControlRoomService.
type room struct {
	*controlroom.Group
	area participant.Area
}

func (r room) GetDetail(ctx context.Context, request *pb.GetDetailRequest) (*pb.GetDetailResponse, error) {
	if request.GetRun() != "" || request.ReachedBy != "" {
		return nil, machine.InputErrorf("run and reached_by: are only for the coordinator")
	}
	return r.area.VersionDetail(ctx, request.GetVersion())
}

func (r room) ListVersions(ctx context.Context, request *pb.ListVersionsRequest) (*pb.ListVersionsResponse, error) {
	runs, err := r.area.Committed(ctx, request.Before, controlroom.VersionsWanted(request))
	if err != nil {
		return nil, err
	}
	abandoned, unlisted, err := r.area.AbandonedHorizons(ctx)
	return &pb.ListVersionsResponse{Runs: runs, Abandoned: abandoned, UnlistedThrough: unlisted}, err
}
