package gatewayserver

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica"
	"tieline/internal/protocol/placement"
	"tieline/internal/serve/rpc"
)

// probe measures the routes to the coordinator's leader until the context ends. A follower does so
// too, or nobody would know whether it is better placed than its leader.
//
// Probes have their own connections. Behind the orders and answers, which only a leader has, they would make
// whoever leads seem the worst placed.
func (g *coordinatorGroup) probe(ctx context.Context, own *replica.Replica) {
	var probing sync.WaitGroup
	for i, client := range g.probeClients {
		probing.Go(func() { g.followCard(ctx, own, g.clients[i], strconv.Itoa(i)) })
		probing.Go(func() {
			stream := locator{replica: newBorderClient(client, rpc.CoordinatorURL), life: ctx}
			g.links.Keep(ctx, strconv.Itoa(i), func(ctx context.Context) (*pb.LeaderDistance, error) {
				if err := own.Ready(); err != nil {
					return nil, err // The coordinator must not take it for a working replica.
				}
				expiring := slices.ContainsFunc(g.credentials.Expiries(), identity.Expiry.IsNear)
				usage := own.Usage()
				distance, err := stream.locate(ctx, &pb.LocateRequest{
					CertificateExpiring: expiring, StoreFilling: usage.Filling(), StoreFull: usage.Full(),
					Replicas: uint32(1 + len(own.Others())),
				})
				g.noteMismatch(i, err)
				g.reception.note(err)
				return distance, err
			})
		})
	}
	probing.Wait()
}

// majorityWantedFor is long enough for the leadership to pass through every replica of a gateway.
const majorityWantedFor = time.Minute

// noteUnconfirmed is publish.Area's Unconfirmed.
func (g *coordinatorGroup) noteUnconfirmed() { g.unconfirmedAt.Store(new(time.Now())) }

// distance is this replica's from the coordinator, by some routes. One is enough to take part in runs, but not to catch
// up with versions for which the area has not voted. A leader that is stuck so must give way to a better placed replica.
func (g *coordinatorGroup) distance(routes []placement.Route) placement.Distance {
	open := slices.DeleteFunc(slices.Clone(routes), func(route placement.Route) bool { return route.Distance.IsCut() })
	if at := g.unconfirmedAt.Load(); at != nil && time.Since(*at) < majorityWantedFor && len(open) < g.majority() {
		return placement.Cut
	}
	return placement.ToCoordinator(routes)
}

// awaitsConfirmation reports whether a replica of the coordinator says that its files are unconfirmed.
func (g *coordinatorGroup) awaitsConfirmation() bool {
	for i := range g.replicas {
		if link := g.links.Result(strconv.Itoa(i)); !link.Distance.IsCut() && link.Answer.GetFilesUnconfirmed() {
			return true
		}
	}
	return false
}

// routes has one for each replica of the coordinator, in their order.
func (g *coordinatorGroup) routes() []placement.Route {
	routes := make([]placement.Route, len(g.replicas))
	for i := range routes {
		link := g.links.Result(strconv.Itoa(i))
		onward := placement.Distance{
			Usual: time.Duration(link.Answer.GetUsualMs()) * time.Millisecond,
			Worst: time.Duration(link.Answer.GetWorstMs()) * time.Millisecond,
		}
		routes[i] = placement.Route{Direct: link.Answer.GetLeads(), Distance: link.Distance.Plus(onward)}
	}
	return routes
}
