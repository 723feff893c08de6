package sim

import (
	"strings"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/platform/migration"
	"tieline/internal/protocol/publish/archive"
)

func TestAnAreaThatLeftBeforeAnUpgradeMustAgreeAgainAfterItsReturn(t *testing.T) {
	s := newStory(t, 1)
	s.commit(1, 1)
	s.leave()
	s.commit(2, 2)
	s.wantLatest(2, s.west)
	// Earlier releases kept the consent when they installed a version without the area.
	s.west.write(store.Change{Put: []store.Entry{store.Counter("leaving", 1), store.Counter("format", 6)}})
	s.must(func() error {
		return migration.Run(ctx, archive.Archive{Store: s.anyReplica(s.west), Area: "west"}, nil, withoutPanics)
	})
	s.grow()
	s.commit(3, 3)
	s.wantLatest(3, s.west)
	if err := s.loadGrid("north", "south"); err == nil || !strings.Contains(err.Error(), "tieline leave") {
		t.Errorf("no new consent was asked for: %v", err)
	}
}
