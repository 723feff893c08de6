package daemon_test

import (
	"os"
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestALoneCoordinatorThatHasGoneBackWithOneAreaHeedsTheOther(t *testing.T) {
	c := startLoneGroups(t, "")
	copies := map[string]string{"": t.TempDir(), "north": t.TempDir()}
	for area, copied := range copies {
		c.halt(area)
		must(0, os.CopyFS(copied, os.DirFS(c.members[area].DataDir)))(t)
		c.resume(area)
	}
	c.goOn("north", "south")
	c.halt("")
	for _, area := range []string{"north", ""} {
		c.copied = copies[area]
		c.rollBack(area)
	}
	must(call(t.Context(), c.gateways["north"], atGateway.GetSchedule, &pb.GetScheduleRequest{Version: 2}))(t)
	c.awaitAnArea()
	for range 2 {
		if seen, err := c.coordinator.clients[0].GetSchedule(t.Context(), &pb.GetScheduleRequest{}); err == nil || !strings.Contains(err.Error(), "older copy") {
			t.Fatalf("it gives version %d and %v", seen.GetSchedule().GetVersion(), err)
		}
	}
}
