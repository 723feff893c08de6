package clock

import (
	"context"
	"slices"
	"time"
)

// Median returns the middle reading of the clocks that answer, or the earlier of two. Unlike Now, it gives a time even
// if this replica's own clock is the wrong one.
func (g Group) Median(ctx context.Context) time.Time {
	own, ahead := g.Own().Round(0), []time.Duration{0}
	for reply := range g.Ask(ctx) {
		if !reply.Time.IsZero() {
			ahead = append(ahead, reply.aheadOf(own))
		}
	}
	slices.Sort(ahead)
	return g.Own().Round(0).Add(ahead[(len(ahead)-1)/2])
}
