package frontend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

// ChangeTieOutages removes some outages and adds others, as one revision of the grid. It also forgets
// the oldest of the past ones.
func (d Frontend) ChangeTieOutages(ctx context.Context, request *pb.ChangeTieOutagesRequest) error {
	latest, err := d.Ledger.LatestBase(ctx)
	if err != nil {
		return err
	}
	if max(len(request.Add), len(request.Remove), len(request.Marked)) > gridrules.MaxTieOutages {
		return machine.InputErrorf("outages: at most %d can be changed at once", gridrules.MaxTieOutages)
	}
	now, err := d.Clock(ctx)
	if err != nil {
		return err
	}
	start := publish.StartOf(latest.Version.Key)
	return d.reviseGrid(ctx, outagesNote, request.GridRevision, func(grid *pb.Grid) (*pb.Grid, error) {
		if grid == nil {
			return nil, machine.InputErrorf("grid.json: has not been loaded")
		}
		grid.Outages = slices.DeleteFunc(grid.Outages, func(o *pb.TieOutage) bool { return gridrules.HasOutage(request.Remove, o) })
		for _, outage := range request.Add {
			if err := checkOutage(outage, grid, cmp.Or(start, grid.Start) != nil); err != nil {
				return nil, machine.InputErrorf("the outage of tie %.200q: %w", outage.Tie, err)
			}
			if !gridrules.HasOutage(grid.Outages, outage) {
				grid.Outages = append(grid.Outages, withMark(outage, request.Marked))
			}
		}
		gridrules.ForgetOldest(grid, func(o *pb.TieOutage) bool {
			return o.Until != nil && start != nil && o.Until.AsTime().Before(start.AsTime()) && o.Until.AsTime().Before(now.Earliest)
		})
		if len(grid.Outages) > gridrules.MaxTieOutages {
			return nil, machine.InputErrorf("outages: the ties can have at most %d", gridrules.MaxTieOutages)
		}
		return grid, nil
	})
}

// dateOutages comes before a publishing run that may give the study its first start.
func (d Frontend) dateOutages(ctx context.Context, request *pb.SubmitRunRequest) error {
	var grid *pb.Grid
	if request.Start == nil || request.WhatIf {
		return nil
	}
	if err := store.Read(ctx, d.Ledger.Store, store.One(GridKey, &grid)); err != nil || !gridrules.HasUndatedOutage(grid) {
		return err
	}
	return d.reviseGrid(ctx, outagesNote, nil, func(grid *pb.Grid) (*pb.Grid, error) {
		gridrules.DateOutages(grid, request.Start.AsTime())
		return grid, nil
	})
}

// outagesNote describes what has changed. A request may ask for more, and so could put any words in the log.
func outagesNote(before, after *pb.Grid) audit.Note {
	var changes []string
	for _, outage := range before.Outages {
		if !gridrules.HasOutage(after.Outages, outage) {
			changes = append(changes, "removed "+describeOutage(outage))
		}
	}
	for _, outage := range after.Outages {
		if !gridrules.HasOutage(before.Outages, outage) {
			changes = append(changes, "added "+describeOutage(outage))
		}
	}
	return audit.Note{Subject: pb.AuditEntry_SUBJECT_OUTAGES, Text: cmp.Or(strings.Join(changes, "; "), "reordered the outages")}
}

func describeOutage(o *pb.TieOutage) string {
	from, until := fmt.Sprint("period ", o.FromPeriod), "further notice"
	if o.From != nil {
		from = o.From.AsTime().Format(time.RFC3339)
	}
	if o.Until != nil {
		until = o.Until.AsTime().Format(time.RFC3339)
	} else if o.UntilPeriod != 0 {
		until = fmt.Sprint("period ", o.UntilPeriod)
	}
	return fmt.Sprintf("the outage of %s from %s until %s", o.Tie, from, until)
}

// TieOutages lists the outages, with what a client needs in order to state another.
func (d Frontend) TieOutages(ctx context.Context) (*pb.ListTieOutagesResponse, error) {
	var grid *pb.Grid
	var revision uint64
	if err := store.Read(ctx, d.Ledger.Store, store.One(GridKey, &grid), store.Count(gridRevisionKey, &revision)); err != nil {
		return nil, err
	}
	latest, err := d.Ledger.Schedule(ctx, 0)
	response := &pb.ListTieOutagesResponse{
		Outages: grid.GetOutages(), Start: cmp.Or(latest.GetStart(), grid.GetStart()), PeriodMinutes: grid.GetPeriodMinutes(),
		GridRevision: revision, Periods: grid.GetPeriods(),
	}
	for _, tie := range grid.GetTies() {
		response.Ties = append(response.Ties, tie.Name)
	}
	return response, err
}

// withMark returns an outage's copy among those that a request marks apart, or else the outage itself.
func withMark(outage *pb.TieOutage, marked []*pb.TieOutage) *pb.TieOutage {
	if i := slices.IndexFunc(marked, func(other *pb.TieOutage) bool { return gridrules.HasOutage([]*pb.TieOutage{other}, outage) }); i >= 0 {
		return marked[i]
	}
	return outage
}

func checkOutage(o *pb.TieOutage, grid *pb.Grid, timed bool) error {
	usable := func(t *timestamppb.Timestamp) bool {
		return t == nil || t.IsValid() && t.AsTime().Year() >= 2000 && t.AsTime().Year() < 2200
	}
	switch {
	case !slices.ContainsFunc(grid.Ties, func(tie *pb.Tie) bool { return tie.Name == o.Tie }):
		return errors.New("tie: is not one of the grid's")
	case timed && (o.From == nil || o.FromPeriod != 0 || o.UntilPeriod != 0):
		return errors.New("from, until: must be times, because the periods are renumbered when the horizon moves")
	case !timed && (o.From != nil || o.Until != nil):
		return errors.New("from, until: must be periods, because the study has no start time")
	case !usable(o.From) || !usable(o.Until):
		return errors.New("from, until: must be in the years 2000 to 2199")
	case o.Until != nil && !o.Until.AsTime().After(o.From.AsTime()), o.UntilPeriod != 0 && o.UntilPeriod <= o.FromPeriod:
		return errors.New("until: must be after from")
	}
	return nil
}
