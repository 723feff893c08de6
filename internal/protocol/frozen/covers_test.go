package frozen

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestAFrozenFlowKeepsTheEmergencyLimitOfAnAreasOnlyTie(t *testing.T) {
	const hourMS, start = 3_600_000, 86_400_000
	key := &pb.PlanKey{StartUnixMs: start, PeriodMs: hourMS}
	for name, c := range map[string]struct {
		confirmedMW, runMW []float64
		shift              int64
		gap                string
	}{
		"lowered below the flow": {[]float64{400, 400}, []float64{400, 150}, 0, "emergency limit of 150"},
		"lowered in the tail":    {[]float64{400, 400}, []float64{400, 150}, 1, "emergency limit of 150"},
		"new":                    {nil, []float64{150, 150}, 0, "emergency limit of 150"},
		"lowered to the flow":    {[]float64{400, 400}, []float64{300, 300}, 0, "<nil>"},
		"confirmed beyond it":    {[]float64{150, 150}, []float64{150, 150}, 1, "<nil>"},
		"taken away":             {[]float64{400, 400}, nil, 0, "<nil>"},
	} {
		tie := &pb.Tie{Name: "link", Reactance: new(0.1), LimitMw: []float64{300, 300}, ReverseLimitMw: []float64{300, 300}, EmergencyLimitMw: c.confirmedMW}
		today := proto.CloneOf(tie)
		today.EmergencyLimitMw = c.runMW
		flows := []*pb.Flow{{Tie: "link", Mw: []float64{300, -300}, TailMw: []float64{300}}}
		confirmed := Confirmed{Version: 1, Horizon: key, Ties: []*pb.Tie{tie}, Flows: flows, Vote: NewVote("north", key, 0, 2, 1)}
		run := Run{Horizon: &pb.PlanKey{StartUnixMs: start + c.shift*hourMS, PeriodMs: hourMS}, Ties: []*pb.Tie{today}, Absent: true}
		if got := fmt.Sprint(Covers(confirmed, run)); !strings.Contains(got, c.gap) {
			t.Errorf("%s: got %s", name, got)
		}
	}
}
