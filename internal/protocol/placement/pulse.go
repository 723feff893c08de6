package placement

import "time"

// Heartbeat is how often raft's leader calls each follower.
const Heartbeat = WatchfulPause

// Pulse is the record of one follower's answers to raft's heartbeats. They pass both ways as often as watchful probes would, so
// the leader's probes of its group can rest until one is late.
type Pulse struct{ last, late time.Time }

// Heard adds an answer.
func (p Pulse) Heard(now time.Time) Pulse {
	if p.isOverdue(now) {
		p.late = now
	}
	p.last = now
	return p
}

// Falters reports whether an answer is or has just been held up. A follower that has long been silent has nothing more to tell.
func (p Pulse) Falters(now time.Time) bool {
	return p.isOverdue(now) || now.Sub(p.late) <= alarmLasts
}

func (p Pulse) isOverdue(now time.Time) bool {
	silence := now.Sub(p.last)
	return silence > Heartbeat+suspect && silence < CutAfter
}
