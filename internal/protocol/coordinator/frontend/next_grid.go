package frontend

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

// NextGrid returns the areas and limits that a run without options would have now, so that a gateway can be
// asked whether it would decline that run. It is nil if there is no grid on which a run could start.
func (d Frontend) NextGrid(ctx context.Context) (*pb.Grid, error) {
	grid, err := d.gridToPlace(ctx)
	if err != nil || grid == nil {
		return nil, err
	}
	latest, err := d.Ledger.LatestBase(ctx)
	if err != nil {
		return nil, err
	}
	now, err := d.Clock(ctx)
	if err != nil {
		return nil, err
	}
	return nextGrid(grid, latest, now.Earliest), nil
}

func nextGrid(grid *pb.Grid, latest publish.Base, now time.Time) *pb.Grid {
	grid, err := gridrules.Place(grid, &pb.SubmitRunRequest{}, latest)
	if err != nil {
		return nil
	}
	h := publish.HorizonOf(grid, grid.Start)
	// Once every period has begun, the next run must roll the horizon. The last limits then hold, and it need keep no past.
	kept := gridrules.ClosedAt(h, latest, now)
	from := min(kept, h.Periods-1)
	grid = proto.CloneOf(gridrules.AreasAfter(grid, kept%h.Periods, latest)) // So a new area joins that run.
	grid.TiesBefore, grid.Rolled = nil, nil
	for _, tie := range grid.Ties {
		tie.RampMw, tie.FlowT0Mw = nil, nil
		clear(tie.LimitMw[:from])
		clear(tie.ReverseLimitMw[:from])
	}
	if grid = gridrules.WithOutages(grid, from, latest); kept > 0 && kept < h.Periods {
		grid.KeptVersion = latest.Version.GetNumber()
		for _, tie := range grid.Ties {
			if onlyKept(tie, latest) {
				grid.KeptTies = append(grid.KeptTies, tie.Name)
			}
		}
	}
	return grid
}

// QuestionOn returns an area's part of the next grid.
func QuestionOn(grid *pb.Grid, area string) *pb.GridQuestion {
	question := &pb.GridQuestion{Periods: grid.Periods, PeriodMinutes: grid.PeriodMinutes, Ties: publish.TiesOf(area, grid), KeptVersion: grid.KeptVersion}
	question.DayMs = cmp.Or(grid.Day.AsDuration(), 24*time.Hour).Milliseconds()
	for i, tie := range question.Ties {
		if slices.Contains(grid.KeptTies, tie.Name) {
			question.KeptTies = append(question.KeptTies, uint32(i))
		}
	}
	return question
}

// onlyKept reports whether a tie is closed, and is one of a version. A run that keeps that version's past may list
// such a tie although an area no longer accepts it.
func onlyKept(tie *pb.Tie, version publish.Base) bool {
	isOpen := slices.ContainsFunc(slices.Concat(tie.LimitMw, tie.ReverseLimitMw), func(mw float64) bool { return mw != 0 })
	return !isOpen && slices.ContainsFunc(version.Basis.GetGrid().GetTies(), func(old *pb.Tie) bool { return old.Name == tie.Name })
}
