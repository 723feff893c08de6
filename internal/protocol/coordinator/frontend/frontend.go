// Package frontend takes the coordinator's requests: grids, scenarios, outages, timetables, quotas and runs.
package frontend

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

const (
	// GridKey has grid.json.
	GridKey = "grid/"
	// gridRevisionKey counts the changes to the grid and to its outages.
	gridRevisionKey = "grid-revision"
	// ShapeKey has the periods and the areas of the first run that was accepted. The periods can never
	// change, but areas may join and leave: see AreasAfter and letLeave.
	ShapeKey = "shape"

	MaxDeadline = 7 * 24 * time.Hour
	// longestSubmission is more than a replica spends on a call. A later deadline is not worth asking the clocks again.
	longestSubmission = 5 * time.Second
)

// Frontend takes grids, runs and cancellations at any replica. It needs no leader: each is one
// conditional write, which the leader finds in the ledger.
type Frontend struct {
	Ledger ledger.Ledger
	Clock  clock.Source
	Limits Limits
	// Random returns 64 random bits.
	Random func() uint64
	// TrustedAreas returns those that have been admitted. If it is nil, all have.
	TrustedAreas func() []string
	// operator is the area whose operator is calling, if one is. See For.
	operator string
}

// LoadGrid stores grid.json. The caller vouches that the fenced areas' gateways serve no reads.
func (d Frontend) LoadGrid(ctx context.Context, grid *pb.Grid, fenced ...string) error {
	gridrules.SortTies(grid)
	if err := gridrules.CheckGrid(grid); err != nil {
		return machine.InputErrorf("grid.json: %w", err)
	}
	var forced []string
	describe := func(_, _ *pb.Grid) audit.Note {
		if len(forced) > 0 {
			return audit.Files("loaded grid.json, and vouched that it removes only fenced areas without their consent: %s", strings.Join(forced, ", "))
		}
		return audit.Files("loaded grid.json")
	}
	return d.reviseGrid(ctx, describe, nil, func(current *pb.Grid) (*pb.Grid, error) {
		var shape *pb.Grid
		if err := store.Read(ctx, d.Ledger.Store, store.One(ShapeKey, &shape)); err != nil {
			return nil, err
		}
		latest, err := d.Ledger.LatestBase(ctx)
		if err == nil {
			err = checkShape(grid, shape, latest)
		}
		if err != nil {
			return nil, err
		}
		grid.Outages = current.GetOutages() // A new file must not put a broken tie back in service.
		grid.ForgottenOutages, grid.MarkedOutages = current.GetForgottenOutages(), nil
		if grid.Start != nil && gridrules.HasUndatedOutage(grid) {
			gridrules.DateOutages(grid, grid.Start.AsTime())
		}
		forced, err = d.letLeave(grid, current, gridrules.Union(shape.GetAreas(), latest.Areas()), fenced)
		return grid, err
	})
}

// reviseGrid replaces the grid in force, which may be nil, by what a function makes of a copy of it.
// Unless `expected` is nil, only that revision is replaced.
func (d Frontend) reviseGrid(
	ctx context.Context, describe func(before, after *pb.Grid) audit.Note, expected *uint64, revise func(*pb.Grid) (*pb.Grid, error),
	conditions ...store.Condition,
) error {
	for {
		var current *pb.Grid
		var revision uint64
		var shaped bool
		err := store.Read(ctx, d.Ledger.Store, store.One(GridKey, &current), store.Count(gridRevisionKey, &revision), store.Has(ShapeKey, &shaped))
		if err != nil {
			return err
		}
		next, err := revise(proto.CloneOf(current))
		if err != nil || proto.Equal(next, current) {
			return err
		}
		if expected != nil && *expected != revision {
			return machine.InputErrorf("grid_revision: the grid or its outages have changed since you read them")
		}
		var marks []store.Entry
		if current != nil && !proto.Equal(current.Start, next.Start) {
			if marks, err = folder.FormerStartMarks(ctx, d.Ledger.Store, scenarioPrefix, []byte(gridrules.StartText(current.Start))); err != nil {
				return err
			}
		}
		note := describe(current, next)
		revised, err := audit.Write(ctx, d.Ledger.Store, store.Change{
			If:  append([]store.Condition{store.CounterAt(gridRevisionKey, revision), {Key: ShapeKey, Exists: shaped}}, conditions...),
			Put: append(marks, store.Record(GridKey, next), store.Counter(gridRevisionKey, revision+1)),
		}, audit.Note{Subject: note.Subject, Text: fmt.Sprintf("revision %d of the grid: %s", revision+1, note.Text)})
		if err != nil || revised {
			return err
		}
	}
}

