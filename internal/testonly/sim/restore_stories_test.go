package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

func TestARestoredCoordinatorRecoversItsVersionsFromTheAreas(t *testing.T) {
	const versions = 40 // More than one message's worth.
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	restore := s.backUp(s.coordinator)
	for version := uint64(2); version <= versions; version++ {
		s.kill(s.coordinator.leader())
		s.wantCommitted(s.submit(dayAhead(time.Minute)), version)
	}
	lostEpoch := s.coordinator.epoch

	restore()
	s.cutOff(s.west, 2*restoreTakes, 0)
	s.runFor(2*restoreTakes - time.Second)
	s.wantNoAnswer(s.coordinator) // West might have a version that the others lack.

	s.wantCommitted(s.submit(intraday(time.Minute)), versions+1)
	if s.coordinator.epoch <= lostEpoch {
		t.Errorf("epoch %d is not above %d", s.coordinator.epoch, lostEpoch)
	}
}

func TestARestoredCoordinatorPassesOverAVersionInDoubt(t *testing.T) {
	s := newStory(t, 1)
	first := s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	restore := s.backUp(s.coordinator)

	// Version 2 is committed and read, and the coordinator is lost before any area hears of it.
	run := s.submit(dayAhead(time.Minute))
	s.until(afterDecision, s.pauseFor(time.Minute))
	s.cutOffAll(time.Second)
	s.wantCommitted(run, 2)
	restore()

	// North installs the void version and its successor one at a time, and is stopped between them.
	s.until(func(at step) bool { return at.leader.group == s.north && writes(endWrite, "installed")(at) }, s.pauseFor(time.Second))
	s.wantLatest(3, s.groups()...)
	var err error
	s.do(func() { _, err = s.schedule(s.north, 2) })
	if latest, _ := s.latest(s.coordinator); !errors.Is(err, publish.ErrNotFound) || !slices.Equal(latest.Flows[0].Mw, first.Flows[0].Mw) {
		t.Errorf("version 2 should be void (%v) and version 3 repeat version 1: %v", err, latest)
	}
	s.wantCommitted(s.submit(intraday(time.Minute)), 4)
}

func TestASecondRestoreKeepsARepeatThatOneAreaHasInstalled(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	s.submit(dayAhead(time.Minute))
	s.until(ordersPrepare, carryOn)
	restore := s.backUp(s.coordinator)
	s.until(beforeDecision, func(*leader) { restore() })

	s.until(afterDecision, func(*leader) { // Version 2 is void, and 3 repeats 1. Only north will hear.
		s.cutOff(s.south, restoreTakes, restoreTakes)
		s.cutOff(s.west, restoreTakes, restoreTakes)
	})
	s.runFor(2 * time.Second)
	s.wantLatest(3, s.north)
	restore()
	s.runFor(restoreTakes + 3*time.Second)
	s.wantLatest(3, s.groups()...)
}

func (s *story) cutOffAll(d time.Duration) {
	for _, g := range s.areas {
		s.cutOff(g, d, d)
	}
}

func TestARestoredCoordinatorRefusesTheRunsThatItsBackupHasOpen(t *testing.T) {
	s := newStory(t, 50)
	run := s.submit(dayAhead(time.Minute))
	s.until(ordersRound(25), carryOn)
	s.backUp(s.coordinator)()
	s.wantRefused(run, pb.Run_REFUSAL_COORDINATOR_FAILED, 0)
}

func TestARestoredGatewayAnswersNothingUntilItIsReconciled(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	restore := s.backUp(s.south)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)

	restore()
	s.cutOff(s.south, 2*restoreTakes, 2*restoreTakes)
	s.runFor(2*restoreTakes - time.Second)
	s.wantNoAnswer(s.south)
	s.runFor(2 * time.Second)
	s.wantLatest(2, s.south)

	// Its plan for version 2 was nowhere else, so it has no past to keep until a day-ahead run.
	s.wantRefused(s.submit(intraday(time.Minute)), pb.Run_REFUSAL_BAD_INPUT, 2)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 3)
}

func TestARestoredGatewayMayHaveForgottenItsVote(t *testing.T) {
	s := newStory(t, 1)
	restore := s.backUp(s.south)
	run := s.submit(dayAhead(time.Minute))
	s.until(beforeDecision, func(*leader) { s.stall = 2 * restoreTakes })
	restore()
	s.runFor(restoreTakes + 2*time.Second)
	s.wantLatest(0, s.south)

	s.cutOff(s.south, restoreTakes, restoreTakes)
	s.wantCommitted(run, 1)
	s.wantNoAnswer(s.south)
}

