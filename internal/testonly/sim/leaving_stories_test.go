package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/testonly/toy"
)

// leave takes the west out of the grid, as its operator and then a dispatcher would.
func (s *story) leave() {
	s.do(func() {
		for s.gateway(s.west).Leave(ctx) != nil {
			s.sleep(pollEvery)
		}
	})
	s.promises.left[s.west.area] = true
	if err := s.loadGrid("north", "south"); err != nil {
		s.t.Fatal(err)
	}
}

func TestAnAreaThatHasLeftNeverGivesAnOldVersionAsTheLatest(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	if err := s.loadGrid("north", "south"); !strings.Contains(fmt.Sprint(err), "tieline leave") {
		t.Errorf("the area was taken out without its agreement: %v", err)
	}
	s.leave()
	s.cutOff(s.west, 20*time.Second, 20*time.Second)
	s.do(func() {
		if _, err := s.frontend(&process{}).Submit(ctx, intraday(time.Minute)); !strings.Contains(fmt.Sprint(err), "has left") {
			t.Errorf("a run may keep flows to an area that has left: %v", err)
		}
	})
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 2), 1)
	s.wantCommitted(s.submit(intraday(time.Minute)), 3)
	s.wantNoAnswer(s.west)
	s.runFor(25 * time.Second)
	s.wantLatest(3, s.groups()...)

	s.grow()
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 4), 2)
}

func TestAnAreaCanLeaveWhileItHoldsAPreparedPlanForTheFirstVersion(t *testing.T) {
	s := newStory(t, 1)
	run := s.submit(dayAhead(time.Minute))
	s.until(func(at step) bool { return at.area == "west" && at.report.GetVote() != 0 }, func(*leader) { s.cutOff(s.north, time.Second, time.Second) })
	s.leave()
	s.wantCommitted(run, 1)
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 2), 1)
}

func TestARestoredCoordinatorNeedsNoAreaThatHasLeft(t *testing.T) {
	for _, expelled := range []bool{false, true} {
		s := newStory(t, 1)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
		restore := s.backUp(s.coordinator)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
		s.leave()
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 3)
		s.runFor(time.Second)
		if expelled {
			s.expelled = []string{"west"}
			s.cutOff(s.west, restoreTakes+10*time.Second, restoreTakes+10*time.Second)
		}
		restore()
		s.runFor(restoreTakes + 3*time.Second)
		s.wantLatest(3, s.coordinator)
		s.runFor(10 * time.Second)
	}
}

func TestAnAreaThatHasLeftDoesNotHideAVersionInDoubt(t *testing.T) {
	s := newStory(t, 1)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	restore := s.backUp(s.coordinator)
	s.leave()
	run := s.submit(dayAhead(time.Minute))
	s.until(afterDecision, s.pauseFor(time.Minute))
	s.cutOffAll(time.Second)
	s.wantCommitted(run, 2)
	restore()
	s.runFor(restoreTakes + 3*time.Second)
	s.wantLatest(3, s.groups()...)
}

func TestSchedulesWithAnAreaThatLeaves(t *testing.T) {
	simulateAll(t, *schedules/10, simulate, func(s *schedule) {
		leaver, staying := s.areas[len(s.areas)-1], s.areaNames()[:len(s.areas)-1]
		if len(staying) < 2 { // The checks know an area by its ties.
			return
		}
		s.aftermath = s.now + 2*storm // No run need wait for its faults to end, but the audit must.
		s.sometime(storm/2, func() {
			s.promises.left[leaver.area] = true
			_ = s.gateway(leaver).Leave(ctx)
			_ = s.frontend(&process{}).LoadGrid(ctx, toy.Grid(slices.Clone(staying)...))
			s.submissions = append(s.submissions, s.submit(dayAhead(time.Minute)))
		})
		for range 4 {
			s.sometime(storm, func() { _, _ = s.read(leaver) })
		}
		if s.chance(0.3) {
			s.planRestore(func() func() { return s.backUp(s.coordinator) })
		}
	})
}

// An area cannot tell its expulsion from a cut link, during which it promises to go on answering.
func TestAnAreaIsRemovedWithoutItsConsentOnlyOnceItIsFenced(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.cutOff(s.west, 30*time.Second, 30*time.Second)
	remove := func(trusted []string, fenced ...string) (err error) {
		frontend := s.frontend(&process{})
		frontend.TrustedAreas = func() []string { return trusted }
		s.do(func() { err = frontend.LoadGrid(s.dated(), toy.Grid("north", "south"), fenced...) })
		return err
	}
	others := []string{"north", "south"}
	for _, err := range []error{remove(others), remove(others, "north"), remove(s.areaNames(), "west")} {
		if !strings.Contains(fmt.Sprint(err), "--fenced west") {
			t.Errorf("got %v", err)
		}
	}
	s.wantLatest(1, s.west)

	s.do(func() { _ = s.gateway(s.west).Leave(ctx) }) // It cannot tell the coordinator, but it has stopped answering alone.
	s.promises.left[s.west.area] = true
	if err := remove(others, "west"); err != nil {
		t.Fatal(err)
	}
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
	s.wantNoAnswer(s.west)
	if !slices.ContainsFunc(s.coordinator.entries, func(e store.Entry) bool {
		return strings.Contains(string(e.Value), "fenced areas without their consent: west")
	}) {
		t.Error("the statement is not in the audit log")
	}
	s.runFor(40 * time.Second)
	s.wantLatest(2, s.west)
}

