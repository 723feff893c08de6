package publish

import (
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

func TestARepeatHasTheSourcesOfItsPlan(t *testing.T) {
	p := past{}.then(founding, two, two)
	want := &records.Inputs{AreaGzip: []byte("the file"), Brief: &pb.Brief{Run: "the first"}}
	area := Area{Name: "a", Store: storetest.Memory{sourcesKey(1): store.Record(sourcesKey(1), want)}}
	for _, base := range p[:1].backup(t).wantRecovered(t, Recollections{"a": p.voted("a"), "b": p.voted("b")}, p[:1], 2) {
		if err := area.install(t.Context(), base.partFor("a"), 3); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := area.Sources(t.Context(), 3, ""); !proto.Equal(got, want) {
		t.Errorf("got %v: %v", got, err)
	}
}
