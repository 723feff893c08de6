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
	// warned has the time at which each warning was last given.
	warned sync.Map
}

type warning struct{ area, about string }

// members lists the replicas on an area's card. Only these are remembered, which bounds the memory.
func (g *gatewayReplicas) members(area string) []identity.Member {
	if card := g.credentials.Trust().Card(area); card != nil {
		return card.Replicas
	}
	return nil
}

func (g *gatewayReplicas) hear(caller identity.Identity, probe *pb.LocateRequest) {
	for about, given := range map[string]bool{"expiry": probe.CertificateExpiring, "filling": probe.StoreFilling, "full": probe.StoreFull} {
		if given {
			g.warned.Store(warning{caller.Area, about}, time.Now())
		}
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

// addWarnings sets those that any of the area's replicas has given lately.
func (g *gatewayReplicas) addWarnings(area *pb.GetHealthResponse_Area) *pb.GetHealthResponse_Area {
	lately := func(about string) bool {
		at, warned := g.warned.Load(warning{area.Name, about})
		return warned && time.Since(at.(time.Time)) < longestProbeSilence
	}
	area.CertificateExpiring, area.StoreFilling, area.StoreFull = lately("expiry"), lately("filling"), lately("full")
	return area
}
