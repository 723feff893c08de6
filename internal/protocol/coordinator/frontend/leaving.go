package frontend

import (
	"context"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/recovery"
)

// An area answers reads alone because no version can commit without it. So it leaves in two steps. First
// its gateway gives up answering alone, and says so in its inquiries. Only then may a grid be loaded that
// lacks it. An area that has been expelled cannot say anything. It stops answering alone as soon as it is turned away, but
// one that is cut off never learns of that. So a dispatcher must also vouch that it is fenced.

// Inquire answers an area's inquiry, once it has stored the news that the area is leaving.
func (d Frontend) Inquire(ctx context.Context, area string, inquiry *pb.Inquiry) (*pb.Decisions, error) {
	if inquiry.Leaving {
		if err := d.noteConsent(ctx, area, inquiry.InstalledVersion); err != nil {
			return nil, err
		}
	}
	leaving, err := d.mustNotAnswerAlone(ctx, area, inquiry)
	if err != nil {
		return nil, err
	}
	decisions, err := d.Ledger.Decisions(ctx, area, inquiry)
	if err == nil {
		decisions.Leaving = leaving
	}
	return decisions, err
}

// noteConsent heeds only an area that has the latest version. A later one may have used its consent up.
func (d Frontend) noteConsent(ctx context.Context, area string, installed uint64) error {
	return d.reviseGrid(ctx, filesNote(area+" is ready to leave"), nil, func(grid *pb.Grid) (*pb.Grid, error) {
		if grid == nil || slices.Contains(grid.LeavingAreas, area) || slices.Contains(grid.FormerAreas, area) {
			return grid, nil
		}
		var latest uint64
		err := store.Read(ctx, d.Ledger.Store, store.Count(store.LatestKey, &latest))
		if latest == installed {
			grid.LeavingAreas = append(grid.LeavingAreas, area)
		}
		return grid, err
	}, store.CounterAt(store.LatestKey, installed))
}

// mustNotAnswerAlone tells a forgetful area whether a version could commit without it. The new store of an area that has
// gone becomes a member only by a vote. Unless a run from before is still open, that takes a grid which withdraws the consent.
func (d Frontend) mustNotAnswerAlone(ctx context.Context, area string, inquiry *pb.Inquiry) (bool, error) {
	if !inquiry.Forgetful {
		return false, nil
	}
	var grid *pb.Grid
	var open []*pb.Grid
	if err := store.Read(ctx, d.Ledger.Store, store.One(GridKey, &grid), store.All(store.Under(ledger.OpenPrefix), &open)); err != nil {
		return false, err
	}
	hasGone := func(grid *pb.Grid) bool { return slices.Contains(grid.GetFormerAreas(), area) }
	if hasGone(grid) {
		return !inquiry.Newcomer || slices.ContainsFunc(open, func(run *pb.Grid) bool { return slices.Contains(run.Areas, area) }), nil
	}
	return slices.Contains(grid.GetLeavingAreas(), area) || slices.ContainsFunc(open, hasGone), nil
}

// letLeave completes a new grid with the areas that have left, or says which of `members` it must keep. It returns those
// that go only because they are fenced.
func (d Frontend) letLeave(grid, current *pb.Grid, members, fenced []string) (forced []string, _ error) {
	leaving, former := current.GetLeavingAreas(), current.GetFormerAreas()
	gone := gridrules.Without(gridrules.Union(members, leaving), gridrules.Union(grid.Areas, former))
	forced = gridrules.Without(gone, leaving)
	unready := slices.DeleteFunc(slices.Clone(forced), func(area string) bool {
		return slices.Contains(fenced, area) && d.TrustedAreas != nil && !slices.Contains(d.TrustedAreas(), area)
	})
	if len(unready) > 0 {
		return nil, machine.InputErrorf("grid.json: areas: %q must stay until the area's operator has run `tieline leave`. To remove an area "+
			"without its consent, run `tieline party expel`, make sure that its gateway is stopped or gone, and load with `--fenced %s`: "+
			"one that is merely cut off would go on giving an old version as the latest", unready, unready[0])
	}
	grid.LeavingAreas, grid.FormerAreas = gridrules.Without(leaving, gone), gridrules.Without(gridrules.Union(former, gone), grid.Areas)
	return forced, nil
}

// TakeBack corrects a restored grid that has an area as leaving or gone, although it has since returned with
// a new store, and so answers reads alone again.
func TakeBack(ctx context.Context, ledger ledger.Ledger, areas recovery.Recollections) error {
	latest, err := ledger.LatestBase(ctx)
	if err != nil {
		return err
	}
	staying := slices.DeleteFunc(slices.Clone(latest.Areas()), func(area string) bool { return areas[area] == nil || areas[area].Leaving })
	note := filesNote("an area that had left has returned since the backup")
	return Frontend{Ledger: ledger}.reviseGrid(ctx, note, nil, func(grid *pb.Grid) (*pb.Grid, error) {
		if grid != nil {
			grid.LeavingAreas, grid.FormerAreas = gridrules.Without(grid.LeavingAreas, staying), gridrules.Without(grid.FormerAreas, staying)
		}
		return grid, nil
	})
}
