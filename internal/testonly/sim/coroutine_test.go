package sim

import (
	"iter"
	"runtime/metrics"
	"sync"
	"testing"
)

// coroutine runs one function after another, and never ends. Go does not tell its race detector when a
// coroutine has ended, so the detector would keep the memory of each, and the schedules start millions.
type coroutine struct {
	work   func()
	resume func() (_ struct{}, alive bool)
	yield  func(struct{}) bool
}

var spare struct {
	sync.Mutex
	coroutines []*coroutine
}

// takeCoroutine returns one that begins the work when it is next resumed.
func takeCoroutine(work func()) (c *coroutine) {
	spare.Lock()
	defer spare.Unlock()
	if n := len(spare.coroutines); n > 0 {
		c, spare.coroutines = spare.coroutines[n-1], spare.coroutines[:n-1]
	} else {
		c = &coroutine{}
		c.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
			for c.yield = yield; ; yield(struct{}{}) {
				c.work()
			}
		})
	}
	c.work = work
	return c
}

// giveBack follows the end of its work.
func (c *coroutine) giveBack() {
	spare.Lock()
	defer spare.Unlock()
	c.work, spare.coroutines = nil, append(spare.coroutines, c)
}

func TestASimulationReusesTheCoroutinesOfEarlierOnes(t *testing.T) {
	created := func() uint64 {
		sample := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	const times = 100
	simulate(1, seldomRestore, nil)
	before := created()
	for range times {
		simulate(1, seldomRestore, nil)
	}
	if more := created() - before; more >= times { // The runtime may start a few of its own.
		t.Errorf("%d simulations started %d goroutines", times, more)
	}
}
