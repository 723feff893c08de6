package participant

import (
	"context"
	"errors"
	"fmt"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// These are an area's forms of the ledger's reads in past_runs.go. They let it account for its versions without the coordinator.

const onlyAtCoordinator = "only the coordinator has it"

// VersionDetail reads what the area has of a version, or for 0 of the latest: no shared limits, and only its own ties.
func (a Area) VersionDetail(ctx context.Context, asked uint64) (*pb.GetDetailResponse, error) {
	number, err := a.resolve(ctx, asked)
	if err != nil || number == 0 {
		return &pb.GetDetailResponse{}, err
	}
	version, err := a.Version(ctx, number)
	if err != nil {
		return nil, err
	}
	schedule, err := publish.ScheduleOf(asked, number, version)
	if err != nil || schedule.Version == 0 {
		return &pb.GetDetailResponse{}, err
	} else if schedule.Absent {
		return nil, fmt.Errorf("the area's part in version %d: %w", number, publish.ErrNotFound)
	}
	grid := &pb.Grid{
		Periods: version.Certificate.GetPeriods(), PeriodMinutes: schedule.PeriodMinutes, Start: schedule.Start,
		Areas: []string{a.Name}, Ties: version.Ties,
	}
	for _, flow := range schedule.Flows {
		grid.Periods = uint32(len(flow.Mw))
	}
	if len(grid.Ties) < len(schedule.Flows) { // An early format kept them with the plan.
		var plan *records.Prepared
		err = store.Read(ctx, a.Store, store.One(publish.StoredPlanKey(number), &plan))
		if grid.Ties = plan.GetHolding().GetTies(); err == nil && len(grid.Ties) < len(schedule.Flows) {
			err = fmt.Errorf("the ties of version %d: %w", number, publish.ErrNotFound)
		}
	}
	return &pb.GetDetailResponse{Run: ownRun(version), Grid: grid, Flows: schedule.Flows, Prices: publish.PricesOf(schedule.Flows, nil)}, err
}

// Committed reads what the last versions below a number say of their runs, newest first. 0 is above all.
func (a Area) Committed(ctx context.Context, before uint64, limit int) (runs []*pb.Run, err error) {
	if before == 1 {
		return nil, nil
	}
	newest, err := a.resolve(ctx, max(before, 1)-1)
	installed, unread := a.Installed(ctx)
	if err = errors.Join(err, unread); err != nil {
		return nil, err
	}
	for number := min(newest, installed); number > 0 && len(runs) < limit; number-- {
		version, err := a.Version(ctx, number)
		if errors.Is(err, archive.ErrGivenUp) && len(runs) > 0 { // As in Ledger.listable.
			break
		} else if err != nil {
			return nil, err
		}
		if version.GetKey() != nil && !version.Void {
			runs = append(runs, ownRun(version))
		} else {
			number -= archive.VoidsFrom(ctx, a.Store, number-1, archive.Downwards, archive.StopAtLost)
		}
	}
	return runs, nil
}

func ownRun(version *pb.Version) *pb.Run {
	run := publish.RunOfVersion(version)
	run.NoGapBound, run.Start, run.PeriodMinutes = onlyAtCoordinator, publish.StartOf(version.Key), publish.PeriodMinutes(version.Key)
	if publish.ByVote(version) {
		run.Id, run.Outcome = version.Key.GetRun(), pb.Run_OUTCOME_COMMITTED
	}
	return run
}
