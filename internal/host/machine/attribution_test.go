package machine

import (
	"context"
	"errors"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

// reserve takes 3 GiB that are never touched.
func reserve() (held [][]byte) {
	for range 192 {
		held = append(held, make([]byte, 16<<20))
	}
	return held
}

func TestWorkIsBlamedOnlyForItsOwnMemory(t *testing.T) {
	for _, own := range []bool{false, true} {
		ctx, end := context.WithCancel(t.Context())
		loop, began, verdict := NewLoop(ctx), make(chan struct{}), make(chan error, 1)
		go func() { verdict <- loop.Run(func() {}) }()
		go loop.Do(func() {
			defer loop.Watch("run", 0)()
			time.Sleep(2 * watchdogBeat)
			var held [][]byte
			if own {
				held = reserve()
			}
			close(began)
			<-ctx.Done()
			runtime.KeepAlive(held)
		})
		<-began
		var callers [][]byte
		if !own {
			callers = reserve()
			time.AfterFunc(4*watchdogBeat, end)
		}
		if stuck, found := errors.AsType[*Stuck](<-verdict); found != own || found && stuck.Subject != "run" {
			t.Errorf("with its own memory %v, the verdict is %v", own, stuck)
		}
		runtime.KeepAlive(callers)
		end()
		loop.Do(func() {})
		debug.FreeOSMemory()
	}
}
