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
	// MostMeshedCores is for the loop law. A period then takes milliseconds, and the areas' cores are idle meanwhile.
	MostMeshedCores = 24
)

// Each makes n independent calls, on several cores if the grid is large. So no result depends on their number.
// A panic reaches the caller, who may be able to end just the one run.
func (c *Coupling) Each(n int, call func(i int)) {
	var failure atomic.Value
	var taken atomic.Int64
	var others sync.WaitGroup
	most := mostCores
	if c.Meshed() {
		most = MostMeshedCores
	}
	cores := max(min(runtime.GOMAXPROCS(0), most, len(c.Ties)*c.Periods/cellsForACore), 1)
	work := func() {
		defer func() {
			if cause := recover(); cause != nil {
				failure.Store(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
			call(i - 1)
		}
	}
	for range cores - 1 {
		others.Go(work)
	}
	work()
	if others.Wait(); failure.Load() != nil {
		panic(failure.Load())
	}
}
