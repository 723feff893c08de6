package gatewayserver

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/placement"
)

// Probe times the round trip from one reply to the worker's next call, since a gateway never dials a
// worker. It holds each call until the next probe is due.
func (ls *leadership) Probe(ctx context.Context, request *pb.ProbeRequest) (*pb.ProbeResponse, error) {
	worker := identity.FromContext(ctx).Name
	if request.FollowsReply {
		ls.workerLinks.Answered(worker, struct{}{})
		ls.workerLinks.Rest(ctx, worker, placement.Links.WorkerPause)
	}
	ls.workerLinks.Sent(worker)
	return &pb.ProbeResponse{}, nil
}
