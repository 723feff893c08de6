// Package probe measures a node's links on the real clock and network, for package placement.
package probe

import (
	"context"
	"sync"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/protocol/placement"
)

// retryPause follows a probe that has failed.
const retryPause = placement.WatchfulPause

// Result is what is known of one link.
type Result[Answer any] struct {
	Distance placement.Distance
	// Answer is the last that the other end gave, if any.
	Answer Answer
}

// Links probes all the nodes of one kind. It is safe for concurrent use.
type Links[Answer any] struct {
	standing func(name string) placement.Standing

	mu      sync.Mutex
	links   placement.Links
	answers map[string]Answer
}

// NewLinks takes a function that says what depends on a link.
func NewLinks[Answer any](standing func(name string) placement.Standing) *Links[Answer] {
	return &Links[Answer]{standing: standing, links: placement.Links{}, answers: map[string]Answer{}}
}

// Keep probes one node until the context ends.
func (l *Links[Answer]) Keep(ctx context.Context, name string, ask func(context.Context) (Answer, error)) {
	for ctx.Err() == nil {
		l.Sent(name)
		asking, cancel := context.WithTimeout(ctx, placement.CutAfter)
		answer, err := ask(asking)
		cancel()
		if err == nil {
			l.Answered(name, answer)
			l.Rest(ctx, name, placement.Links.Pause)
		} else {
			machine.AwaitBeat(ctx, retryPause)
		}
	}
}

// Rest waits until a link that has just answered is due for its next probe, or the context ends.
func (l *Links[Answer]) Rest(ctx context.Context, name string, rule func(placement.Links, time.Time, placement.Standing) time.Duration) {
	for began := time.Now(); ; {
		standing := l.standing(name)
		l.mu.Lock()
		pause := rule(l.links, time.Now(), standing)
		l.mu.Unlock()
		// It ends on the nearest beat, so that a process sends its probes together.
		beat := min(pause, placement.WatchfulPause)
		if time.Since(began) >= pause-beat/2 || !machine.AwaitBeat(ctx, beat) {
			return
		}
	}
}

// Sent notes a probe.
func (l *Links[Answer]) Sent(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.links[name] == nil {
		l.links[name] = &placement.Link{}
	}
	l.links[name].Sent(time.Now())
}

// Answered notes an answer.
func (l *Links[Answer]) Answered(name string, answer Answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if link := l.links[name]; link != nil {
		link.Answered(time.Now())
		l.answers[name] = answer
	}
}

// Distances returns those of all the links, for nodes that come and go. It forgets those that have gone.
func (l *Links[Answer]) Distances() (distances []placement.Distance) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for name, link := range l.links {
		if link.Wait(now) > placement.Unreachable {
			delete(l.links, name)
			delete(l.answers, name)
		} else {
			distances = append(distances, link.Distance(now))
		}
	}
	return distances
}

// Answers returns the last one over each link that is not cut.
func (l *Links[Answer]) Answers() (answers []Answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, answer := range l.answers {
		if !l.links[name].Distance(time.Now()).IsCut() {
			answers = append(answers, answer)
		}
	}
	return answers
}

// Result returns what is known of the link to a node. One that has never answered is cut.
func (l *Links[Answer]) Result(name string) Result[Answer] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if link := l.links[name]; link != nil {
		return Result[Answer]{link.Distance(time.Now()), l.answers[name]}
	}
	return Result[Answer]{Distance: placement.Cut}
}
