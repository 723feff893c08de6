package gateway

import (
	"context"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// A gateway whose storage hangs, or whose process is stopped, can keep its leader. But it serves no plan meanwhile, so its
// operator follows the published one, as if it were down. The leader sees either fault as a gap in its own reads.
// Slow links between the replicas leave no such gap, yet the operator's read is a chain of many and runs out of time. So
// while the coordinator is silent, the leader makes that read too.

// stalledAfter is well short of cutOffAfter, so that a stall which goes unnoticed cannot pass for a cut.
const uptimeInterval, stalledAfter = time.Second, 3 * time.Second

// tryPlanAfter so much silence, a read that runs out of time does so before cutOffAfter.
const tryPlanAfter = (cutOffAfter - contactPatience) / 2

// uptime is the stretch of time in which the store has been answering the leader, and fast enough for an operator.
type uptime struct {
	reading       machine.Periodic
	since, readAt time.Time
	// trying reads the plan in force. triedAt is when the read under way began, or zero. wasSlow is about the last one.
	trying  machine.Periodic
	triedAt time.Time
	wasSlow bool
}

func (u *uptime) isOverdue(now time.Time) bool {
	return !u.triedAt.IsZero() && now.Sub(u.triedAt) >= contactPatience
}

func (u *uptime) isStalled(now time.Time) bool { return now.Sub(u.readAt) >= stalledAfter }

func (u *uptime) at(now time.Time) time.Duration {
	if u.isStalled(now) || u.wasSlow || u.isOverdue(now) {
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

func (u *uptime) noteTry(now time.Time) {
	if u.wasSlow {
		u.since = now
	}
	u.wasSlow, u.triedAt = u.isOverdue(now), time.Time{}
}

// tryPlanInForce does no more than an operator's read, so it is late only if that would be.
func (l *Leader) tryPlanInForce() {
	now, u, c := l.Host.Now(), &l.standing.uptime, &l.standing.contact
	isSilent := c.matters && c.silence(now, l.agendaAt) >= tryPlanAfter
	if !isSilent && !u.wasSlow || !u.trying.Due(now) {
		return
	}
	u.triedAt = now
	u.trying.Start(l.Host, uptimeInterval, l.guarded(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, contactPatience)
		defer cancel()
		// Only the time counts: a look finds out whether there is a plan to serve.
		if _, standing, err := l.Area.InForce(ctx); err == nil {
			_, _, _ = plansInForce(ctx, l.Area, standing)
		}
		return func() { u.noteTry(l.Host.Now()) }
	}))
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