func filesNote(text string) func(_, _ *pb.Grid) audit.Note {
	return func(_, _ *pb.Grid) audit.Note { return audit.Files("%s", text) }
}

// Grid reads grid.json, or nil if it has not been loaded.
func (d Frontend) Grid(ctx context.Context) (grid *pb.Grid, err error) {
	err = store.Read(ctx, d.Ledger.Store, store.One(GridKey, &grid))
	return grid, err
}

// checkShape checks a grid that is to follow a version. It accepts any if the shape is nil.
func checkShape(grid, shape *pb.Grid, latest publish.Base) error {
	added := gridrules.Without(grid.Areas, shape.GetAreas())
	switch {
	case shape == nil:
	case grid.Periods != shape.Periods || grid.PeriodMinutes != shape.PeriodMinutes:
		return machine.InputErrorf("grid.json: periods and period_minutes: must stay %d and %v", shape.Periods, shape.PeriodMinutes)
	case len(added) > 0 && latest.Version.Number == 0: // See publish.JoinAs.
		return machine.InputErrorf("grid.json: areas: %q can join once the others have committed a version", added)
	}
	return nil
}

// Submit accepts a run, or returns the one that the request's key has already started.
func (d Frontend) Submit(ctx context.Context, request *pb.SubmitRunRequest) (*pb.Run, error) {
	key := strings.TrimPrefix(request.Key, d.keyPrefix())
	if request.Key != "" && !gridrules.ValidName(key) {
		return nil, machine.InputErrorf("key: must be printable, and at most %d bytes long", gridrules.MaxNameBytes)
	}
	run, err := d.submit(ctx, request)
	// A key's run comes before any fault of the request. Another copy of that may also have been stored meanwhile,
	// and be what is in the way.
	if err != nil && request.Key != "" {
		if run, again := d.Ledger.Submitted(ctx, &pb.SubmitRunRequest{Key: d.keyPrefix() + key}); !errors.Is(again, publish.ErrNotFound) {
			return run, again
		}
	}
	return run, err
}

