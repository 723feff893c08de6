package sim

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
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
