package sim

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

// archivedSinceBackup commits 40 versions after a backup of some groups, and archives all but the last.
func archivedSinceBackup(s *story, lost ...*group) (restore func()) {
	var restores []func()
	for _, g := range lost {
		g.shelf = shelf{}
		s.elect(g, 0)
		restores = append(restores, s.backUp(g))
	}
	for version := uint64(1); version <= 40; version++ { // More than one step of a recovery.
		s.wantCommitted(s.submit(dayAhead(time.Minute)), version)
	}
	s.wantLatest(40, s.groups()...)
	for _, g := range lost {
		for moved := true; moved; {
			s.do(func() { moved, _ = s.anyReplica(g).(publish.Archive).MoveOne(ctx, 1, publish.Alone) })
		}
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
		s.runFor(restoreTakes + 10*time.Second)
	}
}

func TestARestoredCoordinatorTakesWhatItCanFromItsArchive(t *testing.T) {
	s := newStory(t, 1)
	restore := archivedSinceBackup(s, s.coordinator)
	detail := func(version uint64) (detail *pb.GetDetailResponse) {
		s.must(func() (err error) { detail, err = s.ledger().VersionDetail(ctx, version); return err })
		return detail
	}
	archived, unarchived := detail(39), detail(40)
	restore()

	if got := detail(39); !proto.Equal(got, archived) {
		t.Errorf("version 39 was %v, and is now %v", archived, got)
	}
	if got := detail(40); !proto.Equal(got.Grid, unarchived.Grid) {
		t.Errorf("version 40 had %v, and was rebuilt with %v", unarchived.Grid, got.Grid)
	}
	s.must(func() error {
		run, err := s.frontend(&process{}).Submit(ctx, archived.Run.Request)
		if run.GetVersion() != 39 {
			t.Errorf("the key of version 39 has started %v", run)
		}
		return err
	})
}

func TestARestoredGatewayTakesItsPlansFromItsArchive(t *testing.T) {
	s := newStory(t, 1)
	archivedSinceBackup(s, s.south)()
	s.must(func() error {
		_, _, err := s.gateway(s.south).Plan(ctx, 39)
		return err
	})
}

func TestAnArchiveThatTheAreasContradictIsNotBelieved(t *testing.T) {
	other := newStory(t, 2)
	archivedSinceBackup(other, other.coordinator)

	s := newStory(t, 1)
	restore := s.backUp(s.coordinator)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	s.coordinator.shelf = other.coordinator.shelf
	restore()
	s.runFor(restoreTakes + 3*time.Second)
	s.wantLatest(1, s.groups()...)
}

func TestAnAreaJoinsAlthoughAnArchivedVersionCannotBeRead(t *testing.T) {
	s := newStory(t, 1)
	archivedSinceBackup(s, s.coordinator)
	const lost = "version/000000000002"
	file := s.coordinator.shelf[lost]
	delete(s.coordinator.shelf, lost)

	yonder := s.admit("yonder")
	s.grow()
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 41), 3)
	s.do(func() {
		if schedule, err := s.schedule(yonder, 2); err == nil || errors.Is(err, publish.ErrNotFound) {
			t.Errorf("the version that cannot be read is %v, %v", schedule, err)
		}
		if schedule, err := s.schedule(yonder, 3); !schedule.GetAbsent() {
			t.Errorf("the one after it is %v, %v", schedule, err)
		}
	})
	s.coordinator.shelf[lost] = file
}

