package frontend

import (
	"context"
	"math"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// News is what has happened since the latest version, for all the areas at once.
type News struct {
	latest   publish.Base
	changes  *pb.GetChangesResponse
	overview *pb.GetOverviewResponse
	next     *pb.Grid
}

// News reads that, by the same means as the control room and `status`.
func (d Frontend) News(ctx context.Context) (news News, err error) {
	if news.latest, err = d.Ledger.LatestBase(ctx); err != nil {
		return news, err
	}
	if news.changes, err = d.Changes(ctx); err != nil {
		return news, err
	}
	if news.next, err = d.NextGrid(ctx); err != nil {
		return news, err
	}
	news.overview, err = d.Ledger.Overview(ctx) // last, so that it shows a version that has come meanwhile
	return news, err
}

// Bulletin returns the part that concerns an area which has a version.
func (n News) Bulletin(area string, version uint64) *pb.Bulletin {
	if n.latest.Version.GetNumber() != version || n.overview.LatestVersion != version {
		return &pb.Bulletin{Superseded: true}
	}
	bulletin := &pb.Bulletin{Incomparable: n.changes.Incomparable != ""}
	if slices.Contains(n.next.GetAreas(), area) {
		bulletin.NextGrid = QuestionOn(n.next, area)
	}
	own := &pb.Grid{Ties: slices.Concat(publish.TiesOf(area, n.latest.Basis.GetGrid()), bulletin.NextGrid.GetTies())}
	for _, tie := range n.changes.Ties {
		if gridrules.TieNamed(own, tie.Name) != nil {
			bulletin.ChangedTies = append(bulletin.ChangedTies, tie)
			if slices.Contains(n.changes.TiesChangedOtherwise, tie.Name) {
				bulletin.TiesChangedOtherwise = append(bulletin.TiesChangedOtherwise, tie.Name)
			}
		}
	}
	bulletin.ChangedLimits = n.limitsOn(area)
	for _, run := range n.overview.Refusals {
		waited := run.Refusal == pb.Run_REFUSAL_DEADLINE && slices.Contains(run.Progress.GetWaitingFor(), area)
		if run.LatestVersion == version {
			bulletin.RefusedRuns = append(bulletin.RefusedRuns, &pb.Bulletin_RefusedRun{
				Run: run.Id, SubmittedUnixMs: run.Submitted.AsTime().UnixMilli(),
				Refusal: uint32(ledger.RefusalFor(area, run).Kind), OwnCause: waited || slices.Contains(run.AreasAtFault, area),
			})
		}
	}
	return bulletin
}

// limitsOn returns the changed limits that weigh on an area's ties, or did so in the version.
func (n News) limitsOn(area string) (changed []*pb.Bulletin_ChangedLimit) {
	grid := n.latest.Basis.GetGrid()
	planned, flows := gridrules.LimitsByName(grid), publish.FlowsOn(publish.TiesOf(area, grid), n.latest.Version.GetFlows())
	for _, limit := range n.changes.Limits {
		sumsMW, own := publish.LimitedSums(limit, grid, flows, area)
		if was := planned[limit.Name]; was != nil && !slices.Contains(own, true) {
			_, own = publish.LimitedSums(was, grid, flows, area)
		}
		news := &pb.Bulletin_ChangedLimit{Limit: limit.Name}
		if len(limit.LimitMw) > 0 && !slices.ContainsFunc(sumsMW, math.IsNaN) {
			news.Mw, news.LimitMw = sumsMW, limit.LimitMw
		}
		if slices.Contains(own, true) {
			changed = append(changed, news)
		}
	}
	return changed
}
