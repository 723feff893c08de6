package daemon_test

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/testonly/toy"
)

func TestAnAreaReadsOnlyItsOwnTiesAndADispatcherAll(t *testing.T) {
	grid := toy.Grid("north", "south", "west")
	grid.Ties[1].FlowT0Mw, grid.Ties[1].RampMw = new(7.0), []float64{4000, 4000, 4000}
	c, ctx := startCluster(t, toy.Method(1), 1, grid), t.Context()
	committed := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "a", Deadline: fiveMinutes}))
	whatIf := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "b", Deadline: fiveMinutes, WhatIf: true}))
	for caller, ties := range map[identity.Identity]int{
		{Area: "north", Role: identity.Operator, Name: "o"}: 1,
		{Role: identity.Dispatcher, Name: "d"}:              2,
	} {
		client, url := stamping{c.authorities.Credentials(caller).HTTPClient("")}, "https://"+c.addresses[""]
		coordinator, room := api.NewCoordinatorServiceClient(client, url), api.NewControlRoomServiceClient(client, url)
		want := func(call string, flows []*pb.Flow) {
			if len(flows) != ties || flows[0].Tie != "north-south" {
				t.Errorf("%s gives %s %v", call, caller, flows)
			}
		}
		for _, run := range []*pb.Run{committed, whatIf} {
			want("GetRun", must(coordinator.GetRun(ctx, &pb.GetRunRequest{Run: run.Id}))(t).Run.Flows)
			want("GetDetail", must(room.GetDetail(ctx, &pb.GetDetailRequest{Of: &pb.GetDetailRequest_Run{Run: run.Id}}))(t).Flows)
		}
		latest := must(room.GetDetail(ctx, &pb.GetDetailRequest{}))(t)
		want("GetDetail of a version", latest.Flows)
		if far := latest.Grid.Ties[1]; (far.FlowT0Mw != nil) != (ties == 2) || (far.RampMw != nil) != (ties == 2) {
			t.Errorf("%s is shown %v", caller, far)
		}
	}
}
