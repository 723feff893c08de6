package sim

import (
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/archive"
)

func TestAnAreaThatHadNotVotedDoesNotAnswerAloneOnceARestoreHasPassedANumberOver(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.wantLatest(1, s.groups()...)
	s.backUp(s.coordinator)()
	vote := &records.Prepared{Holding: &pb.Holding{Version: &pb.Version{Key: &pb.PlanKey{Run: "lost", BaseVersion: 1}}}}
	for _, voter := range []*group{s.south, s.west} {
		voter.write(store.Change{Put: []store.Entry{store.Record("prepared/lost/1", vote)}})
	}
	s.until(writes(startWrite, "version/"), func(*leader) { s.lose(s.north) })
	s.runFor(time.Minute)
	s.wantLatest(3, s.coordinator)
	if seen, err := s.latest(s.north); err == nil {
		t.Errorf("the north gives version %d", seen.Version)
	}
	s.bringBack(s.north)
	s.runFor(time.Minute)
	s.wantLatest(3, s.groups()...)
}

// restoreGivingUp finds the areas intact, as they seem once an earlier restore has reconciled them.
func (s *story) restoreGivingUp(through uint64) {
	s.lose(s.north)
	s.backUp(s.coordinator)()
	s.runFor(restoreTakes + time.Second)
	s.coordinator.order(&records.RestoreOrders{GiveUpThrough: &through})
	s.bringBack(s.north)
	s.runFor(time.Minute)
}

func TestNumbersAreGivenUpEvenIfTheAreasSeemIntact(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.wantLatest(1, s.groups()...)
	s.restoreGivingUp(250)
	s.wantVoid(250)
	s.wantLatest(252, s.groups()...)
	s.commit(253, 253)
}

func TestARestoreThatKnowsNoVersionPublishesNone(t *testing.T) {
	s := newStory(t, 1)
	s.runFor(5 * time.Second)
	s.restoreGivingUp(3)
	s.wantLatest(0, s.groups()...)
	wantNext := func(want uint64) {
		s.do(func() {
			for _, versions := range []archive.Versions{s.ledger(), s.gateway(s.north)} {
				if next, err := archive.Next(ctx, versions, 3); err != nil || next.GetVersion() != want {
					t.Errorf("a follower gets %v: %v", next, err)
				}
			}
		})
	}
	wantNext(0)
	s.lose(s.north)
	if run := s.await(s.submit(dayAhead(10 * time.Second))); run.Outcome != pb.Run_OUTCOME_REFUSED || run.LatestVersion != 0 {
		t.Errorf("a run without the north gives %v", run)
	}
	s.bringBack(s.north)
	s.commit(6, 6)
	wantNext(6)
}
