package gateway

import (
	"context"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// A gateway whose storage hangs, or whose process is stopped, can keep its leader. But it serves no plan meanwhile, so its
// operator follows the published one, as if it were down. The leader sees either fault as a gap in its own reads.

// stalledAfter is well short of cutOffAfter, so that a stall which goes unnoticed cannot pass for a cut.
const uptimeInterval, stalledAfter = time.Second, 3 * time.Second

// uptime is the stretch of time in which the store has been answering the leader.
type uptime struct {
	reading       machine.Periodic
	since, readAt time.Time
}

func (u *uptime) isStalled(now time.Time) bool { return now.Sub(u.readAt) >= stalledAfter }

func (u *uptime) at(now time.Time) time.Duration {
	if u.isStalled(now) {
		return 0
	}
	return now.Sub(u.since)
}

func (u *uptime) noteRead(now time.Time) {
	if u.isStalled(now) {
		u.since = now
	}
	u.readAt = now
}

// watchUptime reads only when the look at the votes is late, which may be busy with large plans.
func (l *Leader) watchUptime() {
	u := &l.standing.uptime
	if !l.standing.hasVote || l.Host.Now().Sub(u.readAt) < uptimeInterval {
		return
	}
	u.reading.Start(l.Host, watchInterval, l.guarded(func(ctx context.Context) func() {
		if err := store.Read(ctx, l.Area.Store, store.Has(epochKey, new(bool))); err != nil {
			return func() {}
		}
		return func() { u.noteRead(l.Host.Now()) }
	}))
}
