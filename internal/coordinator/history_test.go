package coordinator

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestALongHistoryIsThinnedEvenlyAndKeepsItsEnds(t *testing.T) {
	const rounds = 2000
	var samples []*pb.Progress_Sample
	for round := uint32(1); round <= rounds; round++ {
		was, before := samples, slices.Clone(samples)
		samples = extend(was, &pb.Progress_Sample{Round: round, MismatchMw: float32(round)})
		if !slices.Equal(was, before) {
			t.Fatalf("round %d changed a list that a write may be reading", round)
		}
	}
	if first, last := samples[0], samples[len(samples)-1]; len(samples) != mostSamples || first.Round != 1 || last.Round != rounds {
		t.Fatalf("%d samples, from %v to %v", len(samples), first, last)
	}
	for i, sample := range samples[1:] {
		if gap := sample.Round - samples[i].Round; gap == 0 || gap > 2*rounds/mostSamples || sample.MismatchMw != float32(sample.Round) {
			t.Errorf("%v follows %v", sample, samples[i])
		}
	}
}
