package coordinatorserver

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/serve/rpc"
)

// detailWork makes a version's detail as dear for a gateway as it is for a person.
const detailWork = 16

func (b *border) Review(ctx context.Context, query *pb.VersionQuery) (*pb.Bulletin, error) {
	news, err := b.news.get()
	if err != nil {
		return nil, err
	}
	area := identity.FromContext(ctx).Area
	bulletin := news.Bulletin(area, query.Version)
	if !bulletin.Superseded {
		readiness, err := b.lookout.get(ctx, false)
		bulletin.ObstaclesUnknown = err != nil
		frontend.AddReadiness(bulletin, area, readiness)
	}
	return bulletin, nil
}

func (b *border) ListReached(ctx context.Context, query *pb.VersionQuery) (*pb.ReachedLimits, error) {
	if query.Version == 0 {
		return nil, machine.InputErrorf("version: is required")
	}
	if err := rpc.Charge(ctx, detailWork); err != nil {
		return nil, err
	}
	of := &pb.GetDetailRequest_Version{Version: query.Version}
	detail, err := b.room.GetDetail(ctx, &pb.GetDetailRequest{Of: of, ReachedBy: identity.FromContext(ctx).Area})
	return detail.GetReachedLimits(), err
}
