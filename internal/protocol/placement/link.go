// Package placement decides which replica of a group should lead, and by which route a gateway
// should reach the coordinator's leader, from the round trips of small probes.
//
// Raft replaces a leader only when it has lost its majority. A leader that still has one, but is cut
// off from those whom it serves or is slow to reach them, has to notice that itself and hand over.
// The package is pure: it is told the time, and sends nothing. journal/partial-partitions.md has the
// measurements behind its constants.
package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Unreachable stands for the round trip of a link that is cut. No distance is longer.
	Unreachable = 10 * time.Second
	// CutAfter is how long a probe may go unanswered before its link counts as cut.
	CutAfter = 2 * time.Second

	// window is how long a round trip is remembered.
	window = 3 * time.Second
	// usualShare is the share of round trips that may be longer than the usual one. A link that
	// loses a quarter of its packets has more than that, each of which waits 200 ms to be sent again.
	usualShare = 0.1
	// grace is how long a probe may be under way before it counts against a leader.
	grace = 500 * time.Millisecond
)

// Distance sums up a link's recent round trips in two ways. A leader is judged by Usual, and a
// replica that might replace it by Worst, so that chance does not favour a change.
type Distance struct {
	Usual time.Duration `json:"usual_ns"`
	Worst time.Duration `json:"worst_ns"`
}

// Cut is the distance of a link that carries nothing.
var Cut = Distance{Unreachable, Unreachable}

// IsCut reports whether a probe has gone unanswered for too long.
func (d Distance) IsCut() bool { return d.Worst >= Unreachable }

// Plus is the distance over two links in a row.
func (d Distance) Plus(next Distance) Distance {
	return Distance{min(d.Usual+next.Usual, Unreachable), min(d.Worst+next.Worst, Unreachable)}
}

func byWorst(a, b Distance) int {
	return cmp.Or(cmp.Compare(a.Worst, b.Worst), cmp.Compare(a.Usual, b.Usual))
}

// Link is the record of the probes to one other node, of which one is under way at a time. Its zero
// value is cut.
type Link struct {
	trips []trip
	// waitingSince is when the first probe after the last answer was sent, if one has been.
	waitingSince time.Time
}

type trip struct {
	ended time.Time
	took  time.Duration
}

// Sent notes a probe. One that replaces a failed probe goes on with that one's wait.
func (l *Link) Sent(now time.Time) {
	if l.waitingSince.IsZero() {
		l.waitingSince = now
	}
}

// Answered notes the answer to the last probe.
func (l *Link) Answered(now time.Time) {
	if l.waitingSince.IsZero() {
		return
	}
	l.trips = slices.DeleteFunc(l.trips, func(t trip) bool { return now.Sub(t.ended) > window })
	l.trips = append(l.trips, trip{now, min(now.Sub(l.waitingSince), CutAfter)})
	l.waitingSince = time.Time{}
}

// Distance leaves the longest two or more round trips out of Usual, so that a leader which is held
// up once or twice stays. The probe that is under way counts too, since a cut link has no others.
func (l *Link) Distance(now time.Time) Distance {
	if len(l.trips) == 0 {
		return Cut
	}
	took := make([]time.Duration, len(l.trips))
	for i, t := range l.trips {
		took[i] = t.took
	}
	slices.Sort(took)
	without := func(longest int) time.Duration { return took[max(0, len(took)-1-longest)] }
	wait := l.Wait(now)
	d := Distance{
		Usual: min(max(without(max(2, int(usualShare*float64(len(took))))), wait-grace), Unreachable),
		Worst: max(without(0), wait),
	}
	if wait >= CutAfter {
		d.Worst = Unreachable
	}
	return d
}

// Wait is how long the oldest unanswered probe has been under way.
func (l *Link) Wait(now time.Time) time.Duration {
	if l.waitingSince.IsZero() {
		return 0
	}
	return now.Sub(l.waitingSince)
}

// ToMajority is how far a replica is from a majority of its group, given its links to the others.
func ToMajority(others []Distance) Distance {
	if len(others) == 0 {
		return Distance{}
	}
	return slices.SortedFunc(slices.Values(others), byWorst)[(len(others)+1)/2-1]
}

// ToWorkers is the median distance of the workers that a replica reaches. One worker is enough for a
// run, and a dead one says nothing about the replica.
func ToWorkers(workers []Distance) Distance {
	workers = slices.SortedFunc(slices.Values(workers), byWorst)
	if len(workers) == 0 {
		return Cut
	}
	reached := slices.IndexFunc(append(workers, Cut), Distance.IsCut)
	return workers[max(0, reached-1)/2]
}