func (d Frontend) submit(ctx context.Context, request *pb.SubmitRunRequest) (*pb.Run, error) {
	deadline := request.Deadline.AsDuration()
	if deadline <= 0 || deadline > MaxDeadline {
		return nil, machine.InputErrorf("deadline: must be positive and at most %v, not %v", MaxDeadline, deadline)
	}
	if request.Id != "" && !gridrules.ValidName(request.Id) {
		return nil, machine.InputErrorf("id: must be printable, and at most %d bytes long", gridrules.MaxNameBytes)
	}
	if err := checkImprovement(request.Improvement); err != nil {
		return nil, err
	}
	accept := Frontend.accept
	if d.operator != "" {
		stored, err := d.asOperators(request)
		if err != nil {
			return nil, err
		}
		request, accept = stored, Frontend.acceptWithinQuota
	}
	now, unconfirmed := d.Clock(ctx)
	if unconfirmed != nil && request.Key == "" {
		return nil, unconfirmed
	}
	if err := d.dateOutages(ctx, request); err != nil {
		return nil, err
	}
	prefetched, err := d.forSubmission(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Key != "" {
		if run, err := prefetched.Ledger.Submitted(ctx, request); !errors.Is(err, publish.ErrNotFound) {
			return run, err
		}
	}
	if unconfirmed != nil {
		return nil, unconfirmed
	}
	run, err := accept(prefetched, ctx, request, now.Earliest) // So that no wrong clock can put the deadline off.
	if err == nil {
		return run, nil
	}
	return nil, d.rejectForGood(ctx, request.Id, err)
}

// forSubmission reads in one round trip all that a submission depends on and that can change. The run's deadline
// counts from now, and nobody can refuse it before it is stored.
func (d Frontend) forSubmission(ctx context.Context, request *pb.SubmitRunRequest) (_ Frontend, err error) {
	s := scenario{name: request.Scenario}
	var grid *pb.Grid
	queries := append(s.queries(), store.One(GridKey, &grid), store.One(ShapeKey, &grid), store.Count(gridRevisionKey, nil))
	queries = append(queries, new(ledger.Day).Queries()...)
	queries = append(queries, ledger.NewestRunID(nil))
	d.Ledger, err = d.Ledger.ForSubmission(ctx, request.Key, queries...)
	return d, err
}

func (d Frontend) accept(ctx context.Context, request *pb.SubmitRunRequest, now time.Time) (*pb.Run, error) {
	provided := d.notRejected(request.Id)
	request = proto.CloneOf(request)
	request.Id = ""
	work, err := d.draft(ctx, request, now)
	if err == nil && request.BackToVersion != 0 {
		err = d.warnOfUsedSlots(ctx, work.Run)
	}
	if err == nil {
		err = d.checkRoom(ctx, request) // The timetable's runs do not come this way.
	}
	if err != nil {
		return nil, err
	}
	if request.Scenario == "" {
		return d.storeRun(ctx, work, provided)
	}
	// A deletion refuses only the runs that are open by then, so none may be stored after it.
	run, err := d.storeRun(ctx, work, append(provided, store.Exists(scenarioPrefix+request.Scenario)))
	if errors.Is(err, publish.ErrNotFound) {
		err = unknownScenario(request.Scenario)
	}
	return run, err
}

// storeRun refuses a run that is overdue already, since the leader would need several more round trips to find it.
func (d Frontend) storeRun(ctx context.Context, work *ledger.Work, provided []store.Condition) (*pb.Run, error) {
	if given := work.Run.Request.Deadline.AsDuration(); given < longestSubmission {
		if now, err := d.Clock(ctx); err == nil && now.Latest.Sub(work.Run.Submitted.AsTime()) >= given {
			refusal := MissedDeadline(work.Run.Progress, "", Stuck{})
			return d.Ledger.AcceptRefused(ctx, work, refusal, now.Latest, provided...)
		}
	}
	return d.Ledger.Accept(ctx, work, provided...)
}

// draft checks a request, and returns its run and the grid over its horizon.
func (d Frontend) draft(ctx context.Context, request *pb.SubmitRunRequest, now time.Time) (*ledger.Work, error) {
	// The grid is read last, so that it is no older than the version's, nor than a confirmation.
	latest, err := d.Ledger.LatestBase(ctx)
	var backTo publish.Base
	if err == nil {
		backTo, err = d.backTo(ctx, request, latest)
	}
	past := gridrules.Continued(backTo, latest)
	var unconfirmed bool
	if err == nil && !request.WhatIf {
		unconfirmed, err = publish.FilesUnconfirmed(ctx, d.Ledger.Store)
	}
	var stated, grid *pb.Grid
	var revision uint64
	if err == nil {
		stated, revision, err = d.gridFor(ctx, request)
	}
	if err == nil {
		grid, err = followLatest(request, stated, past)
	}
	if err != nil {
		return nil, err
	}
	run := &pb.Run{
		Request: request, Submitted: timestamppb.New(now), Deadline: timestamppb.New(now.Add(request.Deadline.AsDuration())),
		Progress: &pb.Progress{Stage: pb.Progress_STAGE_QUEUED}, Start: grid.Start, PeriodMinutes: grid.PeriodMinutes,
		SubmittedBy: audit.CallerOf(ctx).Name, GridRevision: revision,
	}
	if err := gridrules.KeepClosedPeriods(run, grid, past, now); err != nil {
		return nil, machine.InputErrorf("%w", err)
	}
	if err := gridrules.CheckCovered(stated, run.Start, run.Request); err != nil {
		return nil, machine.InputErrorf("%w", err)
	}
	if grid, err = d.fixShape(ctx, grid, revision, latest); err != nil {
		return nil, err
	}
	if run.Id, err = d.Ledger.NewRunID(ctx, now, uint32(d.Random())); err != nil {
		return nil, err
	}
	gridrules.WarnOfDroppedScenario(run, latest)
	work := &ledger.Work{Run: run, Grid: grid, GridReadAfter: latest.Version.Number, GridUnconfirmed: unconfirmed, BackTo: backTo}
	if backTo.Version != nil && run.FromPeriodChosen && !request.WhatIf {
		work.FirstSince, err = d.firstToReplan(ctx, backTo.Version, latest.Version)
	}
	return work, err
}

// gridFor returns the grid in force, with the patch of the request's scenario applied, and its revision.
func (d Frontend) gridFor(ctx context.Context, request *pb.SubmitRunRequest) (grid *pb.Grid, revision uint64, err error) {
	s := scenario{name: request.Scenario}
	switch grid, err = d.gridToPlace(ctx, append(s.queries(), store.Count(gridRevisionKey, &revision))...); {
	case err != nil:
		return nil, 0, err
	case grid == nil:
		return nil, 0, machine.InputErrorf("grid.json: has not been loaded")
	case request.FromPeriod >= grid.Periods:
		return nil, 0, machine.InputErrorf("from_period: must be from 0 to %d, not %d (grid.json: periods)", grid.Periods-1, request.FromPeriod)
	}
	grid, err = s.applyTo(grid)
	return grid, revision, err
}

// gridToPlace reads the grid in force, if there is one, with the length of the day, and some other things.
func (d Frontend) gridToPlace(ctx context.Context, also ...store.Query) (grid *pb.Grid, err error) {
	var day ledger.Day
	if err = store.Read(ctx, d.Ledger.Store, append(append(also, store.One(GridKey, &grid)), day.Queries()...)...); grid != nil {
		grid.Day = day.Length()
	}
	return grid, err
}

// followLatest places the grid in time, and checks that the run can follow the latest version.
func followLatest(request *pb.SubmitRunRequest, grid *pb.Grid, base publish.Base) (*pb.Grid, error) {
	if request.FromPeriod > 0 && base.Version.Key == nil {
		return nil, machine.InputErrorf("from_period: no version has been committed, so there are no earlier periods to keep")
	}
	grid, err := gridrules.Place(grid, request, base)
	if err == nil {
		_, err = gridrules.GridAfter(grid, int(request.FromPeriod), base)
	}
	if errors.Is(err, gridrules.ErrHorizonMoved) {
		err = fmt.Errorf("%w. If it was rolled by mistake, go back to an earlier version with `tieline run --back-to`", err)
	}
	if err != nil {
		return nil, machine.InputErrorf("%w", err)
	}
	return grid, nil
}

// errGridReplaced makes the client try again.
var errGridReplaced = errors.New("another grid was loaded just as the first run was submitted")

// fixShape returns a run's grid. Until a version exists, the grid has only the areas of the first run, even
// if a larger grid was being loaded when that run was accepted.
func (d Frontend) fixShape(ctx context.Context, grid *pb.Grid, revision uint64, latest publish.Base) (*pb.Grid, error) {
	for {
		var shape *pb.Grid
		var inForce uint64
		if err := store.Read(ctx, d.Ledger.Store, store.One(ShapeKey, &shape), store.Count(gridRevisionKey, &inForce)); err != nil {
			return nil, err
		}
		if shape != nil {
			if latest.Version.Number == 0 {
				grid = gridrules.LeaveOut(grid, gridrules.Without(grid.Areas, shape.Areas))
			}
			if gone := gridrules.Without(shape.Areas, gridrules.Union(grid.Areas, grid.FormerAreas, latest.Areas())); len(gone) > 0 && inForce == revision {
				return nil, machine.InputErrorf("grid.json: areas: %q must stay, because the first run had them", gone)
			} else if len(gone) > 0 {
				return nil, errGridReplaced
			}
			return grid, checkShape(grid, shape, latest)
		}
		if inForce != revision { // A shape that the grid in force does not fit would stop every later run.
			return nil, errGridReplaced
		}
		first := store.Change{
			If:  []store.Condition{store.Absent(ShapeKey), store.CounterAt(gridRevisionKey, revision)},
			Put: []store.Entry{store.Record(ShapeKey, gridrules.ShapeOf(grid))},
		}
		if fixed, err := d.Ledger.Store.Write(ctx, first); err != nil || fixed {
			return grid, err
		}
	}
}

// Cancel refuses a run, unless it already has an outcome.
func (d Frontend) Cancel(ctx context.Context, id string) (*pb.Run, error) {
	run, err := d.Ledger.Run(ctx, id)
	if err == nil && d.operator != "" && d.operator != run.OperatorOf {
		return nil, fmt.Errorf("%w: an operator may cancel only its own area's what-ifs", publish.ErrNotAllowed)
	}
	if err != nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED {
		return run, err
	}
	outcome, err := d.Ledger.Refuse(ctx, run, cancellation(ctx, "the run was cancelled"), d.Clock)
	return outcome.GetRun(), err
}

func cancellation(ctx context.Context, reason string) ledger.Refusal {
	refusal := ledger.PublicRefusal(pb.Run_REFUSAL_CANCELLED, reason)
	refusal.CancelledBy = audit.CallerOf(ctx).Name
	return refusal
}

// checkImprovement checks a user's settings for how long a run looks for a cheaper agreement.
func checkImprovement(wanted *pb.Improvement) error {
	if gap := wanted.GetGap() + wanted.GetGapShare(); !(gap >= 0) || math.IsInf(gap, 0) {
		return machine.InputErrorf("improvement: the good-enough gap must be finite and not negative, not %v", gap)
	}
	if most := wanted.GetMostTime().AsDuration(); most < 0 || most > MaxDeadline {
		return machine.InputErrorf("improvement: most_time: must be from 0 to %v, not %v", MaxDeadline, most)
	}
	return nil
}

// RefuseStuck decides against a run whose calculation does not end, so that no later leader takes it up. It needs
// no Leader, since the calculation may be holding that up.
func (d Frontend) RefuseStuck(ctx context.Context, id string) error {
	refusal := ledger.PublicRefusal(pb.Run_REFUSAL_COORDINATOR_FAILED, "the coordinator met an internal error: its calculation for this run did not end")
	return d.Ledger.RefuseOpenRuns(ctx, func(run *pb.Run) bool { return run.Id == id }, refusal, d.Clock)
}
