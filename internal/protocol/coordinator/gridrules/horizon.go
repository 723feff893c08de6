package gridrules

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

func Continued(backTo, latest publish.Base) publish.Base {
	if backTo.Version != nil {
		return backTo
	}
	return latest
}

var ErrHorizonMoved = errors.New("the horizon has moved on")

// checkStart checks a time at which a grid's periods are to begin. Any two that pass are a whole
// number of periods apart, and near enough for a time.Duration.
func checkStart(grid *pb.Grid, start *timestamppb.Timestamp) error {
	h := publish.HorizonOf(grid, start)
	switch {
	case start == nil:
	case !start.IsValid() || h.Start.Year() < 2000 || h.Start.Year() >= 2200:
		return errors.New("start: must be in the years 2000 to 2199")
	case h.Period <= 0 || grid.PeriodMinutes > 24*60:
		return errors.New("start: needs periods of a millisecond to a day")
	case h.Start.UnixNano()%int64(h.Period) != 0:
		return fmt.Errorf("start: must be a multiple of %v after midnight UTC, not %s", h.Period, h.Start.Format(time.RFC3339Nano))
	}
	return nil
}

// Place returns a grid as it stands over a run's horizon. That begins when the request says, or else
// when the latest version's does, or else when the grid's own series do.
//
// Whether the grid's series cover the run is for CheckCovered to say, once it is known which periods the run keeps.
func Place(grid *pb.Grid, request *pb.SubmitRunRequest, latest publish.Base) (*pb.Grid, error) {
	start := cmp.Or(request.Start, publish.StartOf(latest.Version.Key), grid.Start)
	if err := checkStart(grid, start); err != nil {
		return nil, err
	}
	placed := gridOver(grid, start)
	dropStaleFlows(placed, grid, latest)
	if start != nil && !request.WhatIf {
		placed.Rolled = rolledGrid(grid, placed)
	}
	return placed, nil
}

func gridOver(grid *pb.Grid, start *timestamppb.Timestamp) *pb.Grid {
	placed := proto.CloneOf(grid)
	if placed.Start, placed.ListedSeries, placed.Rolled, placed.ImportStamp = start, nil, nil, 0; start == nil {
		return placed
	}
	for k, tie := range grid.Ties {
		placed.Ties[k] = tieOver(grid, tie, start.AsTime(), int(grid.Periods))
	}
	for _, limit := range placed.Limits {
		for _, s := range SeriesOfLimit(limit) {
			if len(*s.Mw) > 1 {
				s.place(grid, start.AsTime(), int(grid.Periods), nil)
			}
		}
	}
	placed.TiesBefore = tiesBefore(grid, placed)
	return placed
}

// checkHorizon checks that a run over a horizon can follow a version, and keep its periods before `from`.
func checkHorizon(h publish.Horizon, from int, base publish.Base) error {
	shift, leadsIn := base.Shift(h)
	switch {
	case shift < 0 || !h.Timed() && !leadsIn:
		return fmt.Errorf("start: %w: version %d begins at %s", ErrHorizonMoved,
			base.Version.Number, publish.StartOf(base.Version.Key).AsTime().Format(time.RFC3339))
	case from > 0 && !leadsIn && shift == 0: // That version has no times.
		return errLacksPeriods(base, from)
	}
	return nil
}

// withStartingFlows has the ties' ramps start from the flows that were committed before a horizon, if any were.
func withStartingFlows(grid *pb.Grid, base publish.Base) *pb.Grid {
	grid = proto.CloneOf(grid)
	for k, flow := range base.StartingFlows(grid.Ties, publish.HorizonOf(grid, grid.Start), 0) {
		grid.Ties[k].FlowT0Mw = proto.Float64(flow.Mw[0])
	}
	return grid
}

// A version's tail has flows for the periods that the next roll adds. They count only on the ties of an area that is frozen
// across that roll. The coordinator chooses them, so that two such neighbours have confirmed the same.

// rolledGrid returns a grid over the horizon that begins at the midnight after a placed one's start, or at its end if that
// is sooner. It is nil if the grid has no data for the new periods, or a version has no room for their flows.
func rolledGrid(grid, placed *pb.Grid) *pb.Grid {
	h, day := publish.HorizonOf(placed, placed.Start), DayOf(grid)
	shift := min(h.PeriodAt(h.Start.Add(day-time.Duration(h.Start.UnixNano())%day)), h.Periods)
	start := timestamppb.New(h.Start.Add(time.Duration(shift) * h.Period))
	if CheckCovered(grid, start, &pb.SubmitRunRequest{FromPeriod: uint32(h.Periods - shift)}) != nil ||
		versionBytes(placed)+max(tailBytes(placed), limitBytes(placed)) > store.MaxChangeBytes {
		return nil
	}
	return gridOver(grid, start)
}

const TheTimetable = "the timetable"
