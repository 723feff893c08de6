package daemon_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/identity/identitytest"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/testonly/toy"
)

func TestAFollowerRelaysForTheAreaThatCallsItAndNoOther(t *testing.T) {
	c := &cluster{TB: t, authorities: identitytest.New(t, "north", "south"), stop: map[[2]string]func(){}, addresses: map[string]string{}}
	members := replicatest.Coordinator(t, c.authorities, 3)
	c.serve(members, toy.Method(1), func(replicatest.Member) {})
	dispatcher := dial(c, members, identity.Dispatcher, api.NewCoordinatorServiceClient)
	north := c.authorities.Credentials(identity.Identity{Area: "north", Role: identity.Gateway, Name: "g"})

	// attend replies to agendas through a follower, as the north, while it claims to be the south.
	attend := func(ctx context.Context) (attending []string, err error) {
		status := must(call(ctx, dispatcher, atCoordinator.GetStatus, &pb.GetStatusRequest{}))(t)
		follower := members[slices.IndexFunc(members, func(m replicatest.Member) bool { return m.Name != status.Leader })]
		ctx, claim := connect.NewClientContext(ctx)
		claim.RequestHeader().Set("Tieline-Relayed-For", identity.Identity{Area: "south", Role: identity.Gateway, Name: "g"}.String())
		wire, err := api.NewBorderServiceClient(stamping{north.HTTPClient("")}, "https://"+follower.Self().API).Relay(ctx)
		for err == nil && len(status.AttendingAreas) == 0 {
			var agenda *pb.Instruction
			if agenda, err = wire.Receive(); err == nil {
				err = wire.Send(&pb.Report{Epoch: agenda.Epoch, Sequence: agenda.Sequence, Body: &pb.Report_Receipt{Receipt: &pb.Receipt{}}})
				status = must(call(t.Context(), dispatcher, atCoordinator.GetStatus, &pb.GetStatusRequest{}))(t)
			}
		}
		return status.AttendingAreas, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	attending, err := attend(ctx)
	for connect.CodeOf(err) == connect.CodeUnavailable && ctx.Err() == nil { // The leader has changed.
		attending, err = attend(ctx)
	}
	if err != nil || !slices.Equal(attending, []string{"north"}) {
		t.Errorf("got %v, %v", attending, err)
	}
}
