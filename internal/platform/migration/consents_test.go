package migration

import (
	"context"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/audit"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/participant"
)

func TestAnUpgradedAreaDoesNotRepeatItsOldConsentToLeave(t *testing.T) {
	o, consents := newOld(t, "west"), []bool(nil)
	o.put(store.Counter("leaving", 1), store.Entry{Key: "member"}, store.Counter(formatKey, 6))
	o.migrate()
	area := participant.Area{Store: o.Memory, Inquire: func(_ context.Context, inquiry *pb.Inquiry) (*pb.Decisions, error) {
		consents = append(consents, inquiry.Leaving)
		return &pb.Decisions{}, nil
	}}
	_, err := area.Latest(t.Context()) // It must still ask.
	must(t, err)
	if must(t, area.Leave(t.Context())); !slices.Equal(consents, []bool{false, true}) {
		t.Errorf("a read and a new consent said %v", consents)
	}
}

func TestOnlyTheConsentOfAnAreaThatHasReturnedIsDropped(t *testing.T) {
	o := newOld(t, "")
	o.put(store.Counter(formatKey, 6))
	grid := &pb.Grid{Areas: []string{"north", "south", "west"}, LeavingAreas: []string{"south", "west"}}
	texts := slices.Repeat([]string{"loaded grid.json"}, audit.MostListed)
	for i, text := range slices.Concat([]string{"west is ready to leave"}, texts, []string{"west is ready to leave", "south is ready to leave"}) {
		_, err := audit.Write(t.Context(), o.Memory, store.Change{Put: []store.Entry{store.Record(gridKey, grid)}}, audit.Files("revision %d of the grid: %s", i+1, text))
		must(t, err)
	}
	o.migrate()
	if must(t, store.Read(t.Context(), o.Memory, store.One(gridKey, &grid))); !slices.Equal(grid.LeavingAreas, []string{"south"}) {
		t.Errorf("%q may be taken out", grid.LeavingAreas)
	}
}
