package gatewayserver

import (
	"context"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/platform/replica"
	"tieline/internal/serve/rpc"
)

const (
	cardInterval = 400 * time.Millisecond
	cardPatience = 3 * time.Second
	maxCardBytes = 1 << 20
)

// followCard fetches the coordination service's card from one replica of the coordinator, whenever that
// replica's answers to the probes announce a later one. It returns when the context ends.
func (g *coordinatorGroup) followCard(ctx context.Context, own *replica.Replica, client connect.HTTPClient, link string) {
	coordinator := api.NewTrustServiceClient(client, rpc.CoordinatorURL, connect.WithReadMaxBytes(maxCardBytes))
	for machine.AwaitBeat(ctx, cardInterval) {
		if g.links.Result(link).Answer.GetCardSerial() <= g.credentials.Trust().CoordinationSerial() {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, cardPatience)
		response, _ := coordinator.GetCard(asking, &pb.GetCardRequest{}) // After a failure the next tick asks again.
		cancel()
		if g.node.OfferCard(response.GetCardJson()) {
			_ = own.ShareCard(ctx) // The replica tries again, and logs a failure.
			g.log.Info("took the addresses and revocations of the coordination service's new card", "serial", g.credentials.Trust().CoordinationSerial())
		}
	}
}
