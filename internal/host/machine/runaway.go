package machine

import (
	"context"
	"regexp"
	"sync"
	"time"
)

// Goroutines are looked at only when the memory has passed its peak by one of these steps, since that stops the process.
const stackStep, heapStep = 16 << 20, 64 << 20

// sightingsToBlame is how many such looks in a row must find a goroutine in the same code, unless it recurses there.
const sightingsToBlame = 4

// AwaitRunaway returns true once a goroutine recurses or allocates without end in the functions that `within` matches,
// and false if ctx ends first. Those functions must ordinarily return at once. Go can neither stop such a goroutine nor
// recover when its stack overflows, so the caller has only a second or so in which to replace the process.
func AwaitRunaway(ctx context.Context, beat time.Duration, within *regexp.Regexp) bool {
	shared, _ := runawayWatches.LoadOrStore(within, &runawayWatch{within: within, peak: memoryInUse()})
	watch := shared.(*runawayWatch)
	for AwaitBeat(ctx, beat) {
		watch.mu.Lock()
		found := watch.look(memoryInUse(), traces)
		watch.mu.Unlock()
		if found {
			return true
		}
	}
	return false
}

// runawayWatches has one for each pattern. Otherwise every caller in a process would stop it for the same step.
var runawayWatches sync.Map

type runawayWatch struct {
	mu        sync.Mutex
	within    *regexp.Regexp
	peak      memory
	sightings map[string]int
}

func (w *runawayWatch) look(now memory, traces func() [][]byte) bool {
	w.peak.stacks = min(w.peak.stacks, now.stacks) // Stacks have no time to pass the peak of an earlier crowd of callers.
	if now.stacks < w.peak.stacks+stackStep && now.total < w.peak.total+heapStep {
		return false
	}
	before := w.sightings
	w.peak, w.sightings = memory{stacks: now.stacks, total: max(now.total, w.peak.total)}, map[string]int{}
	for _, trace := range traces() {
		if goroutine := goroutineOf(trace); w.within.Match(trace) {
			if w.sightings[goroutine] = before[goroutine] + 1; w.sightings[goroutine] >= sightingsToBlame || thousandsOfFrames.Match(trace) {
				return true
			}
		}
	}
	return false
}
