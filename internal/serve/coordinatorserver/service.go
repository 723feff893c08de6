// Package coordinatorserver connects the coordinator to the network. It serves the APIs for clients and for
// gateways.
package coordinatorserver

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/audit"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/migration"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/shelf"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/serve/controlroom"
	"tieline/internal/serve/presence"
	"tieline/internal/serve/rpc"
)

const (
	maxRequestBytes = 16 << 20
	// maxInquiryBytes is far lower because an area may have many inquiries under way.
	maxInquiryBytes = 64 << 10
	runsListed      = 100
	maxRunsListed   = 1000

	submissionsPerSecond = 100
	submissionsWaiting   = 256
)

// Service is one replica of the coordinator. Its methods serve the clients' API, all from the
// store, so that it does not matter which replica leads.
type Service struct {
	node     *config.Node
	replica  *replica.Replica
	frontend frontend.Frontend
	clock    *clock.Watch
	border   *border
	room     *controlroom.Service
	gate     rpc.Gate
	// heard is a version that an area is known to have.
	heard atomic.Uint64
	// Submissions of each kind have their own lane, so that none waits for another kind.
	publishingLane, whatIfLane, operatorsLane *rpc.Lane
}

// Incomplete says why the replica's disk counts as bad although its store is sound, or returns nil.
func (s *Service) Incomplete() error { return s.border.keeper.Incomplete() }

// NewService returns a service that does nothing until its Handler is served and it is Run.
func NewService(node *config.Node, r *replica.Replica, method coordinator.Method, log *slog.Logger) *Service {
	startCounting()
	keeper := shelf.NewKeeper(r, node, log)
	ledger, limits := ledger.Ledger{Store: keeper.Behind(store.Reconciled(migration.Awaited(keeper.Behind(rpc.Witnessed(r))))), Decided: observe}, frontend.Limits(node.Limits)
	s := &Service{
		node: node, replica: r, clock: clock.NewWatch(r.Clocks(), log),
		frontend:       frontend.Frontend{Ledger: ledger, Limits: limits, Clock: r.Clocks().Now, Random: rand.Uint64, TrustedAreas: node.Credentials.Areas},
		publishingLane: newSubmissionLane(), whatIfLane: newSubmissionLane(), operatorsLane: newSubmissionLane(),
		border: &border{
			node: node, replica: r, ledger: ledger, method: method, limits: limits, log: log,
			peers: rpc.CoordinatorClients(node), keeper: keeper,
			began: make(chan struct{}), doubt: newDoubt(len(node.Group())),
		},
	}
	s.gate = rpc.Gate{Policy: Policy, Mismatches: &s.border.mismatches, Store: r, Revoked: node.Credentials.Revoked, Withhold: s.withhold, Redact: controlroom.Redact}
	r.RequireToLead(s.clock.Unconfirmed)
	s.room = &controlroom.Service{Ledger: ledger, Frontend: s.frontend}
	s.room.Group = controlroom.NewGroup(controlroom.Replica{
		Node: node, Store: ledger.Store, Ready: r.Ready, Hung: r.Hung, Clock: s.clock, Attendance: s.border.attendance,
		StoreHealth: func() *pb.StoreHealth { return presence.StoreHealth(r, s.border.keeper) },
	})
	s.border.news, s.border.room = share(s.frontend.News), s.room
	s.border.lookout = s.newLookout()
	s.room.Readiness = s.border.lookout.get
	return s
}

// newSubmissionLane serves one at a time, so that each sees the last when it looks for room.
func newSubmissionLane() *rpc.Lane { return rpc.NewLane(1, submissionsPerSecond, submissionsWaiting) }

// Handler serves the clients and the gateways, over gRPC and plain JSON.
func (s *Service) Handler() http.Handler {
	mux, options := http.NewServeMux(), s.gate.Options(maxRequestBytes)
	mux.Handle(api.NewCoordinatorServiceHandler(s, options))
	mux.Handle(api.NewFolderServiceHandler(s, options))
	mux.Handle(api.NewBorderServiceHandler(s.border, options, connect.WithCodec(rpc.BoundedCodec{}), rpc.CompressedOrders()))
	_, inquiries := api.NewBorderServiceHandler(s.border, s.gate.Options(maxInquiryBytes))
	mux.Handle(api.BorderServiceInquireProcedure, inquiries)
	mux.Handle(api.BorderServiceLocateProcedure, inquiries)
	mux.Handle(api.BorderServiceReviewProcedure, inquiries)
	mux.Handle(api.BorderServiceListReachedProcedure, inquiries)
	mux.Handle(controlroom.API(s.room, s.gate))
	return s.gate.Guard(mux)
}

// Gate is that of the replica, for the calls that others serve.
func (s *Service) Gate() rpc.Gate { return s.gate }

// Run leads whenever this replica is elected, until the context ends or its leader is stuck.
func (s *Service) Run(ctx context.Context) error {
	go s.clock.Run(ctx)
	go s.border.keeper.Watch(ctx)
	go s.border.watchConfirmation(ctx)
	go s.border.shareDoubt(ctx)
	return s.replica.Lead(ctx, s.border.lead)
}

