package replica

import (
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// A damaged record can stop many readers in the same instant. If one of their messages did not reach the
// replica, the logging library would end the process, and this test with it.
func TestEveryFatalErrorOfEtcdReachesTheReplica(t *testing.T) {
	var failures atomic.Int32
	log := etcdLogger(slog.New(slog.DiscardHandler), func(error) {
		failures.Add(1)
		runtime.Goexit()
	})
	var readers sync.WaitGroup
	for range 10 {
		readers.Go(func() { log.Fatal("range failed to find revision pair") })
	}
	if readers.Wait(); failures.Load() != 10 {
		t.Errorf("only %d of 10 did", failures.Load())
	}
}
