package coordinatorserver

import (
	"slices"
	"sync"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
)

const (
	// longestProbeSilence is several missed probes.
	longestProbeSilence = 3 * time.Second
	// mostReplicas bounds what an area can make the coordinator remember.
	mostReplicas = 9
)

// gatewayReplicas remembers when each replica of each area last probed this one.
type gatewayReplicas struct {
	mu sync.Mutex
	// heard has an entry for each replica of an area, the latest first. It is zero for one that has
	// never called: an area's card does not list its replicas.
	heard map[string][]lastProbe
	// warned has the time at which each warning was last given.
	warned sync.Map
}

type lastProbe struct {
	replica string
	at      time.Time
}

type warning struct{ area, about string }

func (g *gatewayReplicas) hear(caller identity.Identity, probe *pb.LocateRequest) {
	for about, given := range map[string]bool{"expiry": probe.CertificateExpiring, "filling": probe.StoreFilling, "full": probe.StoreFull} {
		if given {
			g.warned.Store(warning{caller.Area, about}, time.Now())
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.heard == nil {
		g.heard = map[string][]lastProbe{}
	}
	others := slices.DeleteFunc(g.heard[caller.Area], func(p lastProbe) bool { return p.replica == caller.Name })
	probes := slices.Concat([]lastProbe{{caller.Name, time.Now()}}, others, make([]lastProbe, mostReplicas))
	g.heard[caller.Area] = probes[:min(max(probe.Replicas, 1), mostReplicas)]
}

func (g *gatewayReplicas) describe(area string) (replicas []*pb.GetHealthResponse_Area_Gateway) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.heard[area] {
		replicas = append(replicas, &pb.GetHealthResponse_Area_Gateway{Name: p.replica, Heard: time.Since(p.at) < longestProbeSilence})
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
