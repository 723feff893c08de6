// Package controlroom lets people watch the coordinator: a read API, and a page that shows it.
//
// Certificates call the API on the coordinator's own port. Browsers call the same handlers on the
// page's port, with a login that a certificate has asked for and that stands in for it.
package controlroom

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/clock"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish"
	"tieline/internal/serve/rpc"
)

const (
	maxRequestBytes   = 1 << 10
	versionsListed    = 20
	maxVersionsListed = 100
)

// Frontend is the part of coordinator.Frontend that only reads.
type Frontend interface {
	Grid(context.Context) (*pb.Grid, error)
	Timetable(context.Context, *pb.GetTimetableRequest) (*pb.GetTimetableResponse, error)
}

// Replica is what the control room needs of the replica that serves it.
type Replica struct {
	Node     *config.Node
	Ledger   publish.Ledger
	Frontend Frontend
	// Ready returns nil once the replica has caught up with its group.
	Ready       func() error
	Clock       *clock.Watch
	StoreHealth func() *pb.StoreHealth
	// Attendance returns the replica's epoch if it leads, and what it can see of each area.
	Attendance func() (epoch uint64, areas []*pb.GetHealthResponse_Area)
}

// Service implements ControlRoomService.
type Service struct {
	Replica
	logins *logins
	// peers has a client for each of the other replicas, by name.
	peers map[string]api.ControlRoomServiceClient
}

// NewService returns a service that does nothing until it is called.
func NewService(replica Replica) *Service {
	node := replica.Node
	s := &Service{
		Replica: replica, peers: map[string]api.ControlRoomServiceClient{},
		logins: newLogins(replica.Ledger.Store, node.Credentials.Verify, replica.Clock.BestGuess),
	}
	s.logins.freshNow = replica.Clock.FreshGuess
	clients := rpc.CoordinatorClients(node)
	for i, member := range node.Group() {
		if member.Name != node.Name {
			s.peers[member.Name] = api.NewControlRoomServiceClient(clients[i], rpc.CoordinatorURL)
		}
	}
	return s
}

// API returns the path of the service, and a handler for callers whose certificate has been admitted.
func (s *Service) API() (string, http.Handler) {
	return api.NewControlRoomServiceHandler(s, rpc.Options(maxRequestBytes), Redacted())
}

func (s *Service) GetOverview(ctx context.Context, _ *pb.GetOverviewRequest) (*pb.GetOverviewResponse, error) {
	overview, err := s.Ledger.Overview(ctx)
	if err != nil {
		return nil, err
	}
	timetable, err := s.Frontend.Timetable(ctx, &pb.GetTimetableRequest{})
	if err != nil {
		return nil, err
	}
	overview.NextSlot = timetable.Next
	overview.MissedSlots = slices.DeleteFunc(timetable.Slots, func(slot *pb.Slot) bool { return slot.State != pb.Slot_STATE_MISSED })
	overview.Now = timestamppb.New(s.Clock.BestGuess())
	return overview, nil
}

func (s *Service) ListVersions(ctx context.Context, request *pb.ListVersionsRequest) (*pb.ListVersionsResponse, error) {
	limit := int(min(cmp.Or(request.Limit, versionsListed), maxVersionsListed))
	if err := rpc.Charge(ctx, limit); err != nil {
		return nil, err
	}
	runs, err := s.Ledger.Committed(ctx, request.Before, limit)
	return &pb.ListVersionsResponse{Runs: runs}, err
}

func (s *Service) GetDetail(ctx context.Context, request *pb.GetDetailRequest) (detail *pb.GetDetailResponse, err error) {
	if id := request.GetRun(); id != "" {
		return s.Ledger.RunDetail(ctx, id)
	}
	number := request.GetVersion()
	if number == 0 {
		if number, err = s.Ledger.Latest(ctx); err != nil {
			return nil, err
		}
	}
	if number == 0 {
		grid, err := s.Frontend.Grid(ctx)
		return &pb.GetDetailResponse{Grid: grid}, err
	}
	return s.Ledger.VersionDetail(ctx, number)
}
