package gatewayserver

import (
	"context"

	"tieline/internal/host/audit"
)

// dated gives a change the group's time in place of this replica's. That decides from which period a plan is
// adopted, and whether a measurement lies ahead. In doubt it is the later time, which cannot rewrite the past.
func (s *Service) dated(ctx context.Context) context.Context {
	caller := audit.CallerOf(ctx)
	caller.At = s.leadership.clock.Await(ctx).Latest
	return audit.WithCaller(ctx, caller)
}
