package method

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

// Both ends ramp from a past of their own that is above the published 100 MW, as workers of protocol 3 do.
func TestTheScheduleKeepsTheRampFromThePublishedFlow(t *testing.T) {
	tie := &pb.Tie{FromArea: "a", ToArea: "b", LimitMw: []float64{500}, ReverseLimitMw: []float64{500}, RampMw: []float64{50}, FlowT0Mw: proto.Float64(100)}
	m := newMarket(coupling.New(&pb.Grid{Periods: 1, Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}, 0))
	m.setFlows(table.Table{{150}})
	for mw, want := range map[float64]bool{150.2: true, 150.3: false} {
		meansMW := table.Table{{mw}}
		m.Areas[0].Latest.ExportsMW, m.Areas[1].Latest.ExportsMW = table.Table{{mw}}, table.Table{{-mw}}
		if kept := m.keepRampsAndLimits(meansMW); kept != want || kept && meansMW[0][0] != 150 {
			t.Errorf("with both ends at %v MW: %v, %v", mw, kept, meansMW)
		}
	}
}
