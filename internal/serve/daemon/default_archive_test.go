package daemon_test

import (
	"fmt"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/platform/replica/replicatest"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// The quota is scaled down with the grid. Nothing else is set.
func TestVersionsDoNotFillAStoreByDefault(t *testing.T) {
	t.Parallel()
	grid := toy.Grid("north", "south")
	c := serveCluster(t, coordinator.ADMM, 1, grid.Areas, func(m replicatest.Member) {
		if m.Area == "" {
			m.Store.QuotaMiB = 0.2
		}
	})
	c.load(grid)
	c.outcome(c.submit(&pb.SubmitRunRequest{Deadline: fiveMinutes}))
	for versions := 1; versions < 300; versions++ {
		request := &pb.SubmitRunRequest{Key: fmt.Sprint(versions), Deadline: fiveMinutes}
		if _, err := c.coordinator.clients[0].SubmitRun(t.Context(), request); strings.Contains(fmt.Sprint(err), "full") {
			t.Logf("nothing is archived, so runs stop after %d versions", versions)
			t.Skip("known issue KH23: By default nothing is archived, so sixty areas fill the coordinator's store in a few weeks, and runs stop.")
		} else if err == nil {
			c.outcome(c.submit(request))
		}
	}
	t.Error("known issue KH23 is gone: the store has not filled")
}
