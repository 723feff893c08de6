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

// followCard exchanges cards with one replica of the coordinator, whenever that replica's answers to the probes show
// that either lacks the other's latest. It returns when the context ends.
func (g *coordinatorGroup) followCard(ctx context.Context, own *replica.Replica, client connect.HTTPClient, link string) {
	coordinator := api.NewTrustServiceClient(client, rpc.CoordinatorURL, connect.WithReadMaxBytes(maxCardBytes))
	for machine.AwaitBeat(ctx, cardInterval) {
		trust, theirs, request := g.credentials.Trust(), g.links.Result(link).Answer, &pb.ExchangeCardsRequest{}
		if known := theirs.GetAreaCardSerial(); known > 0 && known < trust.PublicCard.Serial() {
			request.CardJson = trust.PublicCard.Document
		} else if theirs.GetCardSerial() <= trust.SerialOf("") {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, cardPatience)
		response, _ := coordinator.ExchangeCards(asking, request) // After a failure the next tick asks again.
		cancel()
		if own.FollowCard(ctx, "", response.GetCardJson()) {
			g.log.Info("took the addresses and revocations of the coordination service's new card", "serial", g.credentials.Trust().SerialOf(""))
		}
	}
}
