package coordinatorserver

import (
	"cmp"
	"context"
	"fmt"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/serve/rpc"
)

// longestWithholding outlasts a failover, and leaves time to say that the replica is unavailable.
const longestWithholding = 2500 * time.Millisecond

// longestStatusWait outlasts the usual round trip to an area.
const longestStatusWait = 500 * time.Millisecond

// withhold holds back any response that shows a version which no area has yet: see publish.UnheardKey. So it does
// with one that an older copy of the disk would make false: see doubt.
func (s *Service) withhold(ctx context.Context, names rpc.Versions, request, response any, err error) error {
	if names == rpc.AreasVersions {
		return err
	}
	if err = s.withholdTexts(ctx, response, err); names == rpc.NoVersion {
		return err
	}
	doubt, newest := s.border.doubt, newestVersionIn(response)
	if names == rpc.LatestIfSure {
		if doubt.stands() || s.awaitHeard(ctx, newest, longestStatusWait) != nil {
			leaveOutVersion(response, newest)
		}
		return err
	}
	if doubt.needsLatestDisk(names, request, err) {
		err = cmp.Or(doubt.await(ctx), err)
	}
	if err != nil {
		return err
	}
	doubt.qualify(ctx, response)
	return s.awaitHeard(ctx, newest, longestWithholding)
}

func leaveOutVersion(response any, version uint64) {
	switch r := response.(type) {
	case *pb.GetStatusResponse:
		r.LatestVersion, r.StandingVotes, r.AbsentAreas = 0, nil, nil
		r.LatestVersionUnconfirmed = true
	case *pb.GetHealthResponse:
		for _, area := range r.Areas {
			if area.StandingVote.GetVersion() == version {
				area.StandingVote = nil
			}
		}
	case *pb.GetReadinessResponse:
		if r.KeptVersion != 0 {
			r.KeptVersion, r.UnfitVotes = 0, nil
		}
	case *pb.ListTieOutagesResponse:
		if r.NextGrid.GetKeptVersion() != 0 {
			r.NextGrid.KeptVersion, r.UnfitVotes = 0, nil
		}
	}
}

// newestVersionIn overlooks the version that a refused run has kept, so that a refusal can always be read.
func newestVersionIn(response any) (newest uint64) {
	switch r := response.(type) {
	case interface{ GetRun() *pb.Run }:
		return r.GetRun().GetVersion()
	case interface{ GetRuns() []*pb.Run }:
		for _, run := range r.GetRuns() {
			newest = max(newest, run.Version)
		}
	case *pb.GetScheduleResponse:
		return r.Schedule.GetVersion()
	case interface{ GetLatestVersion() uint64 }:
		return r.GetLatestVersion()
	case interface{ GetVersion() uint64 }:
		return r.GetVersion()
	case *pb.GetHealthResponse:
		for _, area := range r.Areas {
			newest = max(newest, area.StandingVote.GetVersion())
		}
	case *pb.GetGridResponse:
		return r.Grid.GetKeptVersion()
	case *pb.ListTieOutagesResponse:
		return r.NextGrid.GetKeptVersion()
	case *pb.GetReadinessResponse:
		return r.KeptVersion
	case *pb.GetTimetableResponse:
		for _, slot := range r.Slots {
			if slot.State == pb.Slot_STATE_COMMITTED {
				newest = max(newest, slot.Version)
			}
		}
	}
	return newest
}

func (s *Service) awaitHeard(ctx context.Context, version uint64, patience time.Duration) error {
	if version <= s.heard.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for changed := s.replica.Watch(ctx, ledger.UnheardKey); ; {
		select { // A watch signals as it begins.
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: a version has been decided, and no area has confirmed yet that it knows", store.ErrUnavailable)
		}
		unheard, err := s.frontend.Ledger.Unheard(ctx)
		if err != nil {
			return err
		}
		if unheard != version {
			s.heard.Store(version)
			return nil
		}
	}
}
