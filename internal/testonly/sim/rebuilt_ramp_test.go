package sim

import (
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

func TestARunFromPeriodZeroOfARebuiltVersionNeedsNoArchive(t *testing.T) {
	s := newStory(t, 1)
	s.coordinator.shelf = shelf{}
	s.elect(s.coordinator, 0)
	s.changeGrid(func(grid *pb.Grid) { grid.Ties[0].RampMw = grid.Ties[0].LimitMw })
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submitRolled(0), 2)
	s.wantCommitted(s.submitRolled(0), 3)
	s.archiveAllButTheLatest()
	restore := s.backUp(s.coordinator)
	s.wantCommitted(s.submit(backTo(2)), 4)
	s.wantLatest(4, s.groups()...)
	defer s.unmountArchive()()
	restore()
	s.runFor(restoreTakes + time.Minute)
	s.wantCommitted(s.submitRolled(0), 5)
	if carried := s.latestBase().Basis.GetCarried(); carried.GetVersion() != 1 {
		t.Errorf("version 5 started from %v", carried)
	}
}

// Only a version whose run went back, and that a restore has rebuilt from a certificate of before protocol 6, lacks the record.
func TestARunFromPeriodZeroNeedsNoArchiveForAVersionWithoutItsCarriedFlows(t *testing.T) {
	s := newStory(t, 1)
	s.coordinator.shelf = shelf{}
	s.elect(s.coordinator, 0)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submitRolled(0), 2)
	s.archiveAllButTheLatest()
	rebuilt := s.latestBase().Basis
	rebuilt.Carried, rebuilt.Grid.Ties[0].RampMw = nil, rebuilt.Grid.Ties[0].LimitMw
	s.coordinator.write(store.Change{Put: []store.Entry{store.Record("basis/000000000002", rebuilt), store.Record("grid/", rebuilt.Grid)}})
	mount := s.unmountArchive()
	run := s.await(s.submitRolled(0))
	if mount(); !strings.Contains(run.Reason, "archive") {
		t.Fatalf("known issue KH14 is gone, if this is version 3: %v", run)
	}
	s.wantCommitted(s.submitRolled(0), 3)
	if carried := s.latestBase().Basis.GetCarried(); carried.GetVersion() != 1 {
		t.Fatalf("version 3 started from %v", carried)
	}
	t.Skip("known issue KH14: If a restore rebuilds a version from before protocol 6 whose run went back, runs from period 0 need the archive.")
}
