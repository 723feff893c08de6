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
	// rivalInterval paces the exchange of cards that differ though neither is news by its serial. They go on
	// differing once the revocations have been taken, and the coordinator does not say whether it took them.
	rivalInterval = 10 * time.Second
)

// cardDigests says which card of one party each side has. Zero is for a side that does not say.
type cardDigests struct{ here, there uint64 }

func (d cardDigests) differ() bool { return d.here != 0 && d.there != 0 && d.here != d.there }

// followCard exchanges cards with one replica of the coordinator, whenever that replica's answers to the probes show
// that either lacks the other's latest. It returns when the context ends.
func (g *coordinatorGroup) followCard(ctx context.Context, own *replica.Replica, client connect.HTTPClient, link string) {
	coordinator := api.NewTrustServiceClient(client, rpc.CoordinatorURL, connect.WithReadMaxBytes(maxCardBytes))
	var exchanged [2]cardDigests
	var exchangedAt time.Time
	for machine.AwaitBeat(ctx, cardInterval) {
		trust, theirs, request := g.credentials.Trust(), g.links.Result(link).Answer, &pb.ExchangeCardsRequest{}
		area := cardDigests{trust.PublicCard.Digest(), theirs.GetAreaCardDigest()}
		service := cardDigests{trust.DigestOf(""), theirs.GetCardDigest()}
		isDue := exchanged != [2]cardDigests{area, service} || time.Since(exchangedAt) >= rivalInterval
		if known := theirs.GetAreaCardSerial(); known > 0 && known < trust.PublicCard.Serial() || isDue && area.differ() {
			request.CardJson = trust.PublicCard.Document
		} else if theirs.GetCardSerial() <= trust.SerialOf("") && (!isDue || !service.differ()) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, cardPatience)
		response, err := coordinator.ExchangeCards(asking, request)
		cancel()
		if err != nil {
			continue // The next tick asks again.
		}
		exchanged, exchangedAt = [2]cardDigests{area, service}, time.Now()
		if own.FollowCard(ctx, "", response.GetCardJson()) {
			g.log.Info("took the addresses and revocations of the coordination service's new card", "serial", g.credentials.Trust().SerialOf(""))
		}
	}
}
