package daemon

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/machine"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica"
	"tieline/internal/serve/presence"
	"tieline/internal/serve/rpc"
)

const (
	maxTrustRequestBytes = 4 << 20
	// This has room for the largest card that can be admitted, with its signatures and layout.
	maxAreaCardBytes = 32 << 10
)

// trustService exchanges trust files with the party's own people and workers.
type trustService struct {
	node       *config.Node
	replica    *replica.Replica
	incomplete func() error
}

// before serves the exchange, and passes every other call on.
func (t trustService) before(gate rpc.Gate, next http.Handler) http.Handler {
	gate.Mismatches, gate.Revoked = nil, nil // A revoked replica still tells its workers and its partners of that.
	path, exchange := api.NewTrustServiceHandler(t, gate.Options(maxTrustRequestBytes))
	exchange = gate.Guard(exchange)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, path) {
			exchange.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func (t trustService) ExchangeCards(ctx context.Context, request *pb.ExchangeCardsRequest) (*pb.ExchangeCardsResponse, error) {
	if len(request.CardJson) <= maxAreaCardBytes {
		t.replica.FollowCard(ctx, identity.FromContext(ctx).Area, request.CardJson)
	}
	if card := t.node.Credentials.Trust().PublicCard; card != nil {
		return &pb.ExchangeCardsResponse{CardJson: card.Document}, nil
	}
	return &pb.ExchangeCardsResponse{}, nil
}

func (t trustService) ExchangeTrust(ctx context.Context, request *pb.ExchangeTrustRequest) (*pb.ExchangeTrustResponse, error) {
	credentials, response := t.node.Credentials, &pb.ExchangeTrustResponse{Release: release.String()}
	response.Certificate = credentials.Certificate().Leaf.SerialNumber.Text(16)
	if len(request.TrustJson) > 0 {
		if err := t.publish(ctx, request.TrustJson, response); err != nil {
			return nil, machine.InputErrorf("trust.json: %w", err)
		}
		if lack := t.incomplete(); lack != nil {
			response.Incomplete = lack.Error()
		}
		response.Expiries = presence.Expiries(credentials)
		if identity.FromContext(ctx).Is(identity.Operator, identity.Dispatcher) {
			response.Seen, response.Machine = seenBy(credentials), thisMachine()
			if later := credentials.Trust().LaterCard(""); later != nil {
				response.CoordinationCardJson = later.Document
			}
		}
	}
	trust := credentials.Trust()
	if response.Serial = trust.Own.Serial; response.Serial > request.Serial || response.Forked {
		response.TrustJson = trust.Document
	}
	return response, nil
}

// publish has the group store a trust file, and says in the response what prevents that.
func (t trustService) publish(ctx context.Context, document []byte, response *pb.ExchangeTrustResponse) error {
	offered, err := identity.ParseTrust(document)
	if err != nil {
		return err
	}
	if err = t.node.Offer(document); err == nil {
		// While a replica is unfit, its group could not do without another.
		err = cmp.Or(t.replica.ShareTrust(ctx), t.replica.RecallSeen(ctx), t.replica.Unfit())
	} else if err != identity.ErrForked {
		return err
	}
	// The store may have had another file, which has now replaced the one offered.
	if response.Forked = !t.node.Credentials.Trust().Includes(offered); response.Forked {
		response.Trouble = "its trust file has changes that this one lacks"
	} else if err != nil {
		response.Trouble = err.Error()
	}
	return nil
}

func thisMachine() []byte {
	id, _ := os.ReadFile("/etc/machine-id") // A container may have none.
	host, _ := os.Hostname()
	return append(id, host...)
}

func seenBy(credentials *identity.Credentials) (seen []*pb.SeenCertificate) {
	inUse := credentials.InUse()
	for _, leaf := range credentials.Seen() {
		seen = append(seen, &pb.SeenCertificate{Der: leaf.Raw, InUse: slices.ContainsFunc(inUse, leaf.Equal)})
	}
	return seen
}
