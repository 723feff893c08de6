package gateway

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestOfAPlansInitialStateOnlyTheCarriedFlowsOnTheBriefsTiesCross(t *testing.T) {
	const plan = `{"flows": {"east": [1]}, "thermal": {"coal": {"mw": [2]}}, "initial": {"carried": %t,
		"flows": {"east": 3, "old": 4}, "thermal": {"coal": {"mw": 5}}, "series": {"lake": [6]}}}`
	ties := []*pb.Tie{{Name: "east"}, {Name: "coal"}, {Name: "lake"}}
	for carried, want := range map[bool]*pb.StartingFlows{false: {}, true: {Rolled: true, Flows: []*pb.Flow{{Tie: "east", Mw: []float64{3}}}}} {
		if got := startingFlowsOf(fmt.Appendf(nil, plan, carried), ties); !proto.Equal(got, want) {
			t.Errorf("the reply is %v, and not %v", got, want)
		}
	}
}
