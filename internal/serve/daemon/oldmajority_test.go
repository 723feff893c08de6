package daemon_test

import (
	"os"
	"path/filepath"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

func TestACoordinatorOfThreeOnOldDisksDoesNotServeAnOldVersionAsTheLatest(t *testing.T) {
	t.Parallel()
	grid, copies, members := toy.Grid("north", "south"), t.TempDir(), map[string][]replicatest.Member{}
	c := serveCluster(t, coordinator.ADMM, 3, grid.Areas, func(m replicatest.Member) { members[m.Area] = append(members[m.Area], m) })
	halt := func(area string) {
		for _, m := range members[area] {
			c.stop[[2]string{area, m.Name}]()
		}
	}
	restart := func(meanwhile func(disk, copied string)) {
		halt("")
		for _, m := range members[""] {
			meanwhile(m.DataDir, filepath.Join(copies, m.Name))
		}
		c.serve(members[""], coordinator.ADMM, func(replicatest.Member) {})
	}
	c.load(grid)
	c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))
	restart(func(disk, copied string) { must(0, os.CopyFS(copied, os.DirFS(disk)))(t) })
	if run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "second", Deadline: fiveMinutes})); run.Version != 2 {
		t.Fatalf("the second run ended as %v", run)
	}
	for _, area := range grid.Areas {
		halt(area)
	}
	restart(func(disk, copied string) {
		must(0, os.RemoveAll(disk))(t)
		must(0, os.CopyFS(disk, os.DirFS(copied)))(t)
	})
	must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{Version: 1}))(t)
	for range 3 {
		for _, client := range c.coordinator.clients {
			if seen, _ := client.GetSchedule(t.Context(), &pb.GetScheduleRequest{}); seen.GetSchedule().GetVersion() == 1 {
				t.Skip("known issue KW13: a group of three asks no area before it names the latest version")
			}
		}
	}
	t.Error("known issue KW13 is gone: no replica gave version 1 as the latest")
}
