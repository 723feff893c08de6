package machine

import (
	"context"
	"time"
)

var processBegan = time.Now()

// AwaitBeat waits for the next multiple of the period since the process began, and reports whether the
// context has outlived that. Waking an idle process costs far more than most polls do, and loops that keep
// to the same beat share that cost.
func AwaitBeat(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, untilBeat(period))
}

// NextBeat is AwaitBeat for a select.
func NextBeat(period time.Duration) <-chan time.Time { return time.After(untilBeat(period)) }

func untilBeat(period time.Duration) time.Duration {
	return period - time.Since(processBegan).Abs()%period
}

// Sleep reports whether the context has outlived a pause.
func Sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