// A rebuilt version does not record the flows before its horizon, and the versions that have them may be archived.
func TestARunFromPeriod0DoesNotNeedTheArchive(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		s := newStory(t, 1)
		s.coordinator.shelf = shelf{}
		s.elect(s.coordinator, 0)
		restore := s.backUp(s.coordinator)
		rolled := func(from uint32) *submission {
			request := startingAt(dawn.Add(time.Hour))
			request.FromPeriod = from
			return s.submit(request)
		}
		latest := func() (base publish.Base) {
			s.must(func() (err error) { base, err = s.ledger().LatestBase(ctx); return err })
			return base
		}
		s.wantCommitted(s.submit(startingAt(dawn)), 1)
		s.wantCommitted(rolled(0), 2)
		s.wantCommitted(rolled(0), 3)
		s.wantLatest(3, s.groups()...)
		restore()
		s.runFor(restoreTakes + 10*time.Second)
		rebuilt := latest().Basis
		for moved := true; moved; {
			s.do(func() { moved, _ = s.anyReplica(s.coordinator).(publish.Archive).MoveOne(ctx, 1, publish.Alone) })
		}
		if upgraded { // An earlier release kept nothing back when it archived.
			s.must(func() error {
				_, err := s.ledger().Store.Write(ctx, store.Change{Put: []store.Entry{store.Record("basis/000000000003", rebuilt)}})
				return err
			})
		}
		unmounted := maps.Clone(s.coordinator.shelf)
		clear(s.coordinator.shelf)
		s.kill(s.coordinator.leader())

		s.wantCommitted(rolled(1), 4)
		s.wantCommitted(rolled(0), 5)
		if carried := latest().Basis.GetCarried(); upgraded != (carried == nil) || !upgraded && carried.Version != 1 {
			t.Errorf("without the archive, version 5 started from %v", carried)
		}
		maps.Copy(s.coordinator.shelf, unmounted)
		s.runFor(10 * time.Second)
		s.wantCommitted(rolled(0), 6)
		if carried := latest().Basis.GetCarried(); carried.GetVersion() != 1 {
			t.Errorf("version 6 started from %v", carried)
		}
	}
}

// runAfterAnUpgrade has a tie go out in a period, and runs from period 0 without the archive, to which an earlier
// release has moved the start of the horizon.
func runAfterAnUpgrade(t *testing.T, outFrom int, hasSeenTheArchive bool) *pb.Run {
	s := afterAnUpgrade(t, outFrom, hasSeenTheArchive)
	return s.await(s.submit(startingAt(dawn)))
}

func afterAnUpgrade(t *testing.T, outFrom int, hasSeenTheArchive bool) *story {
	s := newStory(t, 1)
	s.coordinator.shelf = shelf{}
	s.elect(s.coordinator, 0)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submit(startingAt(dawn)), 2)
	s.must(func() error {
		if _, err := s.anyReplica(s.coordinator).(publish.Archive).MoveOne(ctx, 1, publish.Alone); err != nil {
			return err
		}
		latest, err := s.ledger().LatestBase(ctx)
		if err != nil {
			return err
		}
		latest.Basis.Carried = nil // As an earlier release left it.
		grid, tie := latest.Basis.Grid, latest.Basis.Grid.Ties[0]
		from := timestamppb.New(dawn.Add(time.Duration(outFrom) * publish.HorizonOf(grid, grid.Start).Period))
		tie.RampMw, grid.Outages = tie.LimitMw, []*pb.TieOutage{{Tie: tie.Name, From: from}}
		_, err = s.ledger().Store.Write(ctx, store.Change{Put: []store.Entry{store.Record("basis/000000000002", latest.Basis), store.Record("grid/", grid)}})
		return err
	})
	for kept := !hasSeenTheArchive; !kept; {
		s.do(func() { kept = s.anyReplica(s.coordinator).(publish.Archive).KeepCarried(ctx) })
	}
	unmounted := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	s.kill(s.coordinator.leader())
	t.Cleanup(func() { maps.Copy(s.coordinator.shelf, unmounted) })
	return s
}

func TestAnEarlierReleasesArchiveIsNeededOnlyOnce(t *testing.T) {
	if run := runAfterAnUpgrade(t, 0, true); run.Version != 3 {
		t.Error(run)
	}
}

func TestAnOutageThatAnyFlowCanRampDownForDoesNotNeedTheArchive(t *testing.T) {
	if run := runAfterAnUpgrade(t, 2, false); run.Version != 3 {
		t.Error(run)
	}
}

func TestARunWithATiesOutageDoesNotNeedAnEarlierReleasesArchive(t *testing.T) {
	if run := runAfterAnUpgrade(t, 0, false); run.Version != 3 {
		t.Error(run)
	}
}

