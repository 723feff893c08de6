package coordinator

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

func TestAFounderThatHadLeftByTheBackupIsNotTakenForExpelledSince(t *testing.T) {
	ledger := publish.Ledger{Store: storetest.Memory{}}
	_, err := ledger.Store.Write(t.Context(), store.Change{Put: []store.Entry{
		{Key: store.RestoredKey}, store.Record(shapeKey, &pb.Grid{Areas: []string{"a", "b", "c"}}),
		store.Record(gridKey, &pb.Grid{Areas: []string{"a", "b"}, FormerAreas: []string{"c"}}),
	}})
	if err != nil {
		t.Fatal(err)
	}
	started, err := Start(t.Context(), Term{Ledger: ledger})
	if got := started.(*Recovery).remainingFounders(); err != nil || !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("got %v, %v", got, err)
	}
}
