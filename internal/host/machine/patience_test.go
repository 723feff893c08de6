package machine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEffectLastsAsLongAsTheStoreAnswers(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	for name, c := range map[string]struct {
		answers int
		want    time.Duration
	}{
		"it hangs at once":       {0, EffectTimeout},
		"it hangs after a chain": {25, 25*roundTrip + EffectTimeout},
		"it never ends":          {1000, longestEffect},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				loop, began := NewLoop(t.Context()), time.Now()
				loop.Go(func(ctx context.Context) func() {
					for i := 0; i < c.answers && Sleep(ctx, roundTrip); i++ {
						Answered(ctx)
					}
					<-ctx.Done()
					return func() {}
				})
				if loop.effects.Wait(); time.Since(began) != c.want {
					t.Errorf("it ended after %v, want %v", time.Since(began), c.want)
				}
			})
		})
	}
}
