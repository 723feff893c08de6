package rpc

import (
	"cmp"
	"fmt"
	"net/http"

	"tieline/internal/platform/config"
	"tieline/internal/platform/release"
)

// CoordinatorURL and GroupURL are what the clients of CoordinatorClients and GroupClients are to call.
const (
	CoordinatorURL = "https://coordinator"
	GroupURL       = "https://group"
)

// WhatIfsHeader marks an Attend stream that is only for the what-ifs' orders and answers.
const WhatIfsHeader = "Tieline-What-Ifs"

// CoordinatorClients returns a client for each replica of the coordinator, which follows it if it moves.
func CoordinatorClients(node *config.Node) []*http.Client {
	return clientsOf(node, "", node.CoordinatorAPIs)
}

// GroupClients does the same for the node's own group.
func GroupClients(node *config.Node) []*http.Client {
	if node.Area == "" {
		return CoordinatorClients(node)
	}
	return clientsOf(node, node.Area, func() (addresses []string) {
		for _, member := range node.Group() {
			addresses = append(addresses, member.API)
		}
		return addresses
	})
}

func clientsOf(node *config.Node, area string, addresses func() []string) (clients []*http.Client) {
	transport := node.Credentials.HTTPClient(area).Transport
	for i := range cmp.Or(len(addresses()), config.MostMembers) { // It has none until it is admitted again.
		clients = append(clients, &http.Client{Transport: toReplica{addresses, i, transport}})
	}
	return clients
}

type toReplica struct {
	addresses func() []string
	replica   int
	transport http.RoundTripper
}

func (t toReplica) RoundTrip(request *http.Request) (*http.Response, error) {
	addresses := t.addresses()
	if t.replica >= len(addresses) {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, fmt.Errorf("the group no longer has a replica %d", t.replica)
	}
	return t.transport.RoundTrip(release.Stamped(request, addresses[t.replica]))
}
