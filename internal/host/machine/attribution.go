package machine

import (
	"math"
	"regexp"
	"runtime"
	"time"
)

// The heap is the whole process's, and callers' requests use it too. So before work is blamed for its growth, Go's sampled
// profile of the heap says how much of it a loop has allocated. The rest is left out of the count.

// ofALoop matches a frame that only a loop's work has. The profile keeps 32 frames, and the method has goroutines of its own.
var ofALoop = regexp.MustCompile(`/machine\.(\(\*Loop\)\.|Briefly)|/internal/(method|protocol/coordinator\.\(\*Leader\))`)

// excuseLasts spares a collection at every glance. The others' memory may have been freed after that.
const excuseLasts = 5 * time.Second

// ownMemory is the memory in use, without what was last found not to be the loop's.
func (w *watchdog) ownMemory() memory {
	now := memoryInUse()
	if time.Since(w.excusedAt) >= excuseLasts {
		w.excused = 0
	}
	heap := now.total - now.stacks
	if now.total -= min(w.excused, heap); w.wouldBlameTheHeap(now) {
		own := heapOfLoops()
		after := memoryInUse()
		w.excused, w.excusedAt = after.total-after.stacks-min(own, after.total-after.stacks), time.Now()
		now.total = now.stacks + own
	}
	return now
}

// wouldBlameTheHeap is false for a recursion, which leaves no time to collect.
func (w *watchdog) wouldBlameTheHeap(now memory) (blames bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for each := range w.works {
		for _, before := range []*memory{each.glimpsed, &each.found} {
			if before == nil || *before == (memory{}) {
				continue
			}
			if now.stacksHaveRunAwayFrom(*before) {
				return false
			}
			blames = blames || now.hasRunAwayFrom(*before)
		}
	}
	return blames
}

// heapOfLoops estimates the bytes that loops have allocated and still hold.
func heapOfLoops() (bytes uint64) {
	runtime.GC() // The profile is that of the last collection.
	var sites []runtime.MemProfileRecord
	count, fits := runtime.MemProfile(nil, false)
	for !fits {
		sites = make([]runtime.MemProfileRecord, 2*count)
		count, fits = runtime.MemProfile(sites, false)
	}
	for _, site := range sites[:count] {
		if site.InUseObjects() > 0 && isOfALoop(site.Stack()) {
			size := float64(site.InUseBytes()) / float64(site.InUseObjects())
			sampled := -math.Expm1(-size / float64(runtime.MemProfileRate))
			bytes += uint64(float64(site.InUseBytes()) / sampled)
		}
	}
	return bytes
}

func isOfALoop(stack []uintptr) bool {
	frames := runtime.CallersFrames(stack)
	for more := true; more; {
		var frame runtime.Frame
		if frame, more = frames.Next(); ofALoop.MatchString(frame.Function) {
			return true
		}
	}
	return false
}
