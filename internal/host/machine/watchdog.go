package machine

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Work is stuck once it has had stuckAfter, and whatever more its size calls for. That is not measured by the clock, because
// a machine that is paused or overloaded has not given the work that time. Each beat of the watchdog counts for the processor
// time that the process used in it, or for idleShare of what it could have used if that is more. So work that spins is
// given up after 15 s, work that waits after a minute, and work that is starved only once it has had its time.
const (
	stuckAfter   = 15 * time.Second
	watchdogBeat = 500 * time.Millisecond
	idleShare    = 0.25
	// A recursion can overflow its stack within a second, so the memory is looked at with every tick.
	glancesPerBeat = int(watchdogBeat / TickInterval)
	// probeTime is several of the slices for which a scheduler favours a thread that has just woken.
	probeTime = 25 * time.Millisecond
)

// Stuck says that some work has not ended.
type Stuck struct {
	// Subject is what Watch was told, or empty for an event that was at no such work.
	Subject string
	// Suspects takes its place if the memory has run away while several subjects were being worked on.
	Suspects []string
}

func (s *Stuck) Error() string {
	if len(s.Suspects) > 0 {
		return "the memory runs away in the leader's work on " + strings.Join(s.Suspects, " or ")
	}
	if s.Subject == "" {
		return "an event of the leader does not end"
	}
	return "the leader's work on " + s.Subject + " does not end"
}

// Watch says that an event or an effect begins to calculate for a subject, until it calls done. The work is
// allowed so much more processor time than usual.
func (l *Loop) Watch(subject string, more time.Duration) (done func()) {
	return l.watched.begin(subject, more)
}

type watchdog struct {
	mu       sync.Mutex
	works    map[*work]struct{}
	suspects []string
	// Only keepWatch uses these: see ownMemory.
	excused   uint64
	excusedAt time.Time
}

type work struct {
	subject      string
	goroutine    string
	had, allowed time.Duration
	// found is the memory that was in use at its first beat, and glimpsed that at its first glance.
	found    memory
	glimpsed *memory
}

func (w *watchdog) begin(subject string, more time.Duration) (done func()) {
	begun := &work{subject: subject, allowed: stuckAfter + more}
	if subject != "" {
		begun.goroutine = ownGoroutine()
	}
	w.note(func() { w.works[begun] = struct{}{} })
	return func() { w.note(func() { delete(w.works, begun) }) }
}

// note also counts as progress of the event, which may be working for many subjects in turn.
func (w *watchdog) note(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.works == nil {
		w.works = map[*work]struct{}{}
	}
	change()
	for each := range w.works {
		if each.subject == "" {
			each.had = 0
		}
	}
}

func (w *watchdog) keepWatch(ctx context.Context) error {
	for before, glances := processorTime(), 1; AwaitBeat(ctx, TickInterval); glances++ {
		inUse := w.ownMemory()
		if stuck := w.glance(func() memory { return inUse }); stuck != nil {
			return stuck
		}
		if glances%glancesPerBeat != 0 {
			continue
		}
		now, share := processorTime(), 1.0
		used := now - before
		if w.lingers() && float64(used) < idleShare*float64(watchdogBeat) {
			share = processorShare()
			now = processorTime()
		}
		w.noteMemory(inUse)
		if stuck := w.beat(used, share); stuck != nil {
			return stuck
		}
		before = now
	}
	return nil
}

// glance returns the work under which the memory has run away, if no other subject's could be to blame or its stack shows it.
func (w *watchdog) glance(inUse func() memory) *Stuck {
	w.mu.Lock()
	defer w.mu.Unlock()
	var works []*work
	for each := range w.works {
		if each.subject != "" {
			works = append(works, each)
		}
	}
	if len(works) == 0 {
		return nil
	}
	now, alone, runaway, deep := inUse(), true, false, false
	for _, each := range works {
		each.glimpsed = cmp.Or(each.glimpsed, &now)
		alone, runaway = alone && each.subject == works[0].subject, runaway || now.hasRunAwayFrom(*each.glimpsed)
		deep = deep || now.stacksHaveRunAwayFrom(*each.glimpsed)
	}
	if !runaway {
		return nil
	}
	if alone {
		return &Stuck{Subject: works[0].subject}
	}
	if !deep {
		return nil
	}
	recursing := recursingGoroutines()
	for _, each := range works {
		if recursing[each.goroutine] {
			return &Stuck{Subject: each.subject}
		}
	}
	return nil
}

// noteMemory ends the time of the work under which the memory has run away. Go does not say which goroutine has
// allocated it, so if several subjects are being worked on, they are all suspects and none is blamed.
func (w *watchdog) noteMemory(now memory) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var subjects []string
	var under []*work
	for each := range w.works {
		if each.subject != "" && !slices.Contains(subjects, each.subject) {
			subjects = append(subjects, each.subject)
		}
		if each.had == 0 {
			each.found = now
		} else if now.hasRunAwayFrom(each.found) {
			under = append(under, each)
		}
	}
	if len(under) > 0 && len(subjects) > 1 {
		w.suspects = slices.Sorted(slices.Values(subjects))
		return
	}
	for _, each := range under {
		each.allowed = 0
	}
}

// lingers reports whether some work has outlasted a beat.
func (w *watchdog) lingers() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for each := range w.works {
		if each.had > 0 {
			return true
		}
	}
	return false
}

// beat returns the work that is stuck, if any. The process could have had the given share of a processor.
// An event may take as long as the work for a subject that it contains, and that work is then the one to blame.
func (w *watchdog) beat(used time.Duration, share float64) (stuck *Stuck) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.suspects != nil {
		return &Stuck{Suspects: w.suspects}
	}
	var event *work
	inTime := false
	for each := range w.works {
		each.had += min(max(used, time.Duration(idleShare*share*float64(watchdogBeat))), watchdogBeat)
		switch {
		case each.subject == "":
			event = each
		case each.had >= each.allowed:
			stuck = &Stuck{Subject: each.subject}
		default:
			inTime = true
		}
	}
	if stuck == nil && !inTime && event != nil && event.had >= event.allowed {
		return &Stuck{}
	}
	return stuck
}

// processorShare tells work that waits from work that is starved, by spinning for a moment.
func processorShare() float64 {
	began, before := time.Now(), processorTime()
	for processorTime()-before < probeTime {
	}
	return min(float64(probeTime)/float64(time.Since(began)), 1)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
