package machine

import (
	"runtime"
	"runtime/metrics"
)

// Work that recurses or allocates without end would end the process long before its time is up, and then each later
// leader's too. So it is also stuck once the process has grown by this many bytes under it, of stacks or in all.
const mostStackGrowth, mostGrowth = 64 << 20, 2 << 30

// usualStack is enough for a goroutine that serves a request. Thousands may gather while a long step holds the loop.
const usualStack = 64 << 10

type memory struct{ stacks, total, goroutines uint64 }

func memoryInUse() memory {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	stacks := samples[0].Value.Uint64()
	return memory{stacks, stacks + samples[1].Value.Uint64(), uint64(runtime.NumGoroutine())}
}

// hasRunAwayFrom allows for what is not the work's doing: the other goroutines' stacks, and the garbage by which
// a heap doubles between two collections.
func (m memory) hasRunAwayFrom(before memory) bool {
	return m.stacksHaveRunAwayFrom(before) || m.total > 2*before.total+m.goroutines*usualStack+mostGrowth
}

func (m memory) stacksHaveRunAwayFrom(before memory) bool {
	return m.stacks > before.stacks+m.goroutines*usualStack+mostStackGrowth
}
