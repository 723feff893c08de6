package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/testonly/toy"
)

func (s *story) commit(from, to uint64) {
	for version := from; version <= to; version++ {
		s.wantCommitted(s.submit(dayAhead(time.Minute)), version)
	}
	s.wantLatest(to, s.groups()...)
}

// restoreFrom restores a group from the backup of another.
func (s *story) restoreFrom(g, other *group) {
	own := g.entries
	g.entries = other.entries
	restore := s.backUp(g)
	g.entries = own
	restore()
	s.runFor(restoreTakes + 5*time.Second)
}

func (s *story) wantOtherHistory(g *group) {
	s.t.Helper()
	var err error
	s.do(func() { _, err = s.schedule(g, 1) })
	if !strings.Contains(fmt.Sprint(err), "belongs to another group") {
		s.t.Errorf("version 1 at %q gives %v", g.area, err)
	}
}

func TestTheBackupOfAnotherSystemIsNeverServed(t *testing.T) {
	for _, versions := range []uint64{1, 2, 3} {
		for index, name := range []string{"the coordinator", "a gateway"} {
			if index == 1 && versions == 3 { // It is then ahead of the coordinator, and waits for that reason.
				continue
			}
			t.Run(fmt.Sprint(name, " with ", versions), func(t *testing.T) {
				trial := newStory(t, 2)
				trial.runFor(time.Second)
				trial.commit(1, versions)

				s := newStory(t, 1)
				s.operatorsTake = 1000 * time.Hour
				lost := s.groups()[index]
				s.commit(1, 2)
				restore := s.backUp(lost)
				s.restoreFrom(lost, trial.groups()[index])
				s.wantOtherHistory(lost)

				restore()
				s.runFor(restoreTakes + 5*time.Second)
				s.wantLatest(2, s.groups()...)
			})
		}
	}
}

func TestTheBackupOfAnOlderSystemIsNeverServedWithoutItsArchive(t *testing.T) {
	trial := newStory(t, 2)
	trial.runFor(time.Second)
	archivedSinceBackup(trial, trial.coordinator)

	s := newStory(t, 1)
	s.operatorsTake = 1000 * time.Hour
	s.commit(1, 2)
	restore := s.backUp(s.coordinator)
	s.restoreFrom(s.coordinator, trial.coordinator)
	s.wantOtherHistory(s.coordinator)

	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.wantLatest(2, s.groups()...)
}

// order adds a person's decisions to a restore, as the command's flags do.
func (g *group) order(orders *records.RestoreOrders) {
	g.write(store.Change{Put: []store.Entry{store.Record(store.RestoreOrdersKey, orders)}})
}

var refounded = &records.RestoreOrders{Refounded: true}

func TestATrialsBackupIsRefusedThoughEitherSideHasNoVersion(t *testing.T) {
	for _, versions := range [][2]uint64{{0, 0}, {0, 1}, {1, 0}} {
		for index, name := range []string{"the coordinator", "a gateway"} {
			t.Run(fmt.Sprint(name, " with ", versions), func(t *testing.T) {
				trial, s := newStory(t, 2), newStory(t, 1)
				trial.runFor(time.Second)
				trial.commit(1, versions[0])
				s.runFor(time.Second)
				s.commit(1, versions[1])
				s.operatorsTake = 1000 * time.Hour
				lost := s.groups()[index]
				restore := s.backUp(lost)
				s.restoreFrom(lost, trial.groups()[index])
				s.wantOtherHistory(lost)

				restore()
				s.runFor(restoreTakes + 5*time.Second)
				s.wantLatest(versions[1], s.groups()...)
			})
		}
	}
}

// This backup may be all that is left, from before the coordinator was founded again.
func TestABackupOfAnEarlierFoundingWithoutVersionsRecoversThemOnAPersonsWord(t *testing.T) {
	earlier, s := newStory(t, 2), newStory(t, 1)
	earlier.runFor(5 * time.Second)
	s.commit(1, 1)
	s.restoreFrom(s.coordinator, earlier.coordinator)
	s.coordinator.order(refounded)
	s.runFor(5 * time.Second)
	s.wantLatest(1, s.groups()...)
	s.commit(2, 2)
}

