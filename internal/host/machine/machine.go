// Package machine hosts a state machine that does no I/O of its own.
//
// A machine handles one event at a time and never blocks. For anything slow it starts an effect,
// which reads and writes the store or asks another group, and touches none of the machine's state.
// Loop runs effects as goroutines. The simulator runs the same effects as coroutines, and may
// delay, fail or abandon one at each of its reads, writes and glances at the clock.
package machine

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// TickInterval is how often a machine is told that time has passed.
	TickInterval = 100 * time.Millisecond
	// EffectTimeout ends an effect that the store or the network has left hanging. See Answered.
	EffectTimeout = 5 * time.Second
)

var eventSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "tieline_event_seconds", Help: "A histogram of the leader's events. The rate of its sum is the share of time that it is busy.",
	Buckets: prometheus.ExponentialBuckets(0.0001, 10, 5),
})

// Effect is slow work. The function that it returns is its result: an event for the machine.
type Effect func(ctx context.Context) (then func())

// Host is all that a machine knows of the world, besides the messages that it is given.
type Host interface {
	// Now is for measuring intervals, which setting the machine's clock does not change. It is not to
	// be trusted for the time of day: see package clock.
	Now() time.Time
	Go(Effect)
}

// Loop is the Host of a real process. It lasts as long as its context, or until a panic that its machine has
// not caught. The machine's state is then in doubt, but the next term reads its own from the store.
type Loop struct {
	ctx     context.Context
	end     context.CancelCauseFunc
	mu      sync.Mutex
	effects sync.WaitGroup
	watched watchdog
}

// NewLoop returns a loop that has no machine yet.
func NewLoop(ctx context.Context) *Loop {
	ctx, end := context.WithCancelCause(ctx)
	return &Loop{ctx: ctx, end: end}
}

// Now reads the clock.
func (l *Loop) Now() time.Time { return time.Now() }

// Go starts an effect. Only an event may call it.
func (l *Loop) Go(effect Effect) {
	l.effects.Go(func() {
		ctx, cancel := withPatience(l.ctx)
		defer cancel()
		l.Do(Guarded(effect, l.end)(ctx))
	})
}

// Do handles one event, unless the loop has ended.
func (l *Loop) Do(event func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() == nil {
		defer l.Watch("", 0)()
		began := time.Now()
		if cause := Catch(event); cause != nil {
			l.end(cause)
		}
		eventSeconds.Observe(time.Since(began).Seconds())
	}
}

// Done is closed when the loop ends.
func (l *Loop) Done() <-chan struct{} { return l.ctx.Done() }

// Err says why the loop has ended.
func (l *Loop) Err() error { return context.Cause(l.ctx) }

// Run ticks until the loop ends, and then waits for its effects. It returns a *Stuck if an event, or other work that is
// watched, does not end. Nothing can stop that work, so the process must then start again.
func (l *Loop) Run(tick func()) error {
	running, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		l.run(tick)
	}()
	return l.watched.keepWatch(running)
}

func (l *Loop) run(tick func()) {
	for l.Do(tick); AwaitBeat(l.ctx, TickInterval); {
		l.Do(tick)
	}
	l.Do(func() {}) // An event still under way may yet start an effect.
	l.effects.Wait()
}

// Periodic is an effect that recurs, one at a time. Its zero value is due at once.
type Periodic struct {
	busy bool
	due  time.Time
}

// Hasten makes the effect due, even if it is under way.
func (p *Periodic) Hasten() { p.due = time.Time{} }

// Due reports whether Start would start the effect.
func (p *Periodic) Due(now time.Time) bool { return !p.busy && !now.Before(p.due) }

// Start starts the effect if it is due, and makes it due again after the interval.
func (p *Periodic) Start(host Host, interval time.Duration, effect Effect) {
	now := host.Now()
	if !p.Due(now) {
		return
	}
	p.busy, p.due = true, now.Add(interval)
	host.Go(func(ctx context.Context) func() {
		then := effect(ctx)
		return func() {
			p.busy = false
			then()
		}
	})
}
