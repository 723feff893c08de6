package machine

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// Work is stuck once it has had stuckAfter. That is not measured by the clock alone, because a machine that is paused
// or overloaded has not given the work that time. Each beat of the watchdog counts for the processor time that the
// process used in it, or for idleShare of a beat if that is more. So work that spins is given up after 15 s, and
// work that waits, or is starved, after a minute.
const (
	stuckAfter   = 15 * time.Second
	watchdogBeat = 500 * time.Millisecond
	idleShare    = 0.25
)

// Stuck says that some work has not ended.
type Stuck struct {
	// Subject is what Watch was told, or empty for an event that was at no such work.
	Subject string
}

func (s *Stuck) Error() string {
	if s.Subject == "" {
		return "an event of the leader does not end"
	}
	return "the leader's work on " + s.Subject + " does not end"
}

// Watch says that an event or an effect begins to calculate for a subject, until it calls done.
func (l *Loop) Watch(subject string) (done func()) { return l.watched.begin(subject) }

type watchdog struct {
	mu sync.Mutex
	// had is the time that each piece of work has had.
	had map[*Stuck]time.Duration
}

func (w *watchdog) begin(subject string) (done func()) {
	work := &Stuck{subject}
	w.note(func() { w.had[work] = 0 })
	return func() { w.note(func() { delete(w.had, work) }) }
}

// note also counts as progress of the event, which may be working for many subjects in turn.
func (w *watchdog) note(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.had == nil {
		w.had = map[*Stuck]time.Duration{}
	}
	change()
	for work := range w.had {
		if work.Subject == "" {
			w.had[work] = 0
		}
	}
}

func (w *watchdog) keepWatch(ctx context.Context) error {
	for before := processorTime(); AwaitBeat(ctx, watchdogBeat); {
		now := processorTime()
		if stuck := w.beat(now - before); stuck != nil {
			return stuck
		}
		before = now
	}
	return nil
}

// beat returns the work that is stuck, if any. It prefers that for a subject to the event that contains it.
func (w *watchdog) beat(used time.Duration) (stuck *Stuck) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for work := range w.had {
		w.had[work] += min(max(used, time.Duration(idleShare*float64(watchdogBeat))), watchdogBeat)
		if w.had[work] >= stuckAfter && (stuck == nil || work.Subject != "") {
			stuck = work
		}
	}
	return stuck
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
