// Package probe measures a node's links on the real clock and network, for package placement.
package probe

import (
	"context"
	"sync"
	"time"

	"tieline/internal/protocol/placement"
)

// retryPause follows a probe that has failed.
const retryPause = 250 * time.Millisecond

// Result is what is known of one link.
type Result[Answer any] struct {
	Distance placement.Distance
	// Answer is the last that the other end gave, if any.
	Answer Answer
}

// Links probes all the nodes of one kind. It is safe for concurrent use.
type Links[Answer any] struct {
	pace func() time.Duration

	mu      sync.Mutex
	links   placement.Links
	answers map[string]Answer
}

// NewLinks takes a function that gives their placement.Pace.
func NewLinks[Answer any](pace func() time.Duration) *Links[Answer] {
	return &Links[Answer]{pace: pace, links: placement.Links{}, answers: map[string]Answer{}}
}

// Keep probes one node until the context ends.
func (l *Links[Answer]) Keep(ctx context.Context, name string, ask func(context.Context) (Answer, error)) {
	for ctx.Err() == nil {
		l.Sent(name)
		asking, cancel := context.WithTimeout(ctx, placement.CutAfter)
		pause := retryPause
		if answer, err := ask(asking); err == nil {
			pause = l.Answered(name, answer)
		}
		cancel()
		select {
		case <-time.After(pause):
		case <-ctx.Done():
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

// Answered notes an answer, and returns how long to wait before the next probe.
func (l *Links[Answer]) Answered(name string, answer Answer) (pause time.Duration) {
	pace := l.pace()
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if link := l.links[name]; link != nil {
		link.Answered(now)
		l.answers[name] = answer
	}
	return l.links.Pause(now, pace)
}

// Count returns how many nodes have been probed, and not forgotten.
func (l *Links[Answer]) Count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.links)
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

// Result returns what is known of the link to a node. One that has never answered is cut.
func (l *Links[Answer]) Result(name string) Result[Answer] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if link := l.links[name]; link != nil {
		return Result[Answer]{link.Distance(time.Now()), l.answers[name]}
	}
	return Result[Answer]{Distance: placement.Cut}
}