// recordsStart gives an area's plan of version 2 its own record of the flows before the horizon, or with nil loses the plan.
func (s *story) recordsStart(area string, flowsMW map[string]float64) (undo func()) {
	const key = "plan/000000000002"
	var plan *records.Prepared
	write := func(change store.Change) {
		s.must(func() error { _, err := s.anyReplica(s.area(area)).Write(ctx, change); return err })
	}
	s.wantLatest(2, s.area(area))
	s.must(func() error { return store.Read(ctx, s.anyReplica(s.area(area)), store.One(key, &plan)) })
	change := store.Change{Delete: []store.Span{store.Key(key)}}
	if flowsMW != nil {
		var packed bytes.Buffer
		writer, rolled := gzip.NewWriter(&packed), proto.CloneOf(plan)
		_ = json.NewEncoder(writer).Encode(map[string]any{"initial": map[string]any{"carried": true, "flows": flowsMW}})
		_ = writer.Close()
		rolled.PlanGzip = packed.Bytes()
		change = store.Change{Put: []store.Entry{store.Record(key, rolled)}}
	}
	write(change)
	return func() { write(store.Change{Put: []store.Entry{store.Record(key, plan)}}) }
}

// The tie's ramp is as large as its limit, and it is out from period 0. Each end's record is in shares of that ramp.
func TestWithoutTheArchiveATiesRampStartsFromItsEndsOwnRecords(t *testing.T) {
	share := proto.Float64
	for name, c := range map[string]struct {
		from, to               *float64
		whatIf, trips, refused bool
	}{
		"in reach":           {from: share(1), to: share(1)},
		"beyond reach":       {from: share(-1.5), to: share(-1.5), trips: true},
		"a little apart":     {from: share(0.5), to: share(0.5002)},
		"far apart":          {from: share(0.5), to: share(0.9), refused: true},
		"one plan lost":      {to: share(1.5), trips: true},
		"lost, and in reach": {from: share(0.5)},
		"a what-if":          {from: share(1.5), to: share(1.5), whatIf: true, trips: true},
		"both plans lost":    {refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := afterAnUpgrade(t, 0, false)
			var before publish.Base
			s.must(func() (err error) { before, err = s.ledger().LatestBase(ctx); return err })
			tie := before.Basis.Grid.Ties[0]
			for _, g := range s.areas {
				flowsMW := map[string]float64{}
				if mw, isEnd := map[string]*float64{tie.FromArea: c.from, tie.ToArea: c.to}[g.area]; mw != nil {
					*mw *= tie.RampMw[0]
					flowsMW[tie.Name] = *mw
				} else if isEnd {
					flowsMW = nil
				}
				defer s.recordsStart(g.area, flowsMW)()
			}
			request := startingAt(dawn)
			request.WhatIf = c.whatIf
			run := s.await(s.submit(request))
			if c.refused {
				if !strings.Contains(run.Reason, "ends cannot say") {
					t.Error(run)
				}
				return
			}
			var used *records.Inputs
			whatIf := map[bool]string{true: run.Id}[c.whatIf]
			if run.Reason != "" {
				t.Fatal(run)
			}
			s.must(func() (err error) {
				own := s.gateway(s.area(tie.ToArea))
				// Reading the plan has the gateway learn the run's outcome.
				if c.whatIf {
					_, err = own.WhatIfPlan(ctx, whatIf)
				} else {
					_, _, err = own.Plan(ctx, run.Version)
				}
				if err == nil {
					used, err = own.Sources(ctx, run.Version, whatIf)
				}
				return err
			})
			k := slices.IndexFunc(used.Brief.Ties, func(other *pb.Tie) bool { return other.Name == tie.Name })
			if ramp := used.Brief.Ties[k].RampMw; (ramp[0] > tie.RampMw[0]) != c.trips || !slices.Equal(ramp[1:], tie.RampMw[1:]) {
				t.Errorf("the ramp of %v became %v", tie.RampMw, ramp)
			}
			meanMW := (*cmp.Or(c.from, c.to) + *cmp.Or(c.to, c.from)) / 2
			if told := publish.FlowsOn([]*pb.Tie{tie}, used.Brief.StartingFlows); !used.Brief.Rolled || told[0].Mw[0] != meanMW {
				t.Errorf("the ends were told to start from %v", told)
			}
			s.must(func() (err error) { before, err = s.ledger().LatestBase(ctx); return err })
			if !before.LacksCarried() || len(before.Basis.CarriedFlows) > 0 {
				t.Error("the ends' records have been stored as the published flows: ", before.Basis)
			}
		})
	}
}

