package coordinator

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestALongHistoryIsThinnedEvenlyAndKeepsItsEnds(t *testing.T) {
	const rounds = 2000
	was := &pb.Progress{}
	for round := range uint32(rounds + 1) {
		for range 2 { // The second answer of a round adds nothing.
			now, before := &pb.Progress{Round: round + 1, MismatchMw: float64(round)}, slices.Clone(was.History)
			now.History = history(was, now, 0)
			if !slices.Equal(was.History, before) {
				t.Fatalf("round %d changed a list that an errand may be reading", round)
			}
			was = now
		}
	}
	samples := was.History
	if first, last := samples[0], samples[len(samples)-1]; len(samples) != mostSamples || first.Round != 1 || last.Round != rounds {
		t.Fatalf("%d samples, from %v to %v", len(samples), first, last)
	}
	for i, sample := range samples[1:] {
		if gap := sample.Round - samples[i].Round; gap == 0 || gap > 2*rounds/mostSamples || sample.MismatchMw != float32(sample.Round) {
			t.Errorf("%v follows %v", sample, samples[i])
		}
	}
}
