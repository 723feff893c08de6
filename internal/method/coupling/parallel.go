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
	// With the loop law a period takes milliseconds, and the areas' cores are idle meanwhile.
	mostMeshedCores = 24
)

// each makes n independent calls, on several cores if the grid is large. So no result depends on their number.
// A panic reaches the caller, who may be able to end just the one run.
func (c *Coupling) each(n int, call func(i int)) {
	var failure atomic.Value
	var others sync.WaitGroup
	most := mostCores
	if c.Meshed() {
		most = mostMeshedCores
	}
	cores := max(min(runtime.GOMAXPROCS(0), most, len(c.Ties)*c.Periods/cellsForACore), 1)
	work := func(core int) {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		for i := core * n / cores; i < (core+1)*n/cores; i++ {
			call(i)
		}
	}
	for core := range cores - 1 {
		others.Go(func() { work(core) })
	}
	work(cores - 1)
	if others.Wait(); failure.Load() != nil {
		panic(failure.Load())
	}
}
