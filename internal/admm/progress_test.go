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
