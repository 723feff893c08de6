package rpc

import (
	"fmt"
	"net/http"

	"tieline/internal/platform/config"
	"tieline/internal/platform/release"
)

// CoordinatorURL is what the clients of CoordinatorClients are to call.
const CoordinatorURL = "https://coordinator"

// CoordinatorClients returns a client for each replica of the coordinator, which follows it if it moves.
func CoordinatorClients(node *config.Node) (clients []*http.Client) {
	transport := node.Credentials.HTTPClient("").Transport
	for i := range node.CoordinatorAPIs() {
		clients = append(clients, &http.Client{Transport: toCoordinator{node, i, transport}})
	}
	return clients
}

type toCoordinator struct {
	node      *config.Node
	replica   int
	transport http.RoundTripper
}

func (t toCoordinator) RoundTrip(request *http.Request) (*http.Response, error) {
	addresses := t.node.CoordinatorAPIs()
	if t.replica >= len(addresses) {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, fmt.Errorf("the coordinator no longer has a replica %d", t.replica)
	}
	return t.transport.RoundTrip(release.Stamped(request, addresses[t.replica]))
}
