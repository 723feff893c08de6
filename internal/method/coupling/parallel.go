package coupling

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

const (
	// A core is worth waking for so many ties times periods, and more than mostCores gain nothing.
	cellsForACore = 3000
	mostCores     = 8
	// Neighbouring periods share a line of the cache.
	batch = 4
)

// each makes n independent calls, on several cores if the grid is large. So no result depends on their number.
// A panic reaches the caller, who may be able to end just the one run.
func (c *Coupling) each(n int, call func(i int)) {
	var (
		next    atomic.Int64
		failure atomic.Value
		others  sync.WaitGroup
	)
	work := func() {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		for end := int(next.Add(batch)); end-batch < n; end = int(next.Add(batch)) {
			for i := end - batch; i < min(end, n); i++ {
				call(i)
			}
		}
	}
	for range min(runtime.GOMAXPROCS(0), mostCores, len(c.Ties)*c.Periods/cellsForACore) - 1 {
		others.Go(work)
	}
	work()
	if others.Wait(); failure.Load() != nil {
		panic(failure.Load())
	}
}
