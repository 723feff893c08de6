package pool

import (
	"cmp"
	"slices"
	"time"
)

// While publishing runs own every worker, the what-ifs are guests of workers that have owners. They get
// the pauses between the owner's rounds. The area that is slowest has no such pauses, and a stream of
// publishing runs would starve them there. So a worker also gives them a time slice now and then.

const (
	// shortPause is about what the area that answers last waits for its next job. A worker that was lent
	// for so short a time would have to be recalled in every round.
	shortPause = 30 * time.Millisecond
	// timeSlice is how long an owner's job may be held back. The other areas then have a pause, and lend
	// their workers too, so the slices of different areas do not add up.
	timeSlice = time.Second
	// What-ifs earn a slice by waiting so many times as long: behind the most urgent publishing run,
	// which must not take a tenth longer because of them, and behind any other.
	waitsBehindFirst, waitsBehindLater = 12, 3
)

// whatIfShare is a worker's account with its what-ifs.
type whatIfShare struct {
	// earned is how much of the next slice they have earned, as of countedAt.
	earned    time.Duration
	countedAt time.Time
	sliceEnds time.Time
}

// countShare brings a worker's account up to date, and starts a slice if one is due and the worker is free.
func (p *Pool) countShare(w *worker, live []*worker, now time.Time) {
	s := &w.share
	passed := min(now.Sub(s.countedAt), lease) // A worker that was away has kept nobody waiting.
	s.countedAt = now
	switch {
	case slices.ContainsFunc(w.guests, func(r *Branch) bool { return r.whatIf && w.solves(r) }):
		s.earned = max(0, s.earned-passed)
	case w.owner == nil || w.nextGuest(isWhatIf, live, now) == nil:
	case s.earned >= timeSlice && w.deliver != nil:
		s.earned, s.sliceEnds = 0, now.Add(timeSlice)
	case w.owner == p.runs[0]:
		s.earned += passed / waitsBehindFirst
	default:
		s.earned += passed / waitsBehindLater
	}
}

// pausesLong reports whether a branch is in a pause that is worth filling. An area that waited for the
// others in the last round probably will again, so it does not have to wait and see.
func (r *Branch) pausesLong(now time.Time) bool {
	return r.job == nil && max(now.Sub(r.since), r.lastPause) >= shortPause
}

// guestForPause chooses who fills a pause between two of the owner's rounds. Publishing runs that wait for a worker
// come ahead of what-ifs, where that costs nobody any work. A worker holds one guest's call at a time, and drops it
// for another's. To drop a long one, as a time slice would, it must replace the solver that the what-ifs need.
func (p *Pool) guestForPause(w *worker, live []*worker, now time.Time) *Branch {
	if w.hasLongCalls() || slices.ContainsFunc(w.guests, func(r *Branch) bool { return r.whatIf && w.hasPaused(r) }) {
		return w.nextGuest(isWhatIf, live, now)
	}
	// A call that a what-if has displaced would probably be too long again.
	mayFill := func(r *Branch) bool {
		return p.mayOvertake(r) && (!r.displaced || !slices.ContainsFunc(w.guests, isWhatIf))
	}
	if paused := w.nextGuest(func(r *Branch) bool { return mayFill(r) && w.hasPaused(r) }, live, now); paused != nil {
		return paused
	}
	// What-ifs that are owed time come first all the same, since this pause may be another area's time slice.
	if whatIf := w.nextGuest(isWhatIf, live, now); whatIf != nil && w.share.earned >= shortPause {
		return whatIf
	}
	return cmp.Or(w.nextGuest(mayFill, live, now), w.nextGuest(isWhatIf, live, now))
}

// mayOvertake reports whether this is a publishing run whose version would leave the more urgent ones their progress.
func (p *Pool) mayOvertake(r *Branch) bool {
	if !r.urgent() {
		return false
	}
	ahead := p.runs[:slices.Index(p.runs, r)]
	return !slices.ContainsFunc(ahead, func(other *Branch) bool { return r.timed || other.followsOn })
}

// holdsUpOwner reports whether a call that began as a guest's keeps what is now the owner waiting. It has the lowest
// priority, and its solver may have yet to load. Where calls are short, little is lost by beginning it again.
func (w *worker) holdsUpOwner(now time.Time) bool {
	return w.lent && w.owner != nil && w.owner.urgent() && w.solves(w.owner) && now.Sub(w.since) >= grace && !w.hasLongCalls()
}

// inSlice reports whether the worker is kept for its what-ifs, also between their rounds.
func (w *worker) inSlice(now time.Time) bool {
	return now.Before(w.share.sliceEnds) && slices.ContainsFunc(w.guests, isWhatIf)
}

func isWhatIf(r *Branch) bool { return r.whatIf }
