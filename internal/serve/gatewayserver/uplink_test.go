package gatewayserver

import (
	"context"
	"net/http/httptest"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
)

// replying is a coordinator that gives one reply, which it compresses.
type replying struct {
	api.UnimplementedBorderServiceHandler
	decisions *pb.Decisions
}

func (r replying) Inquire(context.Context, *pb.Inquiry) (*pb.Decisions, error) {
	return r.decisions, nil
}

func TestASmallMessageThatWouldSwellInMemoryIsNotDecoded(t *testing.T) {
	flows := func(count, periods int) *pb.Decisions {
		return &pb.Decisions{Versions: []*pb.Version{{Flows: slices.Repeat([]*pb.Flow{{Mw: make([]float64, periods)}}, count)}}}
	}
	for decisions, taken := range map[*pb.Decisions]bool{flows(32*50, 192): true, flows(1<<20, 0): false, flows(1, 3<<20): false} {
		_, handler := api.NewBorderServiceHandler(replying{decisions: decisions})
		server := httptest.NewServer(handler)
		_, err := newBorderClient(server.Client(), server.URL).Inquire(t.Context(), &pb.Inquiry{})
		if server.Close(); (err == nil) != taken {
			t.Errorf("%d flows: %v", len(decisions.Versions[0].Flows), err)
		}
	}
}
