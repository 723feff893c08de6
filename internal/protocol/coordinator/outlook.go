package coordinator

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gridpatch"
	"tieline/internal/protocol/publish"
)

// AddOutlook says, in a list of outages that has its next grid, how far the public files reach in time.
func (d Frontend) AddOutlook(ctx context.Context, listed *pb.ListTieOutagesResponse) error {
	var names []string
	grid, err := d.gridToPlace(ctx, store.Names(scenarioPrefix, &names))
	if err != nil || grid == nil {
		return err
	}
	listed.SeriesEnds = seriesEnds(grid, "")
	if start := listed.NextGrid.GetStart(); start != nil {
		latest, err := d.Ledger.LatestBase(ctx)
		if err != nil {
			return err
		}
		now, err := d.Clock(ctx)
		if err != nil {
			return err
		}
		from := begun(publish.HorizonOf(grid, start), latest, now.Earliest)
		if err := checkCovered(grid, start, &pb.SubmitRunRequest{FromPeriod: uint32(from)}); err != nil {
			listed.Uncovered = err.Error()
		}
	}
	return d.addScenarios(ctx, listed, grid, names)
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
