// Package gatewayserver connects a gateway to the network. It serves its APIs, and keeps its link to the
// coordinator.
package gatewayserver

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/migration"
	"tieline/internal/platform/probe"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/shelf"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/gateway"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/placement"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
	"tieline/internal/serve/controlroom"
	"tieline/internal/serve/presence"
	"tieline/internal/serve/rpc"
)

const maxRequestBytes = 64 << 20

// Service is one replica of an area's gateway. Its methods serve the operator's API, all from the
// store, so that it does not matter which replica leads.
type Service struct {
	node       *config.Node
	replica    *replica.Replica
	area       participant.Area
	leadership *leadership
	room       room
	gate       rpc.Gate
	// inForce spares the store a read of the plan whenever metrics are collected.
	inForce atomic.Pointer[versionShortages]
}

// Incomplete says why the replica's disk counts as bad although its store is sound, or returns nil.
func (s *Service) Incomplete() error { return s.leadership.keeper.Incomplete() }

// NewService returns a service that does nothing until its Handler is served and it is Run.
func NewService(node *config.Node, r *replica.Replica, log *slog.Logger) *Service {
	coordinator := dialCoordinator(node, r.Standing(func(p placement.Position) placement.Distance { return p.Coordinator }), log)
	toWorkers := r.Standing(func(p placement.Position) placement.Distance { return p.Workers })
	workerLinks := probe.NewLinks[bool](func(worker string) placement.Standing {
		s := toWorkers(worker)
		s.Spare = !s.Leads // A probe costs a worker several times what it costs a replica.
		return s
	})
	keeper := shelf.NewKeeper(r, node, log)
	s := &Service{
		node: node, replica: r,
		area:       participant.Area{Name: node.Area, Store: keeper.Behind(store.Reconciled(migration.Awaited(keeper.Behind(rpc.Witnessed(r))))), Inquire: coordinator.inquire, Poll: coordinator.poll},
		leadership: &leadership{node: node, coordinator: coordinator, workerLinks: workerLinks, keeper: keeper, log: log},
	}
	s.area.MayBeExpelled = coordinator.reception.mayBeExpelled(s.area)
	if len(node.Group()) == 1 {
		s.area.Doubt = &participant.Doubt{}
		s.leadership.doubt = s.area.Doubt
	}
	s.gate = rpc.Gate{Policy: Policy, Area: node.Area, Mismatches: &s.leadership.mismatches, Store: r, Revoked: node.Credentials.Revoked}
	s.leadership.clock, s.leadership.hung = clock.NewKeeper(r.Clocks()), r.Hung
	s.room, s.leadership.questions.Versions = room{s.newRoom(log), s.area}, s
	s.leadership.questions.Area = node.Area
	r.LocateBy(func(own *placement.Position) {
		own.Coordinator = coordinator.distance(coordinator.routes())
		own.Workers = placement.ToWorkers(workerLinks.Distances())
	})
	return s
}

// Handler serves the area's operator and workers, over gRPC and plain JSON.
func (s *Service) Handler() http.Handler {
	mux, options := http.NewServeMux(), s.gate.Options(maxRequestBytes)
	mux.Handle(api.NewGatewayServiceHandler(s, options))
	mux.Handle(api.NewFolderServiceHandler(s, options))
	mux.Handle(api.NewWorkerServiceHandler(s.leadership, options))
	mux.Handle(api.NewExplanationServiceHandler(&s.leadership.questions, options))
	mux.Handle(controlroom.API(s.room, s.gate))
	return s.gate.Guard(mux)
}

// Gate is that of the replica, for the calls that others serve.
func (s *Service) Gate() rpc.Gate { return s.gate }

// Run leads whenever this replica is elected, until the context ends or its leader is stuck.
func (s *Service) Run(ctx context.Context) error {
	var probing sync.WaitGroup
	defer probing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probing.Go(func() { s.leadership.coordinator.probe(ctx, s.replica) })
	go s.leadership.coordinator.reception.confirm(ctx, s.area)
	go s.leadership.keeper.Watch(ctx)
	go s.followRevisions(ctx)
	go s.leadership.clock.Run(ctx)
	return s.replica.Lead(ctx, s.leadership.lead)
}

func (s *Service) GetSchedule(ctx context.Context, request *pb.GetScheduleRequest) (*pb.GetScheduleResponse, error) {
	if request.InForce && request.Version == 0 && request.After == nil {
		schedule, _, err := absence.InForce(ctx, s.area)
		return &pb.GetScheduleResponse{Schedule: schedule}, err
	}
	return rpc.GetSchedule(ctx, s.area, s.replica, request)
}

func (s *Service) GetPlan(ctx context.Context, request *pb.GetPlanRequest) (*pb.GetPlanResponse, error) {
	return gateway.ReadPlan(ctx, s.area, s.node.Area, request)
}

// UseFilesInForce is questions.Versions'.
func (s *Service) UseFilesInForce(ctx context.Context, inputs *pb.GetInputsResponse, name string) error {
	return gateway.UseFilesInForce(ctx, s.area.Store, inputs, name)
}

func (s *Service) GetFailure(ctx context.Context, request *pb.GetFailureRequest) (*pb.GetFailureResponse, error) {
	text, err := gateway.ReadFailure(ctx, s.area.Store, request.Run)
	return &pb.GetFailureResponse{Text: text}, err
}

func (s *Service) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	if err := s.leadership.current.Load().do((*gateway.Leader).Ahead); errors.Is(err, publish.ErrAhead) {
		return nil, err
	}
	claim, names, err := presence.Status(ctx, s.replica, s.area.Store)
	var unconfirmed bool
	if err == nil {
		unconfirmed, err = publish.FilesUnconfirmed(ctx, s.area.Store)
	}
	var noFile, noTies bool
	if err == nil {
		noFile, noTies, err = areafiles.Lacks(ctx, s.area.Store)
	}
	var votes []*pb.StandingVote
	if err == nil {
		votes, err = gateway.StandingVotes(ctx, s.area)
	}
	return &pb.GetStatusResponse{
		StandingVotes: votes,
		NoFile:        noFile, NoAcceptedTies: noTies,
		Node: s.node.Name, Leader: claim.Leader, Epoch: claim.Epoch, Workers: names,
		Links: presence.Links(s.replica), FilesUnconfirmed: unconfirmed, Expiries: presence.Expiries(s.node.Credentials),
		Mismatches: s.leadership.mismatchTexts(),
		Store:      presence.StoreHealth(s.replica, s.leadership.keeper),
	}, err
}
