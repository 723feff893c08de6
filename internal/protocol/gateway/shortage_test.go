package gateway

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestShortagesLeaveOutThePastAndRounding(t *testing.T) {
	got := shortagesOf([]byte(`{"shed_mw": [90, 0, 20, 0.001, 5], "reserve_short_mw": [7, 0, 0, 0, 0]}`), 1)
	if want := (&pb.Shortage{Periods: []uint32{2, 4}, PeakMw: 20}); !proto.Equal(got.Shed, want) || got.ReserveShort != nil {
		t.Errorf("the shortages are %v", got)
	}
}
