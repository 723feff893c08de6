// Package controlroom serves the coordinator's page and each area's own, and the API that they read.
//
// Certificates call the API on a replica's own port. Browsers call the same handlers on the
// page's port, with a login that a certificate has asked for and that stands in for it.
//
// A login never outlasts its certificate. It also ends when its organisation has made 100 newer ones, or the
// group is restored. So that no other site can act in a user's name, it is not a cookie, the page cannot be
// framed, and a replica rejects an action from another origin or for another domain name than its url's. An
// IP address or localhost is accepted, for the sake of SSH tunnels.
//
// All pages that are open at a replica share at most 20 reads of the store a second, so that they hardly
// affect runs.
//
// The page is plain JavaScript modules in page/, with no build step, and loads nothing from other servers.
// Start at main.js, or at area.js for an area's own. page/lib has unmodified copies of lit-html, uPlot and
// d3-force, which `make page-libraries` fetches again. tests/page drives Chromium against a real cluster.
package controlroom

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/identity"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/serve/rpc"
)

const (
	versionsListed    = 20
	maxVersionsListed = 100
)

// Frontend is the part of coordinator.Frontend that only reads.
type Frontend interface {
	Grid(context.Context) (*pb.Grid, error)
	Changes(context.Context) (*pb.GetChangesResponse, error)
	Timetable(context.Context, *pb.GetTimetableRequest) (*pb.GetTimetableResponse, error)
}

// Service implements the whole of ControlRoomService, for the coordinator.
type Service struct {
	*Group
	Ledger   ledger.Ledger
	Frontend Frontend
	// Readiness returns the leader's answer, which callers must not change.
	Readiness func(ctx context.Context, fresh bool) (*pb.GetReadinessResponse, error)
}

func (s *Service) GetReadiness(ctx context.Context, request *pb.GetReadinessRequest) (*pb.GetReadinessResponse, error) {
	readiness, err := s.Readiness(ctx, request.Fresh)
	return proto.CloneOf(readiness), err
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

func (s *Service) GetChanges(ctx context.Context, _ *pb.GetChangesRequest) (*pb.GetChangesResponse, error) {
	return s.Frontend.Changes(ctx)
}

// VersionsWanted is how many a request is given.
func VersionsWanted(request *pb.ListVersionsRequest) int {
	return int(min(cmp.Or(request.Limit, versionsListed), maxVersionsListed))
}

func (s *Service) ListVersions(ctx context.Context, request *pb.ListVersionsRequest) (*pb.ListVersionsResponse, error) {
	limit := VersionsWanted(request)
	if err := rpc.Charge(ctx, limit); err != nil {
		return nil, err
	}
	runs, err := s.Ledger.Committed(ctx, request.Before, limit)
	if err != nil {
		return nil, err
	}
	abandoned, err := s.Ledger.AbandonedHorizons(ctx)
	return &pb.ListVersionsResponse{Runs: runs, Abandoned: abandoned}, err
}

func (s *Service) GetDetail(ctx context.Context, request *pb.GetDetailRequest) (*pb.GetDetailResponse, error) {
	detail, err := s.readDetail(ctx, request)
	if err == nil && request.ReachedBy != "" {
		if area := identity.FromContext(ctx).Area; area != "" {
			Redact(area, detail) // first, since a limit that is reached betrays the flows on which it weighs
		}
		detail.ReachedLimits = publish.ReachedLimits(request.ReachedBy, detail)
	}
	return detail, err
}

func (s *Service) readDetail(ctx context.Context, request *pb.GetDetailRequest) (detail *pb.GetDetailResponse, err error) {
	if id := request.GetRun(); id != "" {
		return s.Ledger.RunDetail(ctx, id)
	}
	number := request.GetVersion()
	if number == 0 {
		if number, err = s.Ledger.LatestPublished(ctx); err != nil {
			return nil, err
		}
	}
	if number == 0 {
		grid, err := s.Frontend.Grid(ctx)
		return &pb.GetDetailResponse{Grid: grid}, err
	}
	return s.Ledger.VersionDetail(ctx, number)
}
