package gatewayserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// receptionWait is how long a replica that has just started tries the coordinator, before it takes itself for cut off.
const receptionWait = time.Second

// reception is how the coordinator has taken this replica's probes since it started. The area may have been expelled
// while it was switched off, and its store shows that only once a leader has been elected and refused.
type reception struct {
	// decided is closed by the first answer or refusal, or once the wait is over.
	decided           chan struct{}
	decide, beginWait func()
	accepted, refused atomic.Bool
}

func newReception(wait time.Duration) *reception {
	r := &reception{decided: make(chan struct{})}
	r.decide = sync.OnceFunc(func() { close(r.decided) })
	r.beginWait = sync.OnceFunc(func() { time.AfterFunc(wait, r.decide) })
	return r
}

// note takes a probe's outcome. Other failures decide nothing, since a refusal can also show as a broken connection.
func (r *reception) note(err error) {
	switch {
	case err == nil:
		r.accepted.Store(true)
	case isRefusal(err):
		r.refused.Store(true)
	default:
		return
	}
	r.decide()
}

// mayBeExpelled is publish.Area's MayBeExpelled. Refusals after the first answer are left to heedRefusals.
func (r *reception) mayBeExpelled(ctx context.Context) bool {
	r.beginWait() // A read may come before the first probe.
	select {
	case <-r.decided:
		return r.refused.Load() && !r.accepted.Load()
	case <-ctx.Done():
		return true
	}
}
