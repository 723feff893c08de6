package coordinator

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// mostSamples keeps a run's history to about 12 kB, since it is stored with every checkpoint.
const mostSamples = 200

// extend adds a round to a run's history. It never changes the earlier list, which a write to the
// store may be reading.
func extend(samples []*pb.Progress_Sample, sample *pb.Progress_Sample) []*pb.Progress_Sample {
	samples = append(slices.Clip(samples), sample)
	if len(samples) > mostSamples {
		i := mostCrowded(samples)
		samples = slices.Delete(samples, i, i+1)
	}
	return samples
}

// mostCrowded finds the sample whose neighbours are the fewest rounds apart.
func mostCrowded(samples []*pb.Progress_Sample) int {
	gap := func(i int) int { return int(samples[i+1].Round) - int(samples[i-1].Round) }
	crowded := 1
	for i := 2; i < len(samples)-1; i++ {
		if gap(i) < gap(crowded) {
			crowded = i
		}
	}
	return crowded
}
