package gatewayserver

import (
	"context"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
)

// locator sends the probes for one replica of the coordinator on a lasting stream. As separate calls they were about half of
// what a waiting coordinator did.
type locator struct {
	replica api.BorderServiceClient
	// life bounds every stream.
	life context.Context

	// wire is nil until a probe opens it, and after one has failed.
	wire *connect.BidiStreamForClientSimple[pb.LocateRequest, pb.LeaderDistance]
	end  context.CancelFunc
}

// locate ends the stream if a probe fails, so that a late answer is never taken for the next one's.
func (l *locator) locate(ctx context.Context, probe *pb.LocateRequest) (distance *pb.LeaderDistance, err error) {
	var streaming context.Context
	if l.wire == nil {
		streaming, l.end = context.WithCancel(l.life)
	}
	defer context.AfterFunc(ctx, l.end)()
	if l.wire == nil {
		wire, err := l.replica.Locate(streaming)
		if err != nil {
			l.end()
			return nil, err
		}
		// HTTP/2 heeds no context while it waits for more of the request.
		context.AfterFunc(streaming, func() { _ = wire.CloseRequest() })
		l.wire = wire
	}
	_ = l.wire.Send(probe) // Receive gets the cause.
	if distance, err = l.wire.Receive(); err != nil {
		l.end()
		_ = l.wire.CloseResponse()
		l.wire = nil
	}
	return distance, err
}
