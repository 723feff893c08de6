package coordinator

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestALongHistoryIsThinnedEvenlyAndLosesNoLineBeforeItIsInAPage(t *testing.T) {
	const rounds = mostPagedLines + 1000
	var samples, stored []*pb.Progress_Sample
	for round := uint32(1); round <= rounds; round++ {
		was, before := samples, slices.Clone(samples)
		samples = extend(was, &pb.Progress_Sample{Round: round}, lastLine(stored))
		if !slices.Equal(was, before) {
			t.Fatalf("round %d changed a list that a write may be reading", round)
		}
		if round%7 == 0 { // A checkpoint.
			stored = append(stored, nextPage(samples, lastLine(stored))...)
		}
		if len(samples) > mostSamples+7 || round <= mostSamples && len(stored) > 0 {
			t.Fatalf("after round %d the history has %d lines, and the pages %d", round, len(samples), len(stored))
		}
	}
	if len(stored) != int(lastLine(stored)) || len(stored) < mostPagedLines || len(stored) > mostPagedLines+2*pageLines {
		t.Errorf("the pages have %d lines, up to %d", len(stored), lastLine(stored))
	}
	if first, last := samples[0], samples[len(samples)-1]; first.Round != 1 || last.Round != rounds {
		t.Fatalf("the history runs from %v to %v", first, last)
	}
	for i, sample := range samples[1:] {
		if gap := sample.Round - samples[i].Round; gap == 0 || gap > 2*rounds/(mostSamples-pageLines) {
			t.Errorf("%v follows %v", sample, samples[i])
		}
	}
}
