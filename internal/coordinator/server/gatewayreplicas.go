package server

import (
	"slices"
	"sync"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/identity"
)

// longestProbeSilence is six missed probes.
const longestProbeSilence = 3 * time.Second

// gatewayReplicas remembers when each replica of each area last probed this one.
type gatewayReplicas struct {
	credentials *identity.Credentials
	heard       sync.Map // from identity.Identity to time.Time
	// warned has the time at which each area last said that a certificate is about to expire.
	warned sync.Map
}

// members lists the replicas on an area's card. Only these are remembered, which bounds the memory.
func (g *gatewayReplicas) members(area string) []identity.Member {
	if card := g.credentials.Trust().Card(area); card != nil {
		return card.Replicas
	}
	return nil
}

func (g *gatewayReplicas) hear(caller identity.Identity, probe *pb.LocateRequest) {
	if probe.CertificateExpiring {
		g.warned.Store(caller.Area, time.Now())
	}
	if slices.ContainsFunc(g.members(caller.Area), func(m identity.Member) bool { return m.Name == caller.Name }) {
		g.heard.Store(caller, time.Now())
	}
}

func (g *gatewayReplicas) describe(area string) (replicas []*pb.GetHealthResponse_Area_Gateway) {
	for _, member := range g.members(area) {
		at, heard := g.heard.Load(identity.Identity{Area: area, Role: identity.Gateway, Name: member.Name})
		heard = heard && time.Since(at.(time.Time)) < longestProbeSilence
		replicas = append(replicas, &pb.GetHealthResponse_Area_Gateway{Name: member.Name, Heard: heard})
	}
	return replicas
}

func (g *gatewayReplicas) warnOfExpiry(area string) bool {
	at, warned := g.warned.Load(area)
	return warned && time.Since(at.(time.Time)) < longestProbeSilence
}