// This is no newStory, whose audit knows of one founding only.
func TestABackupIsServedOnAPersonsWordAfterEveryGroupHasBeenFoundedAgain(t *testing.T) {
	earlier := newStory(t, 2)
	earlier.runFor(time.Second)
	earlier.commit(1, 2)
	s := &story{world: newWorld(1, toy.Method(1), "north", "south", "west"), t: t}
	defer s.close()
	s.load()
	s.runFor(5 * time.Second)
	s.restoreFrom(s.coordinator, earlier.coordinator)
	s.wantOtherHistory(s.coordinator)
	s.coordinator.order(&records.RestoreOrders{Refounded: true, GiveUpThrough: new(uint64(2))})
	s.runFor(5 * time.Second)
	s.wantLatest(2, s.groups()...)
}

func TestAnotherAreasBackupIsNeverServed(t *testing.T) {
	s := newStory(t, 1)
	s.operatorsTake = 1000 * time.Hour
	s.commit(1, 1)
	restore := s.backUp(s.south)
	s.restoreFrom(s.south, s.north)
	s.wantOtherHistory(s.south)
	restore()
	s.runFor(restoreTakes + 5*time.Second)
}

func TestADecisionThatWasOnlyInTheBackupsLogIsWithdrawn(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		s := newStory(t, 1)
		s.commit(1, 1)
		run := s.submit(dayAhead(time.Minute))
		var before []store.Entry
		var restore func()
		s.until(beforeDecision, func(*leader) { before = slices.Clone(s.coordinator.entries) })
		s.until(afterDecision, func(l *leader) { // The entry reaches the backup, and no majority.
			restore = s.backUp(s.coordinator)
			s.coordinator.entries = before
			s.kill(l)
		})
		s.must(func() error { _, err := s.frontend(&process{}).Cancel(ctx, run.run.Id); return err })
		s.wantRefused(run, pb.Run_REFUSAL_CANCELLED, 1)
		s.runFor(5 * time.Second)
		latest := uint64(1)
		if goesOn {
			latest = 2
			s.commit(2, 2)
		}

		restore()
		s.runFor(restoreTakes + 5*time.Second)
		s.wantLatest(latest, s.groups()...)
		s.must(func() error {
			outcome, err := s.ledger().Run(ctx, run.run.Id)
			if err == nil && outcome.Outcome != pb.Run_OUTCOME_REFUSED {
				t.Errorf("the run that was cancelled is now %v", outcome)
			}
			return err
		})
		s.commit(latest+1, latest+1)
	}
}

func TestTheGroupsOwnFirstDecisionIsWithdrawnOnlyIfItNeverCommitted(t *testing.T) {
	for _, sequel := range []string{"it commits", "it is lost", "another commits", "two others commit"} {
		t.Run(sequel, func(t *testing.T) {
			s := newStory(t, 1)
			run := s.submit(dayAhead(time.Minute))
			var before []store.Entry
			var restore func()
			s.until(beforeDecision, func(*leader) { before = slices.Clone(s.coordinator.entries) })
			s.until(afterDecision, func(l *leader) {
				if restore = s.backUp(s.coordinator); sequel != "it commits" {
					s.coordinator.entries = before
					s.kill(l)
				}
			})
			latest := map[string]uint64{"it commits": 1, "another commits": 1, "two others commit": 2}[sequel]
			want := pb.Run_OUTCOME_REFUSED
			if sequel == "it commits" {
				want = s.wantCommitted(run, 1).Outcome
			} else {
				s.must(func() error { _, err := s.frontend(&process{}).Cancel(ctx, run.run.Id); return err })
				s.wantRefused(run, pb.Run_REFUSAL_CANCELLED, 0)
				s.runFor(5 * time.Second)
				s.commit(1, latest)
			}

			restore()
			s.runFor(restoreTakes + 5*time.Second)
			s.wantLatest(latest, s.groups()...)
			s.must(func() error {
				outcome, err := s.ledger().Run(ctx, run.run.Id)
				if err == nil && outcome.Outcome != want {
					t.Errorf("the first run is now %v", outcome)
				}
				return err
			})
			s.commit(latest+1, latest+1)
		})
	}
}

