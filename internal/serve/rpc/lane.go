package rpc

import (
	"cmp"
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
	"tieline/internal/platform/identity"
)

// What one of the party's own people may ask of one procedure at one replica.
const (
	callsAtOnce    = 4
	callsPerSecond = 500
	callsOpen      = 1024
)

// The same for a worker. It has one call of each kind open, or two while it abandons the first.
const (
	workerCallsAtOnce    = 16
	workerCallsPerSecond = 2000
	workerCallsOpen      = 64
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

// throttle gives each of the party's own people and workers a lane for each procedure, so that a
// busy reader delays only itself, and takes a bounded share of memory and processor. Partners have
// been through limitPartners. The group's own replicas go straight through, and so do submissions,
// which have lanes by kind.
func throttle(next http.Handler) http.Handler {
	var lanes sync.Map
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, arrived := identity.FromContext(r.Context()), time.Now()
		isReplica := caller.Is(identity.Coordinator, identity.Gateway)
		if partnerOf(r.Context()) != nil || isReplica || r.URL.Path == api.CoordinatorServiceSubmitRunProcedure {
			next.ServeHTTP(w, r)
			return
		}
		lane, _ := lanes.LoadOrStore(fmt.Sprint(caller, r.URL.Path), laneFor(caller))
		if err := serveInTurn(lane.(*Lane), 0, w, r, next); err != nil {
			refuse(w, r, r.URL.Path, err, arrived)
		}
	})
}

func laneFor(caller identity.Identity) *Lane {
	if caller.Is(identity.Worker) {
		return NewLane(workerCallsAtOnce, workerCallsPerSecond, workerCallsOpen)
	}
	return NewLane(callsAtOnce, callsPerSecond, callsOpen)
}

// serveInTurn has a call wait in a lane, and then for its budget, before any of it is read. It
// returns an error if the call was not begun.
func serveInTurn(lane *Lane, work int, w http.ResponseWriter, r *http.Request, next http.Handler) error {
	arrived := time.Now()
	waiting, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	var overspent error
	busy := lane.Serve(waiting, func(stepAside func()) {
		if overspent = Charge(waiting, work); overspent == nil {
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), turnKey{}, turn{arrived, stepAside})))
		}
	})
	return cmp.Or(busy, overspent)
}

var errorWriter = connect.NewErrorWriter()

// refuse answers a call that was not begun, and counts it under a label.
func refuse(w http.ResponseWriter, r *http.Request, label string, err error, arrived time.Time) {
	err = withCode(err)
	observe(label, err, time.Since(arrived))
	_ = errorWriter.Write(w, r, err) // The caller has gone if this fails.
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
