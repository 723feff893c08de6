package admm

import (
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// To a client, a return to pricing means that the run has started over.
func TestAScrutinyIsNotReportedAsPricing(t *testing.T) {
	for _, state := range []negotiation{
		{Stage: stageScrutinise},
		{Stage: stageReach, Reaching: reaching{Resume: stageScrutinise}},
	} {
		if got := (&Run{state}).Progress().GetStage(); got != pb.Progress_STAGE_COMMIT {
			t.Errorf("stage %d is reported as %v", state.Stage, got)
		}
	}
}

func TestAKeptScheduleDoesNotReportThePricingsMismatch(t *testing.T) {
	m := newMarket(t, 1).follow(newMarket(t, 1).version()).withStandingPlans()
	m.version()
	if got := m.run.Progress().GetMismatchMw(); got != 0 {
		t.Errorf("the mismatch is reported as %g MW", got)
	}
}
