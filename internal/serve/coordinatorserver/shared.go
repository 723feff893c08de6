package coordinatorserver

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

const (
	sharedReadsPerSecond = 2
	// longestSharedRead and the wait for a turn leave time to say that the replica is unavailable.
	longestSharedRead = 3 * time.Second
)

// sharedRead makes a costly read at a bounded rate, and once for all who are waiting. Nobody joins one that has
// begun, so it stays linearizable. Callers must not change the result.
type sharedRead[T any] struct {
	read    func(context.Context) (T, error)
	turns   *rate.Limiter
	waiting singleflight.Group
}

func share[T any](read func(context.Context) (T, error)) *sharedRead[T] {
	return &sharedRead[T]{read: read, turns: rate.NewLimiter(sharedReadsPerSecond, 1)}
}

func (s *sharedRead[T]) get() (T, error) {
	found, err, _ := s.waiting.Do("", func() (any, error) {
		time.Sleep(s.turns.Reserve().Delay())
		s.waiting.Forget("")
		ctx, cancel := context.WithTimeout(context.Background(), longestSharedRead)
		defer cancel()
		return s.read(ctx)
	})
	return found.(T), err
}
