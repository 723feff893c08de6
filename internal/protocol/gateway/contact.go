package gateway

import (
	"context"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/publish"
)

// An operator is told that the area is cut off when its gateway cannot name the latest version, which takes a majority of
// the coordinator's replicas. Agendas do not show that: they can come without such a majority, and stop beside one. So
// while it matters to what is followed, the leader puts the operator's question itself.

// contactPatience is as long as an operator's read waits.
const contactInterval, contactPatience = time.Second, 4 * time.Second

type contact struct {
	matters bool
	asking  machine.Periodic
	// answeredAt is when the last answer came. unansweredSince is when the leader next asked, or zero.
	answeredAt, unansweredSince time.Time
}

// silence says for how long the area has been out of contact. Agendas stand in for answers while nothing is asked.
func (c *contact) silence(now, agendaAt time.Time) time.Duration {
	silence := min(now.Sub(agendaAt), now.Sub(c.answeredAt))
	if c.unansweredSince.IsZero() {
		return silence
	}
	return max(silence, now.Sub(c.unansweredSince))
}

// hearAgenda asks again after a long gap, or else a question that was lost in it would prolong the cut. Only the answer ends that.
func (c *contact) hearAgenda(gap time.Duration) {
	if gap >= cutOffAfter {
		c.asking = machine.Periodic{}
	}
}

func (l *Leader) watchContact() {
	c := &l.standing.contact
	if !c.matters {
		c.unansweredSince = time.Time{}
		return
	}
	if now := l.Host.Now(); c.unansweredSince.IsZero() && c.asking.Due(now) {
		c.unansweredSince = now
	}
	c.asking.Start(l.Host, contactInterval, l.guarded(func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, contactPatience)
		defer cancel()
		if _, err := l.Area.Latest(ctx); err != nil {
			return func() {}
		}
		return func() { c.answeredAt, c.unansweredSince = l.Host.Now(), time.Time{} }
	}))
}

// contactMatters reports whether the area would follow anything but its published plan if it were cut off: a new plan, or
// that for the next roll.
func (m moment) contactMatters(glance *publish.Glance) bool {
	hasNewPlan := func(list *records.Replans) bool {
		return slices.ContainsFunc(list.Replans, func(replan *records.Replans_Replan) bool {
			return replan.Number > list.Published && (replan.State == publish.Awaited || isUsable(replan))
		})
	}
	now, vote := m.now(nil), glance.Vote
	inTail := vote.GetRolledStart() != nil && now.Add(cutOffAfter).After(vote.RolledStart.AsTime()) && now.Before(vote.Until.AsTime())
	return inTail || slices.ContainsFunc(glance.Replans, hasNewPlan)
}
