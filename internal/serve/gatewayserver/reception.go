package gatewayserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tieline/internal/protocol/publish/participant"
)

const (
	// receptionWait is how long a replica that has just started tries the coordinator, before it takes itself for cut off.
	receptionWait = time.Second
	// ledgerWait is how much longer it waits for the ledger, if a replica of the coordinator has answered.
	ledgerWait = 1500 * time.Millisecond
)

// reception is what a replica has learnt from the coordinator since it started. While it was switched off, the area may have
// been expelled, taken out of the grid, and even admitted again. So only the ledger can say that it is still a member.
type reception struct {
	// decided is closed by the ledger's word or a refusal, or once the wait is over.
	decided                      chan struct{}
	decide, beginWait            func()
	accepted, refused, confirmed atomic.Bool
}

func newReception(wait time.Duration) *reception {
	r := &reception{decided: make(chan struct{})}
	r.decide = sync.OnceFunc(func() { close(r.decided) })
	r.beginWait = sync.OnceFunc(func() {
		time.AfterFunc(wait, func() {
			if r.accepted.Load() {
				time.AfterFunc(ledgerWait, r.decide)
			} else {
				r.decide()
			}
		})
	})
	return r
}

// note takes a probe's outcome. Other failures decide nothing, since a refusal can also show as a broken connection.
func (r *reception) note(err error) {
	if err == nil {
		r.accepted.Store(true)
	} else if isRefusal(err) {
		r.refused.Store(true)
		r.decide()
	}
}

// confirm returns once the ledger has answered. The wait begins only when the area's own store could keep that answer.
func (r *reception) confirm(ctx context.Context, area participant.Area) {
	for pause := redialPause; ctx.Err() == nil; time.Sleep(pause) {
		if r.isDecided() {
			pause = refusalInterval
		} else if _, err := area.Installed(ctx); err != nil {
			continue
		}
		if r.beginWait(); r.accepted.Load() && confirmMembership(ctx, area) == nil {
			r.confirmed.Store(true)
			r.decide()
			return
		}
	}
}

func (r *reception) isDecided() bool {
	select {
	case <-r.decided:
		return true
	default:
		return false
	}
}

// mayBeExpelled returns an area's MayBeExpelled. Refusals after the ledger's word are left to heedRefusals.
func (r *reception) mayBeExpelled(area participant.Area) func(context.Context) bool {
	return func(ctx context.Context) bool {
		if !r.isDecided() {
			if _, err := area.Installed(ctx); err != nil {
				return true
			}
		}
		select {
		case <-r.decided:
			return r.refused.Load() && !r.confirmed.Load()
		case <-ctx.Done():
			return true
		}
	}
}
