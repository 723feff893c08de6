package ledger

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
)

// A year of hours on eight ties is a valid grid, and 32 such versions are more than a gateway takes in one message.
func TestAnAreaCanCatchUpWithLongVersions(t *testing.T) {
	const versions, gatewayTakes = 32, 16 << 20
	grid := &pb.Grid{Areas: []string{"a", "b"}, Ties: slices.Repeat([]*pb.Tie{{Name: "t", FromArea: "a", ToArea: "b"}}, 8)}
	flows := []*pb.Flow{{Tie: "t", Mw: make([]float64, 8760)}}
	ledger, change := Ledger{Store: storetest.Memory{}}, store.Change{Put: []store.Entry{store.Counter(publish.LatestKey, versions)}}
	for number := uint64(1); number <= versions; number++ {
		change.Put = append(change.Put, store.Record(publish.BasisKey(number), &records.Basis{Grid: grid}),
			store.Record(publish.VersionKey(number), &pb.Version{Number: number, Key: &pb.PlanKey{}, Flows: flows}))
	}
	if _, err := ledger.Store.Write(t.Context(), change); err != nil {
		t.Fatal(err)
	}
	for installed := uint64(0); installed < versions; {
		decisions, err := ledger.Decisions(t.Context(), "a", &pb.Inquiry{InstalledVersion: installed})
		if err != nil || len(decisions.Versions) == 0 || decisions.Versions[0].Number != installed+1 || proto.Size(decisions) > gatewayTakes {
			t.Fatalf("after version %d the reply has %d bytes (%v)", installed, proto.Size(decisions), err)
		}
		installed += uint64(len(decisions.Versions))
	}
}