// A method that does not know where a ramp starts can seek other flows than the ends can have, until the deadline.
func TestWithoutTheArchiveTheMethodKnowsWhereARampStarts(t *testing.T) {
	s := afterAnUpgrade(t, 2, false)
	var latest publish.Base
	s.must(func() (err error) { latest, err = s.ledger().LatestBase(ctx); return err })
	// The second tie has no ramp today. But the areas record what they are told, and it may have one in the next run.
	ties := latest.Basis.Grid.Ties
	for _, g := range s.areas {
		defer s.recordsStart(g.area, map[string]float64{ties[0].Name: 7, ties[1].Name: 8})()
	}
	var startMW [2]float64
	s.method.New = func(problem method.Problem) coordinator.Negotiation {
		startMW = [2]float64{problem.Grid.Ties[0].GetFlowT0Mw(), problem.Grid.Ties[1].GetFlowT0Mw()}
		return toy.Method(1).New(problem)
	}
	s.elect(s.coordinator, 1)
	if s.wantCommitted(s.submit(startingAt(dawn)), 3); startMW != [2]float64{7, 8} {
		t.Error("the method started from ", startMW)
	}
}

func TestAWhatIfThatWasQueuedThroughARollDoesNotWaitForTheArchive(t *testing.T) {
	s := newPools(t, 20, 2, 10*ms)
	s.coordinator.shelf = shelf{}
	s.limit(coordinator.Limits{RunningWhatIfs: 1})
	restore := s.backUp(s.coordinator)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 2)
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 3)
	s.wantLatest(3, s.groups()...)
	restore()
	s.runFor(restoreTakes + 10*time.Second)
	for moved := true; moved; {
		s.do(func() { moved, _ = s.anyReplica(s.coordinator).(publish.Archive).MoveOne(ctx, 1, publish.Alone) })
	}
	unmounted := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)

	request := s.slowScenario(time.Second, 2*time.Minute)
	request.FromPeriod = 1
	s.submit(request)
	s.runFor(time.Second)
	queued := s.submit(proto.CloneOf(request))
	s.runFor(time.Second)
	s.wantCommitted(s.submit(startingAt(dawn.Add(2*time.Hour))), 4)
	if run := s.await(queued); run.Outcome != pb.Run_OUTCOME_EVALUATED {
		t.Errorf("the what-if needs nothing from the archive, but: %s", run.Reason)
	}
	maps.Copy(s.coordinator.shelf, unmounted)
}

func TestAWhatIfWhoseVersionIsInAMissingArchiveDoesNotHoldUpTheQueue(t *testing.T) {
	s := newPools(t, 20, 2, 10*ms)
	s.coordinator.shelf = shelf{}
	s.limit(coordinator.Limits{RunningWhatIfs: 1})
	s.wantCommitted(s.submit(startingAt(dawn)), 1)

	request := s.slowScenario(2*time.Second, 5*time.Minute)
	request.FromPeriod = 1
	first := s.submit(request)
	s.runFor(time.Second)
	needsArchive := s.submit(proto.CloneOf(request))
	s.runFor(time.Second)
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 2)
	s.wantLatest(2, s.groups()...)
	for moved := true; moved; {
		s.do(func() { moved, _ = s.anyReplica(s.coordinator).(publish.Archive).MoveOne(ctx, 1, publish.Alone) })
	}
	unmounted := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	behind := s.submit(whatIf(6 * time.Minute))
	s.await(first)

	run := s.await(behind)
	maps.Copy(s.coordinator.shelf, unmounted)
	if run.Outcome != pb.Run_OUTCOME_EVALUATED || took(run) > 4*time.Minute {
		t.Errorf("the what-if that needs nothing from the archive is %v after %v", run.Outcome, took(run))
	}
	if run := s.await(needsArchive); run.Outcome != pb.Run_OUTCOME_EVALUATED || !run.Start.AsTime().Equal(dawn) {
		t.Errorf("with the archive back, the other is %v from %v: %s", run.Outcome, run.Start.AsTime(), run.Reason)
	}
}

