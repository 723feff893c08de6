package replica_test

import (
	"context"
	"testing"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// The pauses stand for a slow link.
func TestAnEffectOutlastsItsTimeoutWhileItsReadsAreAnswered(t *testing.T) {
	member, ended := startGroup(t, 1).members[0], make(chan error)
	machine.NewLoop(t.Context()).Go(func(ctx context.Context) func() {
		for began := time.Now(); time.Since(began) < machine.EffectTimeout+time.Second && machine.Sleep(ctx, 50*time.Millisecond); {
			_, _ = member.Read(ctx, []store.Span{store.Key("any")})
		}
		err := ctx.Err()
		return func() { ended <- err }
	})
	must(t, <-ended)
}
