package frontend

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

func TestOtherAreasCannotTellWhyAnAreaWouldStopARun(t *testing.T) {
	now, slot := pb.UpcomingRun_KIND_UNSPECIFIED, pb.UpcomingRun_KIND_DAY_AHEAD
	grid := oneTie("link", 100)
	grid.Ties[0].Reactance = new(0.1)
	want := &pb.Finding{Obstacle: &pb.Obstacle{Cause: pb.Obstacle_CAUSE_DECLINED, Area: "b"}, Reason: "b would decline a run"}
	for cause, verdict := range map[string]*pb.GridVerdict{
		"its ties":                     {Decline: &pb.Decline{Cause: pb.Decline_CAUSE_WIDER_LIMIT}},
		"its file":                     {UnfitFor: []pb.UpcomingRun_Kind{now, slot}},
		"its consent":                  {},
		"its consent and a later file": {UnfitFor: []pb.UpcomingRun_Kind{slot}},
	} {
		r := Readiness{&pb.GetReadinessResponse{Runs: []*pb.UpcomingRun{{StartUnixMs: 1}, {Kind: slot}}}, grid}
		r.AddVerdicts(map[string]*pb.GridVerdict{"a": {NeedsOutside: true}, "b": verdict}, nil)
		if told := FindingsFor("a", r.Findings); len(told) != 1 || !proto.Equal(told[0], want) {
			t.Errorf("for %s, another area is told %v", cause, told)
		}
	}
}
