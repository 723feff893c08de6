package frontend

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/gridpatch"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// AddOutlook says, in a list of outages that has its next grid, what that run would meet, and how far the public files reach in time.
func (d Frontend) AddOutlook(ctx context.Context, listed *pb.ListTieOutagesResponse) error {
	var names []string
	grid, err := d.gridToPlace(ctx, store.Names(scenarioPrefix, &names))
	if err != nil || grid == nil {
		return err
	}
	listed.SeriesEnds = seriesEnds(grid, "")
	if _, listed.UnfitVotes, err = d.tryNextRun(ctx, listed.NextGrid); errors.As(err, &machine.InputError{}) {
		listed.Uncovered = err.Error()
	} else if err != nil && !errors.Is(err, errEnded) {
		return err
	}
	return d.addScenarios(ctx, listed, grid, names)
}

// errEnded says that the next run must roll the horizon, and nobody has said how far.
var errEnded = errors.New("every period of the latest version has begun: start a run with `--start`, or set a timetable")

// tryNextRun fails as a run without options would before its first round, or with errEnded. It returns that run,
// unless a version has overtaken it, and why each standing vote that does not cover it does not.
func (d Frontend) tryNextRun(ctx context.Context, next *pb.Grid) (_ *pb.Run, unfitVotes map[string]string, _ error) {
	latest, err := d.Ledger.LatestBase(ctx)
	if err != nil {
		return nil, nil, err
	}
	now, err := d.Clock(ctx)
	if err != nil {
		return nil, nil, err
	}
	if next != nil && gridrules.ClosedAt(publish.HorizonOf(next, next.Start), latest, now.Earliest) == int(next.Periods) {
		return nil, nil, errEnded
	}
	work, err := d.pretending().draft(ctx, &pb.SubmitRunRequest{}, now.Earliest)
	if err != nil || work.GridReadAfter != latest.Version.Number {
		return nil, nil, err
	}
	from := int(work.Run.Request.FromPeriod)
	grid, err := gridOfDraft(work, latest)
	if err != nil {
		return nil, nil, machine.InputErrorf("%w", err)
	}
	votes, err := d.Ledger.StandingVotes(ctx, latest)
	if err != nil || len(votes) == 0 {
		return work.Run, nil, err
	}
	h := publish.HorizonOf(grid, grid.Start)
	run := frozen.Run{Horizon: &pb.PlanKey{StartUnixMs: h.StartUnixMS(), PeriodMs: h.Period.Milliseconds()}, FromPeriod: from, Absent: true}
	unfitVotes = map[string]string{}
	for _, vote := range slices.DeleteFunc(votes, (*pb.StandingVote).GetRevoked) {
		run.Ties = publish.TiesOf(vote.Area, grid)
		if gap := frozen.Covers(latest.ConfirmedBy(vote.Area), run); gap != nil && slices.Contains(grid.Areas, vote.Area) {
			unfitVotes[vote.Area] = gap.Reason
		}
	}
	return work.Run, unfitVotes, nil
}

// gridOfDraft fails as the leader would before the run's first round.
func gridOfDraft(work *ledger.Work, latest publish.Base) (*pb.Grid, error) {
	grid, err := gridrules.GridAfter(work.Grid, int(work.Run.Request.FromPeriod), latest)
	if err == nil {
		err = gridrules.JudgeRamps(work.Run, grid, work.Grid, latest)
	}
	return grid, err
}

func (d Frontend) addScenarios(ctx context.Context, listed *pb.ListTieOutagesResponse, grid *pb.Grid, names []string) error {
	scenarios := make([]scenario, len(names))
	var queries []store.Query
	for i, name := range names {
		scenarios[i].name = name
		queries = append(queries, scenarios[i].queries()...)
	}
	if err := store.Read(ctx, d.Ledger.Store, queries...); err != nil {
		return err
	}
	for _, s := range scenarios {
		if len(s.patch.GetTies())+len(s.patch.GetLimits()) == 0 {
			continue
		}
		patched, err := s.applyTo(grid)
		if err != nil {
			listed.UnfitScenarios = append(listed.UnfitScenarios, err.Error())
			continue
		}
		for _, end := range seriesEnds(patched, s.name) {
			if gridpatch.Sets(s.patch, end.Series) {
				listed.SeriesEnds = append(listed.SeriesEnds, end)
			}
		}
	}
	return nil
}

// hasLists reports whether a patch says different things of different hours.
func hasLists(patch *pb.GridPatch) bool {
	return len(patch.GetListedSeries()) > 0 || slices.ContainsFunc(patch.GetTies(), func(change *pb.TiePatch) bool {
		return change.Tie != nil && slices.ContainsFunc(gridrules.SeriesOf(change.Tie), gridrules.Series.Varies)
	}) || slices.ContainsFunc(patch.GetLimits(), func(change *pb.LimitPatch) bool {
		return change.Limit != nil && slices.ContainsFunc(gridrules.SeriesOfLimit(change.Limit), func(s gridrules.Series) bool { return len(*s.Mw) > 1 })
	})
}

// seriesEnds says when each of a grid's lists runs out. Without a start none does, since they begin again.
func seriesEnds(grid *pb.Grid, scenario string) (ends []*pb.SeriesEnd) {
	h := publish.HorizonOf(grid, grid.Start)
	if !h.Timed() {
		return nil
	}
	for _, s := range gridrules.ListsOf(grid) {
		end := timestamppb.New(h.Start.Add(time.Duration(len(*s.Mw)) * h.Period))
		ends = append(ends, &pb.SeriesEnd{Scenario: scenario, Series: s.Name, End: end})
	}
	return ends
}
