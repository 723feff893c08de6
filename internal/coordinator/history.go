package coordinator

import (
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// mostSamples keeps a run's history to about 3 kB, since it is stored with every checkpoint.
const mostSamples = 200

// history returns the samples of the earlier progress, and one more if its round has ended since.
// It never changes the earlier list, which an errand may be reading.
func history(was, now *pb.Progress, elapsed time.Duration) []*pb.Progress_Sample {
	samples := was.GetHistory()
	ended := was.GetRound() > 0 && (now.Round > was.Round || now.Stage == pb.Progress_STAGE_PUBLISH)
	if !ended || len(samples) > 0 && samples[len(samples)-1].Round >= was.Round {
		return samples
	}
	samples = append(slices.Clip(samples), &pb.Progress_Sample{
		Round: was.Round, Stage: was.Stage, MismatchMw: float32(now.MismatchMw), ElapsedS: float32(elapsed.Seconds()),
	})
	if len(samples) > mostSamples {
		i := mostCrowded(samples)
		samples = slices.Delete(samples, i, i+1)
	}
	return samples
}

// mostCrowded finds the sample whose neighbours are the fewest rounds apart.
func mostCrowded(samples []*pb.Progress_Sample) int {
	gap := func(i int) uint32 { return samples[i+1].Round - samples[i-1].Round }
	crowded := 1
	for i := 2; i < len(samples)-1; i++ {
		if gap(i) < gap(crowded) {
			crowded = i
		}
	}
	return crowded
}
