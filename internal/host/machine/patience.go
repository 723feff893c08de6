package machine

import (
	"context"
	"time"
)

// longestEffect ends an effect that the store keeps answering, such as one whose write is always overtaken.
const longestEffect = time.Minute

type patienceKey struct{}

// withPatience returns an effect's context. It ends once the effect has gone EffectTimeout without an answer. A
// limit on the whole would be too short for a chain of reads on a slow link, and each try would begin that again.
func withPatience(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, longestEffect)
	patience := time.AfterFunc(EffectTimeout, cancel)
	return context.WithValue(ctx, patienceKey{}, patience), func() {
		patience.Stop()
		cancel()
	}
}

// Answered says that the store has answered a call. If an effect made it, that effect is not hanging.
func Answered(ctx context.Context) {
	if patience, isEffect := ctx.Value(patienceKey{}).(*time.Timer); isEffect {
		patience.Reset(EffectTimeout)
	}
}
