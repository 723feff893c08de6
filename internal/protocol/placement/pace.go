package placement

import (
	"slices"
	"time"
)

// Probes are most of what an idle replica does, and on an overloaded machine they slow each other down.
// So a link is probed often only while a decision may depend on it.
const (
	// RestfulPause is for a link that would matter only if the leader's had a fault.
	RestfulPause = time.Second
	// IdleAfter is how long a replica stays watchful after the last reason to be.
	IdleAfter = 3 * time.Second
	// WatchfulPause is for a link that is in use, or may soon be. Whoever waits for longer must ask for the
	// Pause again this often.
	WatchfulPause = 200 * time.Millisecond
	// hurriedPause is for telling a loss rate, which takes dozens of probes.
	hurriedPause = 20 * time.Millisecond

	// suspect is a little less than TCP waits before it sends a packet again.
	suspect = 150 * time.Millisecond
	// alarmLasts is about twenty hurried probes. A link that loses a quarter of its packets all but never
	// passes so many, and a machine that was merely held up soon stops paying for them.
	alarmLasts = 400 * time.Millisecond
)

// Links are a node's links to all the nodes of one kind, by name.
type Links map[string]*Link

// Standing is what depends on one link.
type Standing struct {
	// Leads says that this replica leads, and Spare that it would have no use for the link just now if it did.
	Leads, Spare bool
	// Idle says, at a leader, that no run is waiting for it, and at a follower, that its leader is not troubled.
	Idle bool
	// ToLeader says that the link is a follower's to its own leader.
	ToLeader bool
	// Leaders is, at a follower, the leader's distance from the same kind of node.
	Leaders Distance
}

// Pause is how long to wait between a link's answer and its next probe.
//
// A follower hurries for as long as its leader is slow enough to be replaced: with only a few probes
// it could seem to have been spared a loss that afflicts them both.
func (links Links) Pause(now time.Time, s Standing) time.Duration {
	switch {
	case links.alarming(now):
		return hurriedPause
	case s.Leads && !s.Spare && !s.Idle:
		return WatchfulPause
	case s.Leads:
	case !s.Leaders.IsCut() && s.Leaders.Usual > margin:
		return hurriedPause
	case s.Leaders.Worst > suspect:
		return WatchfulPause
	case s.ToLeader && !s.Idle: // Its answers are how a follower learns that it should not rest.
		return 2 * WatchfulPause
	}
	if s.Idle && s.Spare {
		return 2 * RestfulPause
	}
	return RestfulPause
}

// WorkerPause is Pause for links that may be many. It is the longer the more there are.
func (links Links) WorkerPause(now time.Time, s Standing) time.Duration {
	pause, count := links.Pause(now, s), time.Duration(max(1, len(links)))
	if pause == hurriedPause {
		count = max(1, count/2)
	}
	return min(pause*count, max(RestfulPause, 2*pause))
}

func (links Links) alarming(now time.Time) bool {
	for _, link := range links {
		if link.alarming(now) {
			return true
		}
	}
	return false
}

// alarming reports whether a probe is or has just been held up. A link that is always slow, or is known to be
// cut, has nothing more to tell.
func (l *Link) alarming(now time.Time) bool {
	shortest := Unreachable
	for _, t := range l.trips {
		shortest = min(shortest, t.took)
	}
	heldUp := func(t trip) bool { return t.took > shortest+suspect && now.Sub(t.ended) <= alarmLasts }
	wait := l.Wait(now)
	return wait < CutAfter && heldUp(trip{now, wait}) || slices.ContainsFunc(l.trips, heldUp)
}

// IsTroubled reports whether a leader in this position may soon hand over. Its probes then say so.
func (p Position) IsTroubled() bool {
	return p.Unfit != "" || p.DiskDelay > RestfulPause || max(p.Majority.Worst, p.Coordinator.Worst, p.Workers.Worst) > suspect
}

// IsSparePeer reports whether a leader has sound links to a majority among the members before one.
func IsSparePeer(others []Distance, index int) bool {
	needed := (len(others) + 1) / 2
	return index >= needed && slices.MaxFunc(others[:needed], byWorst).Worst <= suspect
}

// IsSpare reports whether a route is a relay that is not needed, because the direct one is sound.
func IsSpare(routes []Route, index int) bool {
	_, direct := shortest(routes, func(route Route) bool { return route.Direct })
	return !routes[index].Direct && direct.Worst <= suspect
}
