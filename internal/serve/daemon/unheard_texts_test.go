package daemon_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/testonly/toy"
)

func TestNoErrorNamesAVersionThatNoAreaHas(t *testing.T) {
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
	c.serve([]replicatest.Member{members[""]}, coordinator.ADMM, func(replicatest.Member) {})

	client := c.coordinator.clients[0]
	for ; ; time.Sleep(20 * time.Millisecond) {
		if answer, err := client.GetRun(t.Context(), &pb.GetRunRequest{Run: run.Id}); err == nil {
			t.Fatalf("the version is not withheld: %v", answer)
		} else if strings.Contains(err.Error(), "no area has confirmed") {
			break
		}
	}
	_, err := client.SubmitRun(t.Context(), &pb.SubmitRunRequest{Key: "back", Deadline: fiveMinutes, BackToVersion: 1})
	if connect.CodeOf(err) != connect.CodeUnavailable || strings.Contains(err.Error(), "version 1") {
		t.Errorf("while no area has the version, a run that goes back to it gets: %v", err)
	}
	if _, err := client.ListAudit(t.Context(), &pb.ListAuditRequest{}); err != nil {
		t.Errorf("a log that names no version is withheld: %v", err)
	}
	c.serve([]replicatest.Member{members["north"], members["south"]}, coordinator.ADMM, func(replicatest.Member) {})
	for connect.CodeOf(err) == connect.CodeUnavailable {
		_, err = client.SubmitRun(t.Context(), &pb.SubmitRunRequest{Key: "back", Deadline: fiveMinutes, BackToVersion: 1})
	}
	if !strings.Contains(fmt.Sprint(err), "version 1 has no start time") {
		t.Errorf("once an area has it, the run gets: %v", err)
	}
}
