package ledger

import (
	"math"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// A version of an earlier release has no origin, and nor has one that repeats another.
func TestARecoveredVersionWithoutAnOriginClaimsNoGapBound(t *testing.T) {
	run := maker(&pb.Version{Number: 3, Key: &pb.PlanKey{Run: "lost"}}, nil)
	if !math.IsInf(run.GapBound, 1) || run.NoGapBound == "" {
		t.Fatalf("it has the gap bound %v, and the note %q", run.GapBound, run.NoGapBound)
	}
}