func TestARunThatGoesBackThroughAnUpgradeDoesNotWaitForTheArchive(t *testing.T) {
	for _, from := range []uint32{0, 1} {
		s := newStory(t, 1)
		s.coordinator.shelf = shelf{}
		s.elect(s.coordinator, 0)
		for version, start := range []time.Time{dawn, dawn, dawn.Add(time.Hour)} {
			s.wantCommitted(s.submit(startingAt(start)), uint64(version+1))
		}
		request := backTo(2)
		request.FromPeriod = from
		run := s.submit(request)
		s.until(ordersRound(2), s.kill)
		s.must(func() error {
			past, err := s.ledger().Base(ctx, 2)
			if err != nil {
				return err
			}
			past.Basis.Carried = nil // As an earlier release copied it.
			s.coordinator.write(store.Change{Put: []store.Entry{store.Record("work/"+run.run.Id+"/back-to-basis", past.Basis)}})
			_, err = s.anyReplica(s.coordinator).(publish.Archive).MoveOne(ctx, 1, publish.Alone)
			return err
		})
		unmounted := maps.Clone(s.coordinator.shelf)
		clear(s.coordinator.shelf)
		s.elect(s.coordinator, 1)
		s.runFor(30 * time.Second)
		open := s.coordinator.has(publish.OpenKey(run.run.Id))
		if maps.Copy(s.coordinator.shelf, unmounted); open {
			t.Errorf("the run from period %d has waited for the archive", from)
		}
		s.wantCommitted(run, 4)
	}
}

func TestARestoreOfAStudyThatNeverHadATimetableDoesNotWaitForTheArchive(t *testing.T) {
	s := newStory(t, 1)
	s.coordinator.shelf = shelf{}
	grid := toy.Grid(s.areaNames()...)
	grid.PeriodMinutes = 24 * 60 / float64(grid.Periods)
	s.acceptTies("", grid)
	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, grid) })
	offMidnight := dawn.Truncate(24 * time.Hour).Add(24*time.Hour + publish.HorizonOf(grid, nil).Period)
	s.wantCommitted(s.submit(startingAt(offMidnight)), 1)
	s.wantCommitted(s.submit(startingAt(offMidnight)), 2)
	for moved := true; moved; {
		s.do(func() { moved, _ = s.anyReplica(s.coordinator).(publish.Archive).MoveOne(ctx, 1, publish.Alone) })
	}
	restore := s.backUp(s.coordinator)
	s.wantCommitted(s.submit(backTo(1)), 3)
	s.wantLatest(3, s.groups()...)

	unmounted := maps.Clone(s.coordinator.shelf)
	defer maps.Copy(s.coordinator.shelf, unmounted)
	clear(s.coordinator.shelf)
	restore()
	if s.runFor(restoreTakes + time.Minute); s.coordinator.has(store.RestoredKey) {
		t.Fatal("the restore waits for the archive")
	}
	s.wantCommitted(s.submit(startingAt(offMidnight)), 4)
}

func TestAWhatIfWhoseVersionIsDamagedDoesNotHoldUpOneWhoseVersionIsBack(t *testing.T) {
	s := newPools(t, 20, 2, 10*ms)
	s.coordinator.shelf = shelf{}
	s.limit(coordinator.Limits{RunningWhatIfs: 1})
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	request := s.slowScenario(2*time.Second, 5*time.Minute)
	request.FromPeriod = 1
	first := s.submit(request)
	var queued []*submission
	for n := range uint64(2) {
		s.runFor(time.Second)
		next := whatIf(time.Duration(6+n) * time.Minute)
		next.FromPeriod = 1
		queued = append(queued, s.submit(next))
		s.runFor(time.Second)
		s.wantCommitted(s.submit(startingAt(dawn.Add(time.Duration(n)*time.Hour))), n+2)
	}
	s.wantLatest(3, s.groups()...)
	for moved := true; moved; {
		s.do(func() { moved, _ = s.anyReplica(s.coordinator).(publish.Archive).MoveOne(ctx, 1, publish.Alone) })
	}
	unmounted := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	s.await(first)
	s.runFor(10 * time.Second)
	if !s.coordinator.has(publish.OpenKey(queued[1].run.Id)) {
		t.Fatal("the what-if did not need the archive")
	}

	maps.Copy(s.coordinator.shelf, unmounted)
	delete(s.coordinator.shelf, "basis/000000000001")
	s.runFor(30 * time.Second)
	if s.coordinator.has(publish.OpenKey(queued[1].run.Id)) {
		t.Error("the what-if whose version is back still waits")
	}
	maps.Copy(s.coordinator.shelf, unmounted)
	for _, run := range queued {
		if run := s.await(run); run.Outcome != pb.Run_OUTCOME_EVALUATED {
			t.Error(run.Outcome, run.Reason)
		}
	}
}
