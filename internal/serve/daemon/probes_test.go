package daemon_test

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/serve/rpc"
	"tieline/internal/testonly/toy"
)

// On one connection they would wait behind the orders, and so make the leader seem farther away than its followers.
func TestAGatewaysProbesDoNotShareAConnectionWithItsOrders(t *testing.T) {
	t.Parallel()
	c := &cluster{TB: t, authorities: identitytest.New(t, "north"), stop: map[[2]string]func(){}, addresses: map[string]string{}}
	coordinator := replicatest.Coordinator(t, c.authorities, 1)
	callers := map[string]chan string{api.BorderServiceLocateProcedure: make(chan string, 1), api.BorderServiceAttendProcedure: make(chan string, 1)}
	server := rpc.NewServer(identity.Identity{}, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case callers[r.URL.Path] <- r.RemoteAddr:
			<-r.Context().Done()
		default:
		}
	}), slog.New(slog.DiscardHandler))
	go server.Serve(coordinator[0].Credentials.Listener(must(net.Listen("tcp", coordinator[0].Listen.API))(t)))
	defer server.Close()

	c.serve(replicatest.Gateway(t, c.authorities, 1, "north", coordinator), toy.Method(1), func(replicatest.Member) {})
	if probing := <-callers[api.BorderServiceLocateProcedure]; probing == <-callers[api.BorderServiceAttendProcedure] {
		t.Errorf("both come from %s", probing)
	}
}
