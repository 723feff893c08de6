package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/testonly/toy"
)

// admit starts a new area's gateway and a worker. No grid has the area yet.
func (w *world) admit(name string) *group {
	g := &group{area: name}
	w.areas = append(w.areas, g)
	w.elect(g, 0)
	w.hire(g, 10*ms)
	w.do(func() {
		for w.loadArea(g) != nil {
			w.sleep(pollEvery)
		}
	})
	w.acceptTies("", toy.Grid(w.areaNames()...))
	return g
}

func (w *world) loadGrid(areas ...string) (err error) {
	w.do(func() {
		for err = errors.New("not tried"); err != nil && !errors.As(err, &machine.InputError{}); w.sleep(pollEvery) {
			err = w.frontend(&process{}).LoadGrid(ctx, toy.Grid(areas...))
		}
	})
	return err
}

func (s *story) grow() {
	if err := s.loadGrid(s.areaNames()...); err != nil {
		s.t.Fatal(err)
	}
}

func (s *story) wantTies(run *pb.Run, ties int) {
	s.t.Helper()
	if len(run.Flows) != ties {
		s.t.Errorf("want %d ties in version %d, got %v", ties, run.Version, run.Flows)
	}
}

func TestANewAreaAnswersAloneOnlyOnceNoVersionCanLeaveItOut(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	yonder := s.admit("yonder")
	s.cutOff(yonder, time.Second, time.Second)
	s.wantNoAnswer(yonder)
	s.runFor(3 * time.Second)
	s.wantLatest(1, yonder)

	s.grow()
	s.cutOff(yonder, 5*time.Second, 5*time.Second)
	s.wantTies(s.wantCommitted(s.submit(intraday(time.Minute)), 2), 2) // It has no past.
	s.wantNoAnswer(yonder)

	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 3), 3)
	s.wantTies(s.wantCommitted(s.submit(intraday(time.Minute)), 4), 3)
	s.runFor(time.Second)
	s.cutOff(yonder, time.Second, time.Second)
	s.wantLatest(4, yonder)
	if s.loadGrid("north", "south", "west") == nil {
		t.Error("a grid without the area was accepted")
	}
}

func TestAnAreaThatNeverComesCanBeTakenOutOfTheGridAgain(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	s.cutOff(s.admit("yonder"), 10*time.Second, 10*time.Second)
	s.grow()
	s.wantRefused(s.submit(dayAhead(2*time.Second)), pb.Run_REFUSAL_DEADLINE, 1)
	if err := s.loadGrid("north", "south", "west"); err != nil {
		t.Fatal(err)
	}
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
	s.runFor(15 * time.Second)
}

func TestARunFromBeforeAnAreaJoinedTakesItInWhenOvertaken(t *testing.T) {
	for _, failover := range []bool{false, true} {
		s := newStory(t, 20)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
		s.admit("yonder")
		old := s.submit(dayAhead(10 * time.Minute))
		s.until(ordersRound(1), carryOn)
		s.grow()
		s.hire(s.north, 10*ms)
		s.workers[0].pausedUntil = s.now + time.Second // It has the old run's job.
		joining := s.submit(dayAhead(time.Minute))
		if failover {
			s.until(afterDecision, s.kill)
		}
		s.wantCommitted(joining, 2)
		s.wantTies(s.wantCommitted(old, 3), 3)
	}
}

func TestARestoredCoordinatorHearsAnAreaThatItsBackupLacks(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	restore := s.backUp(s.coordinator)
	yonder := s.admit("yonder")
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
	s.grow()

	// Only the new area hears that its first version was committed.
	run := s.submit(dayAhead(time.Minute))
	s.until(afterDecision, func(*leader) {
		for _, g := range []*group{s.north, s.south, s.west} {
			s.cutOff(g, restoreTakes, restoreTakes)
		}
	})
	s.wantCommitted(run, 3)
	s.wantLatest(3, yonder)
	restore()
	s.runFor(restoreTakes + 3*time.Second)
	s.wantLatest(3, s.groups()...)
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 4), 3) // although the grid is the backup's
}

func TestAnAreaOutsideTheGridDoesNotHideAVersionInDoubt(t *testing.T) {
	for before := range uint64(2) {
		t.Run(fmt.Sprint(before, " versions before"), func(t *testing.T) {
			s := newStory(t, 1)
			restore := s.backUp(s.coordinator)
			s.admit("yonder")
			if before > 0 {
				s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
			}
			run := s.submit(dayAhead(time.Minute))
			s.until(afterDecision, s.pauseFor(time.Minute))
			s.cutOffAll(time.Second)
			s.wantCommitted(run, before+1)
			restore()
			s.runFor(restoreTakes + 3*time.Second)
			s.wantVoid(before + 1)
			s.wantLatest([]uint64{0, 3}[before], s.groups()...) // With no version before, there is none to repeat.
			s.wantCommitted(s.submit(dayAhead(time.Minute)), before+3)
		})
	}
}

func TestSchedulesWithANewArea(t *testing.T) {
	simulateAll(t, *schedules/5, simulate, func(s *schedule) {
		yonder := s.admit("yonder")
		s.aftermath = s.now + 2*storm // No run need wait for its faults to end, but the audit must.
		s.sometime(storm/3, func() {
			_ = s.frontend(&process{}).LoadGrid(ctx, toy.Grid(s.areaNames()...))
			s.submissions = append(s.submissions, s.submit(dayAhead(time.Minute)))
		})
		for range 4 {
			s.sometime(storm, func() { _, _ = s.read(yonder) })
		}
		if s.chance(0.3) {
			s.planRestore(func() func() { return s.backUp(pick(&s.scheduler, s.coordinator, s.coordinator, yonder)) })
		}
	})
}