func TestARestoredCoordinatorKnowsTheKeysAndTimesOfItsVersions(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	restore := s.backUp(s.coordinator)
	before := s.wantCommitted(s.submit(intraday(time.Minute)), 2)
	s.wantLatest(2, s.groups()...)
	restore()
	s.runFor(restoreTakes + 5*time.Second)

	var again *pb.Run
	var detail *pb.GetDetailResponse
	s.must(func() (err error) { again, err = s.frontend(&process{}).Submit(ctx, before.Request); return err })
	s.must(func() (err error) { detail, err = s.ledger().VersionDetail(ctx, 2); return err })
	if again.Id != before.Id || again.Version != 2 || !proto.Equal(again.Flows[0], before.Flows[0]) {
		t.Errorf("the key of version 2 now gives %v", again)
	}
	if run := detail.Run; run.Request.GetFromPeriod() != 1 || run.Decided.GetSeconds() != before.Decided.Seconds {
		t.Errorf("version 2 was made by %v, and now by %v", before, run)
	}
}

func TestAVersionIsUnheardUntilAnAreaHasInstalledIt(t *testing.T) {
	s := newStory(t, 1)
	unheard := func() (number uint64) {
		s.must(func() (err error) { number, err = s.ledger().Unheard(ctx); return err })
		return number
	}
	s.submit(dayAhead(time.Minute))
	s.until(afterDecision, func(l *leader) {
		s.cutOffAll(10 * time.Second)
		s.kill(l)
	})
	if s.runFor(8 * time.Second); unheard() != 1 {
		t.Error("no area can have heard of version 1")
	}
	if s.runFor(8 * time.Second); unheard() != 0 {
		t.Error("the areas have version 1")
	}
}

func TestARestoredCoordinatorKeepsAnAreaThatHasReturnedSinceTheBackup(t *testing.T) {
	s := newStory(t, 1)
	s.operatorsTake = 1000 * time.Hour
	s.commit(1, 1)
	s.leave()
	s.commit(2, 2)
	restore := s.backUp(s.coordinator)
	s.west.write(store.Change{Delete: []store.Span{store.Key("leaving")}}) // As a new store would lack it.
	s.grow()
	s.commit(3, 3)

	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.must(func() error { return publish.ConfirmFiles(ctx, s.anyReplica(s.coordinator)) })
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 4), 2)
	if err := s.loadGrid("north", "south"); !strings.Contains(fmt.Sprint(err), "tieline leave") {
		t.Errorf("the area was taken out without its agreement: %v", err)
	}
}

func TestABackupFromBeforeAnAreaLeftAndReturnedCanBeRestored(t *testing.T) {
	s := newStory(t, 1)
	s.operatorsTake = 1000 * time.Hour
	s.commit(1, 1)
	restore := s.backUp(s.coordinator)
	s.leave()
	s.commit(2, 2)
	s.west.write(store.Change{Delete: []store.Span{store.Key("leaving")}}) // As a new store would lack it.
	s.grow()
	s.commit(3, 3)

	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.wantLatest(3, s.groups()...)
	s.must(func() error { return publish.ConfirmFiles(ctx, s.anyReplica(s.coordinator)) })
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 4), 2)
}

func TestAnAreaThatHasReturnedWithAnEmptyStoreDoesNotHoldUpARestore(t *testing.T) {
	s := newStory(t, 1)
	s.operatorsTake = 1000 * time.Hour
	s.commit(1, 1)
	restore := s.backUp(s.coordinator)
	s.leave()
	s.commit(2, 3)

	restore()
	own := s.west.entries
	s.west.entries = nil
	s.runFor(restoreTakes + 5*time.Second)
	s.wantLatest(3, s.groups()...)
	s.west.entries = own // The audit looks for its plan of version 1.
}
