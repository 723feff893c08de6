package machine

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// mostGarbage is what a large heap may grow by between two collections, unless a quarter of it is more. Go would let it double.
// A fixed limit on the whole would instead have the collector run without pause once the open runs need that much.
const mostGarbage = 256 << 20

// FitGarbageToHeap bounds the garbage until the context ends, unless the operator has set GOGC.
func FitGarbageToHeap(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for inForce := 100; os.Getenv("GOGC") == "" && AwaitBeat(ctx, time.Second); {
		metrics.Read(live)
		if percent := garbagePercent(live[0].Value.Uint64()); percent != inForce {
			inForce = percent
			debug.SetGCPercent(percent)
		}
	}
}

// garbagePercent goes in steps, since each change stops the process for a moment.
func garbagePercent(liveBytes uint64) int {
	const step, least = 5, 25
	return max(least, int(100*mostGarbage/max(liveBytes, mostGarbage))/step*step)
}