func (s *Service) CheckInput(ctx context.Context, request *pb.CheckInputRequest) (*pb.CheckInputResponse, error) {
	return &pb.CheckInputResponse{}, s.frontend.CheckInput(ctx, request)
}

func (s *Service) SubmitRun(ctx context.Context, request *pb.SubmitRunRequest) (*pb.SubmitRunResponse, error) {
	lane, area := s.publishingLane, identity.FromContext(ctx).Area
	if area != "" {
		lane = s.operatorsLane
	} else if request.WhatIf {
		lane = s.whatIfLane
	}
	var run *pb.Run
	var err error
	busy := lane.Serve(ctx, func(func()) { run, err = s.frontend.For(area).Submit(ctx, request) })
	return &pb.SubmitRunResponse{Run: run}, cmp.Or(busy, err)
}

func (s *Service) GetRun(ctx context.Context, request *pb.GetRunRequest) (*pb.GetRunResponse, error) {
	waiting, cancel := context.WithTimeout(ctx, rpc.Wait(request))
	defer cancel()
	changed := s.replica.Watch(waiting, ledger.OpenKey(request.Run))
	if s.replica.Ready() == nil {
		select { // A watch signals as it begins, so a read before that would only be repeated.
		case <-changed:
		case <-waiting.Done():
		}
	}
	for {
		last := waiting.Err() != nil
		run, err := s.frontend.Ledger.Run(ctx, request.Run)
		if err != nil || last || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED {
			return &pb.GetRunResponse{Run: run}, cmp.Or(err, controlroom.KeepOwnFlows(ctx, s.frontend.Ledger, run))
		}
		select {
		case <-changed:
		case <-waiting.Done():
		}
	}
}

func (s *Service) GetTrace(ctx context.Context, request *pb.GetTraceRequest) (*pb.GetTraceResponse, error) {
	const linesPerRecord = 100
	trace, err := s.frontend.Ledger.Trace(ctx, request.Run)
	// These have been read already, so the caller must not escape the charge by hanging up.
	_ = rpc.Charge(context.WithoutCancel(ctx), len(trace.GetSamples())/linesPerRecord)
	return trace, err
}

func (s *Service) ListRuns(ctx context.Context, request *pb.ListRunsRequest) (*pb.ListRunsResponse, error) {
	limit := int(min(cmp.Or(request.Limit, runsListed), maxRunsListed))
	if err := rpc.Charge(ctx, limit); err != nil {
		return nil, err
	}
	runs, err := s.frontend.Ledger.Runs(ctx, request.Before, limit)
	return &pb.ListRunsResponse{Runs: runs}, err
}

func (s *Service) CancelRun(ctx context.Context, request *pb.CancelRunRequest) (*pb.CancelRunResponse, error) {
	run, err := s.frontend.For(identity.FromContext(ctx).Area).Cancel(ctx, request.Run)
	return &pb.CancelRunResponse{Run: run}, err
}

func (s *Service) GetSchedule(ctx context.Context, request *pb.GetScheduleRequest) (*pb.GetScheduleResponse, error) {
	return rpc.GetSchedule(ctx, s.frontend.Ledger, s.replica, request)
}

func (s *Service) ListQuotas(ctx context.Context, _ *pb.ListQuotasRequest) (*pb.ListQuotasResponse, error) {
	quotas, err := s.frontend.Quotas(ctx, identity.FromContext(ctx).Area)
	return &pb.ListQuotasResponse{Quotas: quotas}, err
}

func (s *Service) GetTimetable(ctx context.Context, request *pb.GetTimetableRequest) (*pb.GetTimetableResponse, error) {
	return s.frontend.Timetable(ctx, request)
}

func (s *Service) ListAudit(ctx context.Context, request *pb.ListAuditRequest) (*pb.ListAuditResponse, error) {
	if err := rpc.Charge(ctx, int(min(request.Limit, audit.MostListed))); err != nil {
		return nil, err
	}
	return audit.List(ctx, s.replica, request)
}

func (s *Service) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	if err := s.clock.Disputed(); err != nil {
		return nil, err
	}
	claim, names, err := presence.Status(ctx, s.replica, s.frontend.Ledger.Store)
	var unconfirmed bool
	if err == nil {
		unconfirmed, err = publish.FilesUnconfirmed(ctx, s.frontend.Ledger.Store)
	}
	if err == nil {
		s.border.askPeers(ctx, peerPatience)
	}
	var votes ledger.LatestVotes
	if err == nil {
		votes, err = s.frontend.LatestVotes(ctx)
	}
	return &pb.GetStatusResponse{
		StandingVotes: votes.Votes, AbsentAreas: votes.Absent, LatestVersion: votes.Version,
		Node: s.node.Name, Leader: claim.Leader, Epoch: claim.Epoch, AttendingAreas: names,
		Links: presence.Links(s.replica), FilesUnconfirmed: unconfirmed, Expiries: presence.Expiries(s.node.Credentials),
		Mismatches: s.border.gatewayMismatches(),
		Store:      presence.StoreHealth(s.replica, s.border.keeper),
	}, err
}
