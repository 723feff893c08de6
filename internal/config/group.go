package config

import (
	"fmt"
	"net/http"
	"slices"

	"tieline/internal/release"
)

// Group returns the group's members, at the addresses that they have now.
func (n *Node) Group() []Member {
	if n.Members != nil {
		return n.Members
	}
	return n.Credentials.Trust().Own.Replicas
}

// Self returns this replica's entry among the members.
func (n *Node) Self() Member {
	group := n.Group()
	if i := slices.IndexFunc(group, func(m Member) bool { return m.Name == n.Name }); i >= 0 {
		return group[i]
	}
	return Member{Name: n.Name}
}

// CoordinatorURL is what the clients of CoordinatorClients are to call.
const CoordinatorURL = "https://coordinator"

// CoordinatorClients returns a client for each replica of the coordinator, which follows it if it moves.
func (n *Node) CoordinatorClients() (clients []*http.Client) {
	transport := n.Credentials.HTTPClient("").Transport
	for i := range n.coordinatorAPIs() {
		clients = append(clients, &http.Client{Transport: toCoordinator{n, i, transport}})
	}
	return clients
}

func (n *Node) coordinatorAPIs() (addresses []string) {
	if n.Coordinator != nil {
		return n.Coordinator
	}
	var replicas []Member
	if n.Area == "" {
		replicas = n.Group()
	} else if card := n.Credentials.Trust().Card(""); card != nil {
		replicas = card.Replicas
	}
	for _, replica := range replicas {
		addresses = append(addresses, replica.API)
	}
	return addresses
}

type toCoordinator struct {
	node      *Node
	replica   int
	transport http.RoundTripper
}

func (t toCoordinator) RoundTrip(request *http.Request) (*http.Response, error) {
	addresses := t.node.coordinatorAPIs()
	if t.replica >= len(addresses) {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, fmt.Errorf("the coordinator no longer has a replica %d", t.replica)
	}
	return t.transport.RoundTrip(Readdress(request, addresses[t.replica]))
}

// Readdress returns a call to another replica as it is to be sent.
func Readdress(request *http.Request, address string) *http.Request {
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = address, address
	release.Stamp(request)
	return request
}
