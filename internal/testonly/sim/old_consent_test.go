package sim

import (
	"strings"
	"testing"

	"tieline/internal/host/store"
)

func TestAnAreaThatLeftBeforeAnUpgradeMustAgreeAgainAfterItsReturn(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		s := newStory(t, 1)
		s.commit(1, 1)
		s.leave()
		s.commit(2, 2)
		s.wantLatest(2, s.west)
		if upgraded { // Earlier releases kept the consent when they installed a version without the area.
			s.west.write(store.Change{Put: []store.Entry{store.Counter("leaving", 1)}})
		}
		s.grow()
		s.commit(3, 3)
		s.wantLatest(3, s.west)
		switch err := s.loadGrid("north", "south"); {
		case err == nil && upgraded:
			t.Skip("known issue B331: the area was taken out on a consent from before the upgrade")
		case err == nil || !strings.Contains(err.Error(), "tieline leave"):
			t.Fatalf("no new consent was asked for: %v", err)
		}
	}
	t.Error("known issue B331 is gone: the old consent was used up")
}
