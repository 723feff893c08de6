package rpc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	api "tieline/internal/gen/tieline/v1/tielinev1connect"
	"tieline/internal/identity"
)

// What one certificate may ask of one procedure at one replica.
const (
	callsAtOnce    = 4
	callsPerSecond = 500
	callsOpen      = 1024
)

// ErrBusy means that a call was not begun because too many of its kind were ahead of it.
var ErrBusy = errors.New("too many such calls are waiting at this replica: try again shortly")

// Lane serves a few calls at once, at a bounded rate, and queues a bounded number in order.
type Lane struct {
	serving  chan struct{}
	pace     *rate.Limiter
	open     atomic.Int64
	mostOpen int64
}

// NewLane returns an empty lane.
func NewLane(atOnce, perSecond, open int) *Lane {
	return &Lane{serving: make(chan struct{}, atOnce), pace: rate.NewLimiter(rate.Limit(perSecond), perSecond), mostOpen: int64(open)}
}

// Serve runs the call when its turn comes, or returns ErrBusy. A call that only waits from some
// point on can step aside there, and let the next one in.
func (l *Lane) Serve(ctx context.Context, call func(stepAside func())) error {
	defer l.open.Add(-1)
	if l.open.Add(1) > l.mostOpen || l.pace.Wait(ctx) != nil {
		return ErrBusy
	}
	select {
	case l.serving <- struct{}{}:
	case <-ctx.Done():
		return ErrBusy
	}
	stepAside := sync.OnceFunc(func() { <-l.serving })
	defer stepAside()
	call(stepAside)
	return nil
}

// turn is what a call's context says of its time in a lane.
type turn struct {
	arrived   time.Time
	stepAside func()
}

type turnKey struct{}

// throttle gives each person's calls of each procedure a lane, so that a busy reader delays only
// itself, and takes a bounded share of memory and processor. A call waits there before any of it is
// read. The service's own nodes go straight through, and so do submissions, which have lanes by kind.
func throttle(next http.Handler) http.Handler {
	var lanes sync.Map
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, arrived := identity.FromContext(r.Context()), time.Now()
		if caller.Is(identity.Coordinator, identity.Gateway, identity.Worker) || r.URL.Path == api.CoordinatorServiceSubmitRunProcedure {
			next.ServeHTTP(w, r)
			return
		}
		lane, _ := lanes.LoadOrStore(fmt.Sprint(caller, r.URL.Path), NewLane(callsAtOnce, callsPerSecond, callsOpen))
		waiting, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		err := lane.(*Lane).Serve(waiting, func(stepAside func()) {
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), turnKey{}, turn{arrived, stepAside})))
		})
		if err != nil {
			err = withCode(err)
			observe(r.URL.Path, err, time.Since(arrived))
			_ = errorWriter.Write(w, r, err) // The caller has gone if this fails.
		}
	})
}

// answerBy is when a call must be answered. Its time in a lane counts, and its wait for news does not.
func answerBy(ctx context.Context, wait time.Duration) time.Time {
	t, queued := ctx.Value(turnKey{}).(turn)
	if !queued {
		return time.Now().Add(patience + wait)
	}
	if wait > 0 {
		t.stepAside()
	}
	return t.arrived.Add(patience + wait)
}
