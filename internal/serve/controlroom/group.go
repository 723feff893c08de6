package controlroom

import (
	"context"
	"net/http"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/serve/rpc"
)

const maxRequestBytes = 1 << 10

// Replica is what a page needs of the replica that serves it.
type Replica struct {
	Node  *config.Node
	Store store.Store
	// Ready returns nil once the replica has caught up with its group.
	Ready func() error
	// Hung returns an error while the replica's disk hangs.
	Hung        func() error
	Clock       *clock.Watch
	StoreHealth func() *pb.StoreHealth
	// Changes answers GetChanges at a gateway.
	Changes func(context.Context) (*pb.GetChangesResponse, error)
	// Attendance returns the replica's epoch if it leads and, at the coordinator, what it can see of each area.
	Attendance func() (epoch uint64, areas []*pb.GetHealthResponse_Area)
}

// Group is the part of ControlRoomService that a gateway has too: logins, changes, and the health of its replicas.
type Group struct {
	api.UnimplementedControlRoomServiceHandler
	Replica
	logins *logins
	// peers has a client for each of the other replicas, by name.
	peers map[string]api.ControlRoomServiceClient
}

// NewGroup returns a service that does nothing until it is called.
func NewGroup(replica Replica) *Group {
	node := replica.Node
	g := &Group{
		Replica: replica, peers: map[string]api.ControlRoomServiceClient{},
		logins: newLogins(replica.Store, node.Credentials.Verify, replica.Clock.BestGuess),
	}
	g.logins.freshNow = replica.Clock.FreshGuess
	clients := rpc.GroupClients(node)
	for i, member := range node.Group() {
		if member.Name != node.Name {
			g.peers[member.Name] = api.NewControlRoomServiceClient(clients[i], rpc.GroupURL)
		}
	}
	return g
}

func (g *Group) GetChanges(ctx context.Context, _ *pb.GetChangesRequest) (*pb.GetChangesResponse, error) {
	return g.Changes(ctx)
}

// API returns the path of a service, and a handler for callers whose certificate has been admitted.
func API(service api.ControlRoomServiceHandler, gate rpc.Gate) (string, http.Handler) {
	return api.NewControlRoomServiceHandler(service, gate.Options(maxRequestBytes))
}
