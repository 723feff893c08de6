package connlimit

import (
	"context"
	"sync"

	"golang.org/x/time/rate"
)

// Pace is a rate that its callers share equally. Each has one request at a time in the common
// queue, so a caller with a thousand waiting delays another by one.
type Pace struct {
	limiter *rate.Limiter

	mu     sync.Mutex
	queues map[string]*queue
}

// queue is the requests of one caller. The first of them fills the channel.
type queue struct {
	first  chan struct{}
	length int
}

// NewPace allows a burst of one second's worth.
func NewPace(perSecond int) *Pace {
	return &Pace{limiter: rate.NewLimiter(rate.Limit(perSecond), perSecond), queues: map[string]*queue{}}
}

// Wait returns nil when it is the caller's turn to use an amount, or an error if the context ends first.
func (p *Pace) Wait(ctx context.Context, caller string, amount int) error {
	q := p.resize(caller, +1)
	defer p.resize(caller, -1)
	select {
	case q.first <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-q.first }()
	return p.limiter.WaitN(ctx, amount)
}

func (p *Pace) resize(caller string, by int) *queue {
	p.mu.Lock()
	defer p.mu.Unlock()
	q := p.queues[caller]
	if q == nil {
		q = &queue{first: make(chan struct{}, 1)}
		p.queues[caller] = q
	}
	if q.length += by; q.length == 0 {
		delete(p.queues, caller)
	}
	return q
}
