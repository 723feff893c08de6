package sim

import (
	"testing"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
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
