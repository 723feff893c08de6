package gatewayserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPausedReplicaOfTheCoordinatorCostsNoBulletin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		answer, err := firstInTurn(ctx, 3, func(ctx context.Context, turn int) (*int, error) {
			if turn == 0 {
				<-ctx.Done()
			}
			return &turn, ctx.Err()
		})
		if err != nil || *answer != 1 {
			t.Errorf("got %v and %v", answer, err)
		}
	})
}
