package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// A rebuilt version does not record the flows before its horizon, and the versions that have them may be archived.

func (s *story) latestBase() (base publish.Base) {
	s.must(func() (err error) { base, err = s.ledger().LatestBase(ctx); return err })
	return base
}

func (s *story) archiveAllButTheLatest() {
	for moved := true; moved; {
		s.do(func() {
			moved, _ = s.anyReplica(s.coordinator).(archive.Archive).MoveOne(ctx, 1, archive.Alone, ledger.KeptCarried)
		})
	}
}

// unmountArchive also ends the term of the leader, which remembers what it has read.
func (s *story) unmountArchive() (mount func()) {
	unmounted := maps.Clone(s.coordinator.shelf)
	clear(s.coordinator.shelf)
	s.kill(s.coordinator.leader())
	return func() {
		maps.Copy(s.coordinator.shelf, unmounted)
		s.runFor(10 * time.Second)
	}
}

func (s *story) submitRolled(from uint32) *submission {
	request := startingAt(dawn.Add(time.Hour))
	request.FromPeriod = from
	return s.submit(request)
}

func TestARunFromPeriod0DoesNotNeedTheArchive(t *testing.T) {
	s := newStory(t, 1)
	s.coordinator.shelf = shelf{}
	s.elect(s.coordinator, 0)
	restore := s.backUp(s.coordinator)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submitRolled(0), 2)
	s.wantCommitted(s.submitRolled(0), 3)
	s.wantLatest(3, s.groups()...)
	restore()
	s.runFor(restoreTakes + 10*time.Second)
	s.archiveAllButTheLatest()
	defer s.unmountArchive()()

	s.wantCommitted(s.submitRolled(1), 4)
	s.wantCommitted(s.submitRolled(0), 5)
	if carried := s.latestBase().Basis.GetCarried(); carried.GetVersion() != 1 {
		t.Errorf("without the archive, version 5 started from %v", carried)
	}
}

// This takes a rebuilt version whose run went back to an archived one.
func TestARampWhoseStartIsOnlyInAMissingArchiveIsNeverGuessed(t *testing.T) {
	s := newStory(t, 1)
	s.coordinator.shelf = shelf{}
	s.elect(s.coordinator, 0)
	s.wantCommitted(s.submit(startingAt(dawn)), 1)
	s.wantCommitted(s.submitRolled(0), 2)
	s.archiveAllButTheLatest()
	latest := s.latestBase()
	grid, tie := latest.Basis.Grid, latest.Basis.Grid.Ties[0]
	latest.Basis.Carried, tie.RampMw = nil, tie.LimitMw
	s.must(func() error {
		_, err := s.ledger().Store.Write(ctx, store.Change{Put: []store.Entry{store.Record("basis/000000000002", latest.Basis), store.Record("grid/", grid)}})
		return err
	})
	mount := s.unmountArchive()

	run := s.await(s.submitRolled(0))
	if run.Outcome != pb.Run_OUTCOME_REFUSED || !strings.Contains(run.Reason, "archive") || took(run) > 20*time.Second {
		t.Error(run)
	}
	s.wantCommitted(s.submitRolled(1), 3)
	mount()
	s.wantCommitted(s.submitRolled(0), 4)
	if carried := s.latestBase().Basis.GetCarried(); carried.GetVersion() != 1 {
		t.Errorf("version 4 started from %v", carried)
	}
}
