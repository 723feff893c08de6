package daemon_test

import (
	"archive/zip"
	"cmp"
	"io/fs"
	"os"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// The file has the data directories that this package's cluster left at commit eb95a54, after the
// runs "first", "what-if" and "second", and with the run "open" undecided. Never make it anew with
// a later build: add another.
func TestTheStoresOfProtocolOneOpen(t *testing.T) {
	t.Parallel()
	stores, ctx := must(zip.OpenReader("testdata/stores-protocol-1.zip"))(t), t.Context()
	defer stores.Close()
	grid := toy.Grid("north", "south")
	c := serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(member replicatest.Member) {
		must(0, os.RemoveAll(member.DataDir))(t)
		must(0, os.CopyFS(member.DataDir, must(fs.Sub(stores, cmp.Or(member.Area, "coordinator")))(t)))(t)
		must(0, os.WriteFile(member.TLS.Trust+".group", nil, 0o600))(t) // The keys of its authorities were not kept, so all are new.
	})
	run := func(key string, fromPeriod uint32) *pb.Run {
		return c.outcome(c.submit(&pb.SubmitRunRequest{Key: key, Deadline: fiveMinutes, FromPeriod: fromPeriod}))
	}

	if second, open := run("second", 1), run("open", 0); second.Version != 2 || open.Outcome != pb.Run_OUTCOME_REFUSED {
		t.Errorf("the old keys give %v and %v", second, open)
	}
	for area, gateway := range c.gateways {
		first := &pb.GetPlanRequest{Of: &pb.GetPlanRequest_Version{Version: 1}}
		if plan := must(call(ctx, gateway, atGateway.GetPlan, first))(t); len(plan.Json) == 0 {
			t.Errorf("%s has lost its first plan", area)
		}
		must(call(ctx, gateway, atGateway.AcceptTies, &pb.AcceptTiesRequest{Grids: map[string]*pb.Grid{"": grid}}))(t)
	}
	// It takes the old grid, files, plans and warm start.
	if third := run("third", 2); third.Version != 3 {
		t.Errorf("the next run gives %v", third)
	}
}
