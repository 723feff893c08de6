package sim

import (
	"errors"
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

func (s *story) archiveAllButOne(g *group) {
	for moved := true; moved; {
		s.do(func() {
			moved, _ = s.anyReplica(g).(archive.Archive).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
		})
	}
}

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
		s.archiveAllButOne(g)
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

// Both ends of a tie are restored with the coordinator, which is on a new machine.
func TestARestoredCoordinatorTakesATieFromTheArchivesOfItsEnds(t *testing.T) {
	s, far, _ := withAFarTie(t)
	restores := []func(){s.backUp(s.coordinator)}
	for _, g := range far {
		g.shelf = shelf{}
		s.elect(g, 0)
		restores = append(restores, s.backUp(g))
	}
	s.commit(3, 40) // More than one step of a recovery.
	s.wantLatest(40, s.groups()...)
	schedule := func(number uint64) (got *pb.Schedule) {
		s.must(func() (err error) { got, err = s.schedule(s.coordinator, number); return err })
		return got
	}
	want := schedule(39)
	for _, g := range far {
		s.archiveAllButOne(g)
	}
	for _, restore := range restores {
		restore()
	}
	s.runFor(restoreTakes + 10*time.Second)
	if got := schedule(39); !proto.Equal(got, want) {
		t.Errorf("version 39 was %v, and is now %v", want, got)
	}
	s.wantVoid(40)
	s.wantLatest(42, s.groups()...)
}

// Every group was once restored without that archive, so the service has signed two versions of one number.
// This is no newStory, whose audit knows of one history only.
func TestAnArchiveOfALostHistoryIsNotBelieved(t *testing.T) {
	s, _, restore := withAFarTie(t)
	var restores []func()
	for _, g := range s.groups() {
		restores = append(restores, s.backUp(g))
	}
	s.coordinator.shelf = shelf{}
	s.elect(s.coordinator, 0)
	s.commit(3, 4)
	s.archiveAllButOne(s.coordinator)
	lost := s.coordinator.shelf
	s.coordinator.shelf = nil
	for _, restore := range restores {
		restore()
	}
	s.coordinator.order(&records.RestoreOrders{GiveUpThrough: new(uint64(2))}) // This person knows no more than the backup.
	s.runFor(restoreTakes + time.Minute)
	run := s.submit(dayAhead(time.Minute))
	s.wantCommitted(run, 3)
	s.wantLatest(3, s.groups()...)

	s.coordinator.shelf = lost
	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.must(func() error {
		latest, err := s.ledger().LatestBase(ctx)
		if got := latest.Version.GetKey().GetRun(); got != run.run.Id {
			t.Errorf("the latest version is of run %s, and the areas' of %s", got, run.run.Id)
		}
		return err
	})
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

func TestAWhatIfThatWasQueuedThroughARollDoesNotWaitForTheArchive(t *testing.T) {
	s := newPools(t, 20, 2, 10*ms)
	s.coordinator.shelf = shelf{}
	s.limit(frontend.Limits{RunningWhatIfs: 1})
	restore := s.backUp(s.coordinator)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 2)
	s.wantCommitted(s.submit(startingAt(dawn.Add(time.Hour))), 3)
	s.wantLatest(3, s.groups()...)
	restore()
	s.runFor(restoreTakes + 10*time.Second)
	for moved := true; moved; {
		s.do(func() {
			moved, _ = s.anyReplica(s.coordinator).(archive.Archive).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
		})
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
	s.limit(frontend.Limits{RunningWhatIfs: 1})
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
		s.do(func() {
			moved, _ = s.anyReplica(s.coordinator).(archive.Archive).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
		})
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
		s.do(func() {
			moved, _ = s.anyReplica(s.coordinator).(archive.Archive).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
		})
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
	s.limit(frontend.Limits{RunningWhatIfs: 1})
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
		s.do(func() {
			moved, _ = s.anyReplica(s.coordinator).(archive.Archive).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
		})
	}
	unmounted := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	s.await(first)
	s.runFor(10 * time.Second)
	if !s.coordinator.has(ledger.OpenKey(queued[1].run.Id)) {
		t.Fatal("the what-if did not need the archive")
	}

	maps.Copy(s.coordinator.shelf, unmounted)
	delete(s.coordinator.shelf, "basis/000000000001")
	s.runFor(30 * time.Second)
	if s.coordinator.has(ledger.OpenKey(queued[1].run.Id)) {
		t.Error("the what-if whose version is back still waits")
	}
	maps.Copy(s.coordinator.shelf, unmounted)
	for _, run := range queued {
		if run := s.await(run); run.Outcome != pb.Run_OUTCOME_EVALUATED {
			t.Error(run.Outcome, run.Reason)
		}
	}
}
