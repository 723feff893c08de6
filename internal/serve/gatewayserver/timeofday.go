package gatewayserver

import (
	"context"

	"tieline/internal/host/clock"
)

// groupTime returns a clock that follows the group's until the context ends.
func groupTime(ctx context.Context, clocks clock.Group) func() clock.Interval {
	keeper := clock.NewKeeper(clocks)
	keeper.Await(ctx)
	go keeper.Run(ctx)
	return keeper.Now
}
