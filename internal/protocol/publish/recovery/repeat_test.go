package recovery

import (
	"testing"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

func TestARepeatHasTheSourcesOfItsPlan(t *testing.T) {
	p := past{}.then(founding, two, two)
	want := &records.Inputs{AreaGzip: []byte("the file"), Brief: &pb.Brief{Run: "the first"}}
	area := participant.Area{Name: "a", Store: storetest.Memory{publish.SourcesKey(1): store.Record(publish.SourcesKey(1), want)}}
	for _, base := range p[:1].backup(t).wantRecovered(t, Recollections{"a": p.voted("a"), "b": p.voted("b")}, p[:1], 2) {
		if err := area.Install(t.Context(), base.PartFor("a"), 3); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := area.Sources(t.Context(), 3, ""); !proto.Equal(got, want) {
		t.Errorf("got %v: %v", got, err)
	}
}
