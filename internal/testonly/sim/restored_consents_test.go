package sim

import (
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/testonly/toy"
)

func TestARestoredAreaAnswersWhatIfsOnlyOnceItsFilesAndItsCapAreConfirmed(t *testing.T) {
	for first, name := range []string{"the files first", "the cap first"} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.operatorsTake = 1000 * time.Hour
			s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
			s.backUp(s.south)()
			s.runFor(restoreTakes + time.Minute)
			steps := []func() error{
				func() error { return s.reloadAndConfirm(s.south) },
				func() error { _, err := acceptance.CapWhatIfs(ctx, s.anyReplica(s.south), nil); return err },
			}
			s.must(steps[first])
			s.wantRefused(s.submit(whatIf(time.Minute)), []pb.Run_Refusal{pb.Run_REFUSAL_DECLINED, pb.Run_REFUSAL_FILES_UNCONFIRMED}[first], 1)
			s.must(steps[1-first])
			if run := s.await(s.submit(whatIf(time.Minute))); run.Outcome != pb.Run_OUTCOME_EVALUATED {
				t.Errorf("it ended as %v", run)
			}
		})
	}
}

func TestThePeriodsStayFixedThoughTheBackupIsOlderThanTheFirstRun(t *testing.T) {
	s := newStory(t, 1)
	restore := s.backUp(s.coordinator)
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 1)
	restore()
	s.runFor(restoreTakes + time.Minute)
	grid := toy.Grid(s.areaNames()...)
	grid.PeriodMinutes /= 4
	s.do(func() {
		if err := s.frontend(&process{}).LoadGrid(ctx, grid); err == nil || !strings.Contains(err.Error(), "must stay") {
			t.Errorf("loading shorter periods: %v", err)
		}
	})
	s.wantCommitted(s.submit(dayAhead(time.Minute)), 2)
}
