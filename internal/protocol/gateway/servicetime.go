package gateway

import (
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
)

// No message passes while an area is cut off, so only time can say whether its files changed before or after a version
// that it missed. Both are therefore dated in the coordinator's time, which a leader carries on from the agendas by
// measuring intervals. A leader that has heard no agenda guesses from the area's clocks, and corrects its dates later.

// timesKept agendas are enough to have one that was not held up on its way.
const timesKept = 8

// serviceTime has, for the last agendas, how far the coordinator's time was ahead of the time since the term began.
type serviceTime []time.Duration

func (l *Leader) hearTime(agenda *pb.Agenda) {
	if agenda.TimeUnixMs != 0 && !l.began.IsZero() {
		ahead := time.Duration(agenda.TimeUnixMs)*time.Millisecond - l.Host.Now().Sub(l.began)
		l.serviceTime = append(l.serviceTime[max(len(l.serviceTime)+1-timesKept, 0):], ahead)
	}
}

// A moment is what an effect knows of the time, and of the area's link.
type moment struct {
	timeOfDay clock.Interval
	// service is the coordinator's time if `heard`. Otherwise dates are guessed, and signed with `leader`.
	service time.Time
	heard   bool
	leader  uint64
	// led is how long the term has lasted. sinceLook is zero in a leader's first look.
	led, sinceLook time.Duration
	// silence is how long the gateway has been answering its operator without the coordinator. A stall begins it anew, but
	// does not put the area in contact.
	silence   time.Duration
	inContact bool
	// serves says that the gateway could give its operator the vote's plan in force without the coordinator.
	serves bool
}

// noLeader signs the dates that a replica gives as it serves a change. The next leader to see one takes it over.
const noLeader = 1

func (l *Leader) moment() moment {
	now, s := l.Host.Now(), &l.standing
	m := moment{timeOfDay: l.TimeOfDay(), leader: uint64(l.began.UnixNano()), led: now.Sub(l.began)}
	if m.heard = len(l.serviceTime) > 0; m.heard {
		m.service = time.Unix(0, 0).Add(slices.Max(l.serviceTime) + m.led)
	}
	silence := min(m.led, s.contact.silence(now, l.agendaAt))
	m.inContact = silence < cutOffAfter
	if m.silence = min(silence, s.uptime.at(now)); !s.lookedAt.IsZero() {
		m.sinceLook = now.Sub(s.lookedAt)
	}
	return m
}

// now is the coordinator's time. A leader that has yet to hear it goes by the offset at the vote, and in doubt by the
// later clock, so that no period that has begun is taken for open.
func (m moment) now(own *records.StandingPlan) time.Time {
	if m.heard {
		return m.service
	}
	return m.timeOfDay.Latest.Add(time.Duration(own.GetClockOffsetMs()) * time.Millisecond)
}

// doubt is how much earlier than `now` it may be.
func (m moment) doubt() time.Duration {
	if m.heard {
		return 0
	}
	return m.timeOfDay.Width()
}

// clockOffset says how far the coordinator's time is ahead of the area's. It takes the least that the area's clocks
// allow, since a later leader may not have the wrong one among them.
func (m moment) clockOffset() time.Duration {
	if !m.heard {
		return 0
	}
	return min(m.service.Sub(m.timeOfDay.Earliest), max(m.service.Sub(m.timeOfDay.Latest), 0))
}

// ageOf a change that some replica has dated by the area's clocks. That is believed only as far as this leader has not
// seen otherwise.
func (m moment) ageOf(changed time.Time) time.Duration {
	age := max(m.timeOfDay.Earliest.Sub(changed), 0)
	if m.sinceLook > 0 {
		return min(age, m.sinceLook)
	}
	return age
}

// date records that a replan has been due for so long.
func (m moment) date(replan *records.Replans_Replan, own *records.StandingPlan, age time.Duration) {
	replan.SinceUnixMs, replan.GuessedBy, replan.GuessedAfterMs = m.now(own).Add(-age).UnixMilli(), 0, 0
	if !m.heard {
		replan.GuessedBy, replan.GuessedAfterMs = m.leader, (m.led - age).Milliseconds()
	}
}

// correct replaces a guessed date, if this leader knows better.
func (m moment) correct(replan *records.Replans_Replan, own *records.StandingPlan) {
	switch {
	case replan.GuessedBy == noLeader:
		m.date(replan, own, m.ageOf(time.UnixMilli(replan.SinceUnixMs-own.ClockOffsetMs)))
	case m.heard && replan.GuessedBy == m.leader:
		m.date(replan, own, m.led-time.Duration(replan.GuessedAfterMs)*time.Millisecond)
	case m.heard && isGuessed(replan):
		m.date(replan, own, max(m.service.Sub(time.UnixMilli(replan.SinceUnixMs)), 0))
	}
}
