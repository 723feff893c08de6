package machine

import "runtime/metrics"

// Work that recurses or allocates without end would end the process long before its time is up, and then each later
// leader's too. So it is also stuck once the process has grown by this many bytes under it, of stacks or in all.
const mostStackGrowth, mostGrowth = 64 << 20, 2 << 30

type memory struct{ stacks, total uint64 }

func memoryInUse() memory {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	stacks := samples[0].Value.Uint64()
	return memory{stacks, stacks + samples[1].Value.Uint64()}
}

func (m memory) hasRunAwayFrom(before memory) bool {
	return m.stacks > before.stacks+mostStackGrowth || m.total > before.total+mostGrowth
}
