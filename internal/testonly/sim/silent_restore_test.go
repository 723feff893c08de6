package sim

import (
	"testing"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
)

// restoreWithoutTheNorth loses version 2 at the coordinator.
func (s *story) restoreWithoutTheNorth(goesOnFrom uint64) (latest uint64, err error) {
	s.commit(1, 1)
	restore := s.backUp(s.coordinator)
	s.commit(2, 2)
	s.runFor(time.Second)
	s.lose(s.north)
	s.north.write(store.Change{Put: []store.Entry{store.Counter("coordinator-epoch", 500)}}) // It alone heard the last leaders.
	s.kill(s.north.leader())
	restore()
	s.runFor(restoreTakes + 5*time.Minute)
	seen, err := s.latest(s.coordinator)
	s.bringBack(s.north)
	s.runFor(time.Minute)
	s.wantLatest(goesOnFrom, s.groups()...)
	s.commit(goesOnFrom+1, goesOnFrom+1)
	return seen.GetVersion(), err
}

// No version can commit without the south, which awaits no decision and has the north's only tie.
func TestARestoreGoesOnWithoutAnAreaThatCanKnowNoLaterVersion(t *testing.T) {
	if _, err := newStory(t, 1).restoreWithoutTheNorth(2); err != nil {
		t.Logf("a restore waits for every area: %v", err)
		t.Skip("known issue KH28: A restored coordinator waits for a silent area, even if the others know the latest version and have every tie.")
	}
	t.Error("known issue KH28 is gone: the coordinator answered without the north")
}

func TestARestoreWaitsForAnAreaThatMayHaveGoneOnAlone(t *testing.T) {
	s := newStory(t, 1)
	s.optIn(s.areas...)
	if latest, err := s.restoreWithoutTheNorth(3 + frozen.VoteLasts); err == nil {
		t.Errorf("it gave version %d", latest)
	}
}

func TestARestoreDoesNotUndoTheLeavingOfAnAreaThatIsSilent(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.wantLatest(1, s.groups()...)
	s.leave()
	s.lose(s.west)
	s.backUp(s.coordinator)()
	s.runFor(restoreTakes + 5*time.Minute)
	s.bringBack(s.west)
	s.runFor(time.Minute)
	s.wantTies(s.wantCommitted(s.submit(dayAhead(time.Minute)), 2), 1)
}
