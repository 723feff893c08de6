package daemon

import (
	"context"
	"net/http"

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

const maxTrustRequestBytes = 4 << 20

// trustService exchanges trust files with the party's own people and workers.
type trustService struct {
	node    *config.Node
	replica *replica.Replica
}

// before serves the exchange, and passes every other call on.
func (t trustService) before(next http.Handler) http.Handler {
	policy := rpc.Policy{api.TrustServiceExchangeTrustProcedure: {identity.Operator, identity.Worker}}
	if t.node.Role == identity.Coordinator {
		policy = rpc.Policy{
			api.TrustServiceExchangeTrustProcedure: {identity.Dispatcher, identity.Reader},
			api.TrustServiceGetCardProcedure:       {identity.Gateway},
		}
	}
	_, exchange := api.NewTrustServiceHandler(t, rpc.Options(maxTrustRequestBytes))
	exchange = policy.Guard(t.node.Area, nil, exchange)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if policy[r.URL.Path] != nil {
			exchange.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func (t trustService) GetCard(context.Context, *pb.GetCardRequest) (*pb.GetCardResponse, error) {
	if card := t.node.Credentials.Trust().PublicCard; card != nil {
		return &pb.GetCardResponse{CardJson: card.Document}, nil
	}
	return &pb.GetCardResponse{}, nil
}

func (t trustService) ExchangeTrust(ctx context.Context, request *pb.ExchangeTrustRequest) (*pb.ExchangeTrustResponse, error) {
	response := &pb.ExchangeTrustResponse{
		Certificate: t.node.Credentials.Certificate().Leaf.SerialNumber.Text(16), Release: release.String(),
	}
	if len(request.TrustJson) > 0 {
		response.Expiries = presence.Expiries(t.node.Credentials)
		if err := t.node.Offer(request.TrustJson); err != nil {
			return nil, machine.InputErrorf("trust.json: %w", err)
		}
		if err := t.replica.ShareTrust(ctx); err != nil {
			response.Trouble = err.Error()
		} else if unfit := t.replica.Unfit(); unfit != nil { // Its group could not do without another replica.
			response.Trouble = unfit.Error()
		}
	}
	trust := t.node.Credentials.Trust()
	if response.Serial = trust.Own.Serial; response.Serial > request.Serial {
		response.TrustJson = trust.Document
	}
	return response, nil
}
