package controlroom

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"runtime/debug"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// readsPerSecond is all the work that pages can give a replica, however many are open.
	readsPerSecond, readBurst = 20, 10
	// mostWaiting keeps one organisation's pages from filling the queue for everyone else's.
	mostWaiting = 32
)

// question is a call. Two callers who ask the same question may be given the same answer.
type question struct {
	// area is the asker's. Each is shown something different: see Redact.
	area, procedure, body string
	gzip                  bool
}

// batches answers questions at a bounded rate, and each once for all who are waiting for it. Nobody
// joins a read that has begun, so unlike a cache it keeps reads linearizable.
type batches struct {
	turns *rate.Limiter

	mu      sync.Mutex
	waiting map[question]*answer
	// queued counts the waiting questions by area.
	queued map[string]int
}

func newBatches(turns *rate.Limiter) *batches {
	return &batches{turns: turns, waiting: map[question]*answer{}, queued: map[string]int{}}
}

// ask returns the answer that `read` gives at the question's next turn.
func (b *batches) ask(ctx context.Context, q question, read func(http.ResponseWriter)) (*answer, error) {
	b.mu.Lock()
	a := b.waiting[q]
	if a == nil && b.queued[q.area] < mostWaiting {
		a = &answer{header: http.Header{}, status: http.StatusOK, ready: make(chan struct{})}
		b.waiting[q] = a
		b.queued[q.area]++
		go func() {
			defer close(a.ready)
			defer a.survivePanic(q)
			b.awaitTurn(q)
			read(a)
		}()
	}
	b.mu.Unlock()
	if a == nil {
		return nil, errBusy
	}
	select {
	case <-a.ready:
		return a, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (b *batches) awaitTurn(q question) {
	_ = b.turns.Wait(context.Background()) // which cannot fail without a deadline
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.waiting, q)
	b.queued[q.area]--
}

// answer records a response, to be sent any number of times once it is ready.
type answer struct {
	bytes.Buffer
	header http.Header
	status int
	ready  chan struct{}
}

// survivePanic does what net/http does for a handler in its own goroutine: the call fails, and the process goes on.
func (a *answer) survivePanic(q question) {
	if cause := recover(); cause != nil {
		slog.Error("answering a page failed", "procedure", q.procedure, "cause", cause, "stack", string(debug.Stack()))
		a.Reset()
		a.header, a.status = http.Header{}, http.StatusInternalServerError
	}
}

func (a *answer) Header() http.Header    { return a.header }
func (a *answer) WriteHeader(status int) { a.status = status }

func (a *answer) send(w http.ResponseWriter) {
	maps.Copy(w.Header(), a.header)
	w.WriteHeader(a.status)
	_, _ = w.Write(a.Bytes()) // The browser has gone if this fails.
}