func TestGroupsAreRestoredTogether(t *testing.T) {
	t.Run("all, from backups of the same version", func(t *testing.T) {
		s := newStory(t, 1)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
		for _, g := range s.groups() {
			s.backUp(g)()
		}
		s.runFor(restoreTakes + 3*time.Second)
		s.wantCommitted(s.submit(intraday(time.Minute)), 2)
	})
	t.Run("the coordinator and an area, whose neighbours know all its ties", func(t *testing.T) {
		s := newStory(t, 1)
		restoreCoordinator, restoreSouth := s.backUp(s.coordinator), s.backUp(s.south)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
		restoreCoordinator()
		restoreSouth()
		s.runFor(restoreTakes + 3*time.Second)
		s.wantLatest(1, s.groups()...)
	})
}

// No replica should ever give such an answer. If one does, the harm must end with it.
func TestAnAreaThatIsOnceToldAnOldVersionDoesNotStayAhead(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	s.runFor(time.Second)
	s.north.misledUntil = s.now + 5*time.Second
	north := s.north.leader().gateway
	north.Receive(&pb.Instruction{Epoch: s.coordinator.leader().epoch, Body: &pb.Instruction_Agenda{Agenda: &pb.Agenda{}}})
	s.runFor(3 * time.Second)
	if north.Ahead() == nil {
		t.Fatal("north was not misled")
	}
	s.runFor(10 * time.Second)
	s.wantCommitted(s.submit(intraday(time.Minute)), 2)
}

func TestACoordinatorThatIsFoundedAnewIsToldThatTheAreasAreAhead(t *testing.T) {
	for name, failovers := range map[string]int{"in a later epoch": 0, "in the same epoch": 1, "in an earlier epoch": 3} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			restore := s.backUp(s.coordinator)
			for range failovers {
				s.kill(s.coordinator.leader())
				s.runFor(3 * time.Second)
			}
			s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
			s.runFor(2 * time.Minute) // The new coordinator's sequence will be behind as well.

			restore()
			s.coordinator.write(store.Change{Delete: []store.Span{store.Key(store.RestoredKey)}})
			s.runFor(restoreTakes + 10*time.Second)
			run := s.wantRefused(s.submit(dayAhead(time.Minute)), pb.Run_REFUSAL_COORDINATOR_FAILED, 0)
			if err := s.north.leader().gateway.Ahead(); !errors.Is(err, publish.ErrAhead) || !strings.Contains(run.Reason, "founded anew") {
				t.Errorf("north says %v, and the run %q", err, run.Reason)
			}

			s.backUp(s.coordinator)()
			s.runFor(restoreTakes + 3*time.Second)
			s.wantCommitted(s.submit(intraday(time.Minute)), 2)
			if err := s.north.leader().gateway.Ahead(); err != nil {
				t.Errorf("north still says %v", err)
			}
		})
	}
}

func TestARestoredGroupPublishesNothingUntilItsFilesAreConfirmed(t *testing.T) {
	for name, index := range map[string]int{"the coordinator": 0, "south": 2} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.operatorsTake = 1000 * time.Hour
			s.startTimetable()
			lost := s.groups()[index]
			restore := s.backUp(lost)
			s.must(s.reviseGrid)
			s.must(func() error { return s.loadArea(s.south) })
			s.runTo(period + time.Second)
			s.wantLatest(1, s.groups()...)

			restore()
			s.runFor(restoreTakes + 2*day)
			s.wantLatest(1, s.groups()...)
			slots := s.auditSlots()
			if last := slots[len(slots)-2]; last.State != pb.Slot_STATE_REFUSED || !strings.HasPrefix(last.Reason, name+" was restored") {
				t.Errorf("a slot ended as %v", last)
			}
			s.wantRefused(s.submit(dayAhead(time.Minute)), pb.Run_REFUSAL_FILES_UNCONFIRMED, 1)
			if lost != s.coordinator {
				s.wantRefused(s.submit(whatIf(time.Minute)), pb.Run_REFUSAL_FILES_UNCONFIRMED, 1)
			} else if run := s.await(s.submit(whatIf(time.Minute))); run.Outcome != pb.Run_OUTCOME_EVALUATED {
				t.Errorf("a what-if publishes nothing anyway, but ended as %v", run)
			}

			s.must(func() error { return s.reloadAndConfirm(lost) })
			s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
		})
	}
}

func TestARunThatWasSubmittedOnTheBackupsGridStaysRefused(t *testing.T) {
	s := newStory(t, 1)
	s.operatorsTake = 1000 * time.Hour
	s.backUp(s.coordinator)()
	s.runFor(restoreTakes + 3*time.Second)
	s.pause(s.coordinator.leader(), 2*time.Second)
	run := s.submit(dayAhead(time.Minute))
	s.runFor(time.Second)
	s.must(func() error { return s.reloadAndConfirm(s.coordinator) })
	s.wantRefused(run, pb.Run_REFUSAL_FILES_UNCONFIRMED, 0)
}
