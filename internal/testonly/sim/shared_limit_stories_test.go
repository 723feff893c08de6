package sim

import (
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/testonly/toy"
)

// The toy method knows nothing of shared limits, so it stands for one with a fault.
func TestFlowsThatPassASharedLimitAreNeverPublished(t *testing.T) {
	s := newStory(t, 3)
	limit := func(mw float64) {
		grid := toy.Grid(s.areaNames()...)
		grid.Limits = []*pb.Limit{{Name: "exports", NetExports: []*pb.Limit_Weight{{Name: "north", Series: []float64{1}}}, LimitMw: []float64{mw}}}
		s.dispatcherLoads(grid)
	}
	limit(1e6)
	if run := s.wantCommitted(s.submit(startingAt(dawn)), 1); len(run.ShadowPrices) != 1 {
		t.Errorf("the shadow prices are %v", run.ShadowPrices)
	}
	limit(-1e6)
	if run := s.wantRefused(s.submit(startingAt(dawn)), pb.Run_REFUSAL_COORDINATOR_FAILED, 1); !strings.Contains(run.Reason, "limit exports") {
		t.Errorf("the reason is %q", run.Reason)
	}
}
