package coordinator

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

func TestOnlyHoursThatAVersionHasPlannedCanBeKept(t *testing.T) {
	version := publish.Base{Version: &pb.Version{Key: &pb.PlanKey{StartUnixMs: midnight.UnixMilli()}}}
	for _, test := range []struct {
		start, now float64
		want       int
	}{{0, -1, 0}, {0, 2, 2}, {0, 2.1, 3}, {0, 9, 6}, {4, 4.5, 1}, {4, 9, 2}, {7, 9, 0}} {
		h := publish.HorizonOf(rampedGrid(nil), hour(test.start))
		if got := begun(h, version, hour(test.now).AsTime()); got != test.want {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}
