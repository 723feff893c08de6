package daemon_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

func TestNoClientIsToldOfAVersionThatNoAreaHas(t *testing.T) {
	t.Parallel()
	grid, members := toy.Grid("north", "south"), map[string]replicatest.Member{}
	c := serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(member replicatest.Member) { members[member.Area] = member })
	c.load(grid)
	run := c.outcome(c.submit(&pb.SubmitRunRequest{Key: "first", Deadline: fiveMinutes}))
	for _, member := range members {
		c.stop[[2]string{member.Area, member.Name}]()
	}

	// The store is put back to how the decision left it.
	bare := must(replica.Start(members[""].Node, slog.New(slog.DiscardHandler)))(t)
	for written := false; !written; time.Sleep(20 * time.Millisecond) {
		written, _ = bare.Write(t.Context(), store.Change{Put: []store.Entry{store.Counter(ledger.UnheardKey, 1)}})
	}
	bare.Close()
	start := func(area string) {
		c.serve([]replicatest.Member{members[area]}, coordinator.ADMM, func(replicatest.Member) {})
	}
	start("")

	client := c.coordinator.clients[0]
	for name, ask := range map[string]func() (any, error){
		"the schedule": func() (any, error) { return client.GetSchedule(t.Context(), &pb.GetScheduleRequest{}) },
		"the run":      func() (any, error) { return client.GetRun(t.Context(), &pb.GetRunRequest{Run: run.Id}) },
	} {
		for ; ; time.Sleep(20 * time.Millisecond) {
			if answer, err := ask(); err == nil {
				t.Fatalf("%s is %v", name, answer)
			} else if strings.Contains(err.Error(), "no area has confirmed") {
				break
			}
		}
	}
	start("south")
	if latest := must(call(t.Context(), c.coordinator, api.CoordinatorServiceClient.GetSchedule, &pb.GetScheduleRequest{}))(t); latest.Schedule.Version != 1 {
		t.Errorf("the latest is %v", latest)
	}
}
