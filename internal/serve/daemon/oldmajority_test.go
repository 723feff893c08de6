package daemon_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// groupsOfThree has committed version 1.
type groupsOfThree struct {
	*cluster
	members map[string][]replicatest.Member
}

func startGroupsOfThree(t *testing.T, areaFile string) groupsOfThree {
	grid, members := toy.Grid("north", "south"), map[string][]replicatest.Member{}
	c := serveCluster(t, coordinator.ADMM, 3, grid.Areas, func(m replicatest.Member) { members[m.Area] = append(members[m.Area], m) })
	c.load(grid)
	for _, gateway := range c.gateways {
		must(call(t.Context(), gateway, atGateway.LoadArea, &pb.LoadAreaRequest{Json: []byte(areaFile)}))(t)
	}
	g := groupsOfThree{c, members}
	g.wantCommit(1)
	return g
}

func (g groupsOfThree) wantCommit(version uint64) {
	if run := g.outcome(g.submit(&pb.SubmitRunRequest{Deadline: fiveMinutes})); run.Version != version {
		g.Fatalf("the run ended as %v", run)
	}
	for _, gateway := range g.gateways {
		must(call(g.Context(), gateway, atGateway.GetSchedule, &pb.GetScheduleRequest{Version: version}))(g)
	}
}

func (g groupsOfThree) halt(members ...replicatest.Member) {
	for _, m := range members {
		g.stop[[2]string{m.Area, m.Name}]()
	}
}

func (g groupsOfThree) resume(members ...replicatest.Member) {
	g.serve(members, coordinator.ADMM, func(replicatest.Member) {})
}

func (g groupsOfThree) wantLatestAtEachReplica(version uint64) {
	for i := range g.coordinator.clients {
		one := group[api.CoordinatorServiceClient]{clients: g.coordinator.clients[i : i+1]}
		if seen := must(call(g.Context(), &one, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{}))(g); seen.Schedule.Version != version {
			g.Fatalf("replica %d gives %v", i, seen)
		}
	}
}

func (g groupsOfThree) wantDoubtAtEachReplica() {
	var reads sync.WaitGroup
	for _, client := range g.coordinator.clients {
		reads.Go(func() {
			for g.Context().Err() == nil {
				if seen, err := client.GetSchedule(g.Context(), &pb.GetScheduleRequest{}); err == nil {
					g.Errorf("version %d is given as the latest", seen.Schedule.Version)
					return
				} else if strings.Contains(err.Error(), "older copy") {
					return
				}
			}
		})
	}
	reads.Wait()
}

func TestACoordinatorOfThreeOnOldDisksDoesNotServeAnOldVersionAsTheLatest(t *testing.T) {
	t.Parallel()
	g, copies := startGroupsOfThree(t, `{}`), t.TempDir()
	restart := func(meanwhile func(disk, copied string)) {
		g.halt(g.members[""]...)
		for _, m := range g.members[""] {
			meanwhile(m.DataDir, filepath.Join(copies, m.Name))
		}
		g.resume(g.members[""]...)
	}
	restart(func(disk, copied string) { must(0, os.CopyFS(copied, os.DirFS(disk)))(t) })
	g.wantCommit(2)
	g.halt(g.members["north"]...)
	g.halt(g.members["south"]...)
	restart(func(disk, copied string) {
		must(0, os.RemoveAll(disk))(t)
		must(0, os.CopyFS(disk, os.DirFS(copied)))(t)
	})
	must(call(t.Context(), g.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{Version: 1}))(t)
	g.wantDoubtAtEachReplica()
	g.resume(g.members["north"]...)
	must(call(t.Context(), g.gateways["north"], atGateway.GetSchedule, &pb.GetScheduleRequest{Version: 2}))(t)
	g.wantDoubtAtEachReplica()
}

func TestACoordinatorOfThreeNamesTheLatestVersionAfterRestartsDuringAnAbsence(t *testing.T) {
	t.Parallel()
	g := startGroupsOfThree(t, `{"standing_vote":true}`)
	g.halt(g.members["south"]...)
	g.halt(g.members[""]...)
	g.resume(g.members[""]...)
	g.wantLatestAtEachReplica(1)

	g.halt(g.members["north"]...)
	for _, member := range g.members[""] { // One at a time, they need no area.
		g.halt(member)
		g.resume(member)
		g.wantLatestAtEachReplica(1)
	}
}
