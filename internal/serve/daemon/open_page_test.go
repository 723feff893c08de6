package daemon_test

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "tieline/internal/gen/tieline/v1"
	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/protocol/coordinator"
	"tieline/internal/testonly/toy"
)

// callsServed counts for the whole process, so its test must not run beside others.
func callsServed(t *testing.T, procedure string) (calls uint64) {
	for _, family := range must(prometheus.DefaultGatherer.Gather())(t) {
		for _, metric := range family.Metric {
			if family.GetName() == "tieline_call_seconds" && metric.Label[0].GetValue() == procedure {
				calls += metric.Histogram.GetSampleCount()
			}
		}
	}
	return calls
}

func TestTheCoordinatorCannotTellThatAnAreasPageIsOpen(t *testing.T) {
	before := callsServed(t, "BorderService/Review")
	c := startCluster(t, coordinator.ADMM, 1, toy.Grid("north", "south"))
	c.outcome(c.submit(&pb.SubmitRunRequest{Deadline: fiveMinutes}))
	time.Sleep(time.Second)
	closed := callsServed(t, "BorderService/Review")
	must(call(t.Context(), c.gateways["north"], api.GatewayServiceClient.GetBulletin, &pb.GetBulletinRequest{Version: 1}))(t)
	if closed == before && callsServed(t, "BorderService/Review") > closed {
		t.Skip("known issue S498: The coordinator can tell when an area's page is open, and on which version, and when an area with a standing vote reads its schedule.")
	}
	t.Error("known issue S498 is gone, if that goes for the reached limits too")
}
