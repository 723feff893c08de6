package gatewayserver

import (
	"context"
	"sync/atomic"
	"time"

	"tieline/internal/host/clock"
)

// groupTime returns a clock that follows the median of the group's until the context ends. A leader that is elected while
// the area is cut off has no other way to tell which periods have begun.
func groupTime(ctx context.Context, clocks clock.Group) func() time.Time {
	began := time.Now()
	var ahead atomic.Int64
	go func() {
		for ctx.Err() == nil {
			median := clocks.Median(ctx)
			ahead.Store(int64(median.Sub(began) - time.Since(began)))
			select {
			case <-ctx.Done():
			case <-time.After(time.Minute):
			}
		}
	}()
	return func() time.Time { return began.Round(0).Add(time.Since(began) + time.Duration(ahead.Load())) }
}
