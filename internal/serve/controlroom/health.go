package controlroom

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/serve/presence"
)

// peerPatience is how long another replica may take before it counts as unreachable.
const peerPatience = time.Second

// GetHealth asks every replica for its own view, and takes the areas from the leader's. It reads
// nothing from the store, so it still answers when the group has lost its majority.
func (g *Group) GetHealth(ctx context.Context, _ *pb.GetHealthRequest) (*pb.GetHealthResponse, error) {
	own := g.ownView()
	if identity.FromContext(ctx).IsNode() {
		return own, nil
	}
	health := &pb.GetHealthResponse{Node: g.Node.Name, Areas: own.Areas}
	members := g.Node.Group()
	views := g.views(ctx, members, own)
	for _, view := range views {
		if view.GetEpoch() > health.Epoch {
			health.Epoch, health.Areas = view.Epoch, view.Areas
		}
	}
	asker := identity.FromContext(ctx).Area
	for _, area := range health.Areas {
		gatherWarnings(area, views)
		if area.Name == asker {
			hearGateways(area, views)
		} else {
			area.Gateways, area.Replica = nil, ""
		}
	}
	for i, member := range members {
		replica := &pb.GetHealthResponse_Replica{Name: member.Name, State: pb.GetHealthResponse_Replica_STATE_UNREACHABLE}
		if view := views[i]; len(view.GetReplicas()) == 1 {
			replica = view.Replicas[0]
			if 0 < view.Epoch && view.Epoch < health.Epoch { // It has been replaced, and does not know it yet.
				replica.State = pb.GetHealthResponse_Replica_STATE_FOLLOWING
			}
		}
		health.Replicas = append(health.Replicas, replica)
	}
	health.Now = timestamppb.New(g.Clock.BestGuess())
	return health, nil
}

// hearGateways lists the replicas of an area that any replica of the coordinator knows of. One counts
// as heard if any hears it.
func hearGateways(area *pb.GetHealthResponse_Area, views []*pb.GetHealthResponse) {
	heard, size := map[string]bool{}, 0
	for _, view := range views {
		for _, seen := range view.GetAreas() {
			if seen.Name != area.Name {
				continue
			}
			size = max(size, len(seen.Gateways))
			for _, gateway := range seen.Gateways {
				heard[gateway.Name] = heard[gateway.Name] || gateway.Heard
			}
		}
	}
	delete(heard, "")
	area.Gateways = nil
	for _, name := range append(slices.Sorted(maps.Keys(heard)), make([]string, max(0, size-len(heard)))...) {
		area.Gateways = append(area.Gateways, &pb.GetHealthResponse_Area_Gateway{Name: name, Heard: heard[name]})
	}
}

// gatherWarnings sets those that the area has given to any replica of the coordinator.
func gatherWarnings(area *pb.GetHealthResponse_Area, views []*pb.GetHealthResponse) {
	for _, view := range views {
		for _, seen := range view.GetAreas() {
			if seen.Name == area.Name {
				area.CertificateExpiring = area.CertificateExpiring || seen.CertificateExpiring
				area.StoreFilling, area.StoreFull = area.StoreFilling || seen.StoreFilling, area.StoreFull || seen.StoreFull
			}
		}
	}
}

// pages lists where the replicas that answer serve the page, this one first.
func (g *Group) pages(ctx context.Context) (urls []string) {
	own := g.ownView()
	for _, view := range append([]*pb.GetHealthResponse{own}, g.views(ctx, g.Node.Group(), own)...) {
		for _, replica := range view.GetReplicas() {
			if replica.PageUrl != "" && !slices.Contains(urls, replica.PageUrl) {
				urls = append(urls, replica.PageUrl)
			}
		}
	}
	return urls
}

// views has each member's view of itself, or nil if it gives none in time.
func (g *Group) views(ctx context.Context, members []identity.Member, own *pb.GetHealthResponse) []*pb.GetHealthResponse {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	views := make([]*pb.GetHealthResponse, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		if peer := g.peers[member.Name]; peer != nil {
			asking.Go(func() { views[i], _ = peer.GetHealth(ctx, &pb.GetHealthRequest{}) })
		} else {
			views[i] = own
		}
	}
	asking.Wait()
	return views
}

func (g *Group) ownView() *pb.GetHealthResponse {
	epoch, areas := g.Attendance()
	self := &pb.GetHealthResponse_Replica{Name: g.Node.Name, State: pb.GetHealthResponse_Replica_STATE_FOLLOWING}
	self.Expiry, self.Store = presence.Expiries(g.Node.Credentials)[0], g.StoreHealth()
	if g.Node.Page != nil {
		self.PageUrl = g.Node.Page.URL
	}
	if epoch > 0 {
		self.State = pb.GetHealthResponse_Replica_STATE_LEADING
	} else if g.Ready() != nil {
		self.State = pb.GetHealthResponse_Replica_STATE_JOINING
	}
	if err := g.Hung(); err != nil {
		self.Trouble = err.Error()
	}
	if err := g.Clock.Disputed(); err != nil {
		self.State, self.Trouble = pb.GetHealthResponse_Replica_STATE_CLOCK_DISPUTED, err.Error()
	}
	return &pb.GetHealthResponse{Node: g.Node.Name, Epoch: epoch, Replicas: []*pb.GetHealthResponse_Replica{self}, Areas: areas}
}
