package coordinator

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// mostSamples keeps a run's history to about 12 kB, since it is stored with every checkpoint.
	mostSamples = 200
	// A longer run's trace is also stored in pages of at least pageLines, until it has mostPagedLines.
	pageLines      = 100
	mostPagedLines = 5000
)

// extend adds a round to a run's history, and thins out lines that are stored in pages. It never changes
// the earlier list, which a write to the store may be reading.
func extend(samples []*pb.Progress_Sample, sample *pb.Progress_Sample, paged uint32) []*pb.Progress_Sample {
	sample.Line = max(lastLine(samples), uint32(len(samples))) + 1
	samples = append(slices.Clip(samples), sample)
	thinnable := len(samples) - len(unpaged(samples, paged))
	for ; len(samples) > mostSamples && thinnable > mostSamples-pageLines; thinnable-- {
		i := mostCrowded(samples[:thinnable])
		samples = slices.Delete(samples, i, i+1)
	}
	return samples
}

func lastLine(samples []*pb.Progress_Sample) uint32 {
	if len(samples) == 0 {
		return 0
	}
	return samples[len(samples)-1].Line
}

// unpaged returns the end of a history that has yet to be stored in a page.
func unpaged(samples []*pb.Progress_Sample, paged uint32) []*pb.Progress_Sample {
	first := slices.IndexFunc(samples, func(sample *pb.Progress_Sample) bool { return sample.Line > paged })
	if first < 0 || paged >= mostPagedLines {
		return nil
	}
	return samples[first:]
}

// nextPage returns the page to store with a checkpoint, or nil. A run that is never thinned needs none.
func nextPage(samples []*pb.Progress_Sample, paged uint32) []*pb.Progress_Sample {
	if page := unpaged(samples, paged); len(samples) > mostSamples && len(page) >= pageLines {
		return page
	}
	return nil
}

// mostCrowded finds the sample whose neighbours are the fewest lines apart.
func mostCrowded(samples []*pb.Progress_Sample) int {
	gap := func(i int) int { return int(samples[i+1].Line) - int(samples[i-1].Line) }
	crowded := 1
	for i := 2; i < len(samples)-1; i++ {
		if gap(i) < gap(crowded) {
			crowded = i
		}
	}
	return crowded
}