func TestAnAreaThatIsRestoredFromBeforeItAgreedToLeaveDoesNotAnswerAlone(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	restore := s.backUp(s.west)
	s.leave()
	restore()
	s.runFor(restoreTakes + 5*time.Second)
	s.wantLatest(1, s.west)
	s.awaitOperators()

	s.cutOff(s.west, 20*time.Second, 20*time.Second)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
	s.wantNoAnswer(s.west)
	s.runFor(25 * time.Second)
}

func TestANewcomerThatHasForgottenThatItAgreedToLeaveDoesNotAnswerAlone(t *testing.T) {
	for _, restored := range []bool{true, false} {
		s := newStory(t, 1)
		s.commit(1, 1)
		yonder := s.admit("yonder")
		s.runFor(3 * time.Second)
		s.grow()
		restore := s.backUp(yonder)
		s.must(func() error { return s.gateway(yonder).Leave(ctx) })
		s.promises.left[yonder.area] = true
		if restored {
			restore()
		} else { // as a new store would be
			yonder.write(store.Change{Delete: []store.Span{store.Key("leaving"), store.Key("installed"), store.Under("version/")}})
		}
		s.runFor(restoreTakes + 5*time.Second)
		s.awaitOperators()
		s.commit(2, 2)

		s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, toy.Grid("north", "south", "west")) })
		s.cutOff(yonder, 20*time.Second, 20*time.Second)
		s.wantCommitted(s.submit(dayAhead(time.Minute)), 3)
		s.wantNoAnswer(yonder)
		s.runFor(25 * time.Second)
	}
}

func TestTheNewStoreOfAnAreaThatHasReturnedAnswersAloneAgain(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.leave()
	s.commit(2, 2)
	s.west.write(store.Change{Delete: []store.Span{store.Key("leaving")}}) // As a new store would lack it.
	s.wantLatest(2, s.west)
	s.grow()
	s.commit(3, 3)
	s.cutOff(s.west, time.Second, time.Second)
	s.wantLatest(3, s.west)
	s.runFor(2 * time.Second)
}

// Such a store has no version to catch up with.
func TestAStoreThatIsReplacedBeforeTheFirstVersionLearnsThatItsAreaAgreedToLeave(t *testing.T) {
	s := newStory(t, 1)
	s.must(func() error { return s.gateway(s.west).Leave(ctx) })
	s.promises.left[s.west.area] = true
	s.west.write(store.Change{Delete: []store.Span{store.Key("leaving")}}) // As a new store would lack it.
	s.commit(1, 1)

	s.must(func() error { return s.frontend(&process{}).LoadGrid(ctx, toy.Grid("north", "south")) })
	s.cutOff(s.west, 20*time.Second, 20*time.Second)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
	s.wantNoAnswer(s.west)
	s.runFor(25 * time.Second)
}

func TestOnlyAnAreaThatHadLeftEndsARestoreWithoutTheCoordinator(t *testing.T) {
	for _, hadLeft := range []bool{true, false} {
		s, far, _ := withAFarTie(t)
		if hadLeft {
			for _, g := range far {
				s.must(func() error { return s.gateway(g).Leave(ctx) })
			}
			if err := s.loadGrid("north", "south"); err != nil {
				t.Fatal(err)
			}
			s.commit(3, 3)
			s.wantLatest(3, far...)
		}
		s.lose(far[0])
		s.backUp(far[0])()
		s.runFor(restoreTakes + 5*time.Second)
		var restored bool
		s.must(func() error {
			area := s.gateway(far[0])
			area.Store = replica{s.world, far[0], far[0].life, nil} // as its leader has it
			return errors.Join(area.ReconcileAsFormer(ctx), store.Read(ctx, area.Store, store.Has(store.RestoredKey, &restored)))
		})
		if s.wantNoAnswer(far[0]); restored == hadLeft {
			t.Errorf("having left is %v, and waiting %v", hadLeft, restored)
		}
		s.bringBack(far[0])
	}
}

func TestAnAreaThatHasReturnedEndsNoRestoreWithoutTheCoordinator(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.leave()
	s.commit(2, 2)
	s.wantLatest(2, s.west)
	restore := s.backUp(s.west)
	s.grow()
	s.commit(3, 3)
	s.wantLatest(3, s.west)
	s.lose(s.west)
	restore()
	s.runFor(restoreTakes + 5*time.Second)
	var waits bool
	s.must(func() error {
		area := s.gateway(s.west)
		area.Store = replica{s.world, s.west, s.west.life, nil} // as its leader has it
		return errors.Join(area.ReconcileAsFormer(ctx), store.Read(ctx, area.Store, store.Has(store.RestoredKey, &waits)))
	})
	s.wantNoAnswer(s.west)
	s.bringBack(s.west)
	s.runFor(30 * time.Second)
	s.wantLatest(3, s.west)
	if waits || t.Failed() {
		t.Fatal("known issue B2974 is gone, or its story has broken")
	}
	t.Skip("known issue B2974: If an area has left and returned, and is restored from a backup of the time between while the " +
		"coordinator is silent, its restore ends without any comparison. Take a backup after the return.")
}
