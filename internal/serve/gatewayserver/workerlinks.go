package gatewayserver

import (
	"context"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
)

// Probe times the round trip from one reply to the worker's next call, since a gateway never dials a
// worker. It holds each call for longer the more workers there are, so that they cost little in all.
func (ls *leadership) Probe(ctx context.Context, request *pb.ProbeRequest) (*pb.ProbeResponse, error) {
	worker := identity.FromContext(ctx).Name
	if request.FollowsReply {
		pause := ls.workerLinks.Answered(worker, struct{}{})
		select {
		case <-time.After(min(pause*time.Duration(max(1, ls.workerLinks.Count()/2)), longestHold)):
		case <-ctx.Done():
		}
	}
	ls.workerLinks.Sent(worker)
	return &pb.ProbeResponse{}, nil
}
