package pool

import (
	"cmp"
	"slices"
	"time"
)

const (
	// roundGap is how long a run without a job is taken to be merely between two rounds. Only
	// the main branch of another publishing run may fill such a gap.
	roundGap = time.Second
	// shortPause is about what the area that answers last waits for its next job. A worker that was lent
	// for so short a time would have to be recalled in every round.
	shortPause = 30 * time.Millisecond
	// lead is how much more of a worker's time a guest may have had than another, and still go on.
	lead = 5 * time.Second
)

// Dispatch places the runs, hands jobs to the workers that wait, and recalls those whose owners
// need them. Call it after each change, and a few times a second.
func (p *Pool) Dispatch() {
	live, now := p.live(), p.Now()
	if p.began.IsZero() {
		p.began = now
	}
	p.place(live, now)
	for _, w := range live {
		switch owner := w.owner; {
		case owner != nil && p.awaitsHolder(w, owner, now):
		case owner != nil && w.neededBy(owner, live):
			if w.deliver != nil {
				p.start(w, owner)
			} else {
				w.displace(now)
			}
		case w.keepsMainBranchWaiting(live):
			w.interrupt()
		case w.deliver == nil:
		case owner == nil || !owner.active(now):
			p.lend(w, cmp.Or(w.nextGuest(anyBranch, live, now), w.relieve(live, now)), now)
		case owner.pausesLong(now):
			p.lend(w, w.guestForPause(live, now), now)
		}
		if w.owner != nil && w.solves(w.owner) {
			w.foreground = w.owner
		}
		p.announceWhatIfs(w)
	}
}

// displace recalls a worker for its owner. That ends a call in the foreground, and one that is longer than the time
// between urgent runs would begin again for ever. So the next try is in the background, where it can be paused.
func (w *worker) displace(now time.Time) {
	if r := w.foreground; r != nil && w.solves(r) && now.Sub(w.since) >= grace {
		r.displaced = true
	}
	w.interrupt()
}

// pausesLong reports whether a branch is in a pause that is worth filling. An area that waited for the
// others in the last round probably will again, so it does not have to wait and see.
func (r *Branch) pausesLong(now time.Time) bool {
	return r.job == nil && max(now.Sub(r.since), r.lastPause) >= shortPause
}

// guestForPause chooses the publishing run that fills a pause between two of the owner's rounds. A worker holds
// one guest's call at a time and would drop it for another's, so a paused call goes on first.
func (w *worker) guestForPause(live []*worker, now time.Time) *Branch {
	paused := w.nextGuest(func(r *Branch) bool { return r.urgent() && w.hasPaused(r) }, live, now)
	return cmp.Or(paused, w.nextGuest((*Branch).urgent, live, now))
}

// lend starts a guest's job, if there is such a guest and the worker is free.
func (p *Pool) lend(w *worker, r *Branch, now time.Time) {
	if r != nil && w.deliver != nil && !p.awaitsHolder(w, r, now) {
		p.start(w, r)
	}
}

func anyBranch(*Branch) bool { return true }

// awaitsHolder reports whether it is too early to start a job cold. A new leader may have yet to hear from
// the worker that is warm for it, and that may well be solving it already.
func (p *Pool) awaitsHolder(w *worker, r *Branch, now time.Time) bool {
	return now.Sub(p.began) < late && r.job.GetTask().GetFromState() != 0 && r.warm == nil && !slices.Contains(w.warmFor, r.id)
}

func (p *Pool) start(w *worker, r *Branch) {
	if w != r.spare {
		r.warm, r.served = w, w.served(r)
		w.clock = max(w.clock, r.served)
	}
	deliver := w.deliver
	p.hear(w.name, r.job.Id)
	response := p.response(w)
	response.Job, response.Background = r.job, w.publishes() && (r != w.owner || r.displaced)
	deliver(response)
}

// neededBy reports whether a run that is placed with the worker has a job for it to start.
func (w *worker) neededBy(r *Branch, live []*worker) bool {
	if r.job == nil || w.solves(r) {
		return false
	}
	return w == r.spare || !slices.ContainsFunc(live, func(other *worker) bool { return other.solves(r) })
}

func (r *Branch) active(now time.Time) bool { return r.job != nil || now.Sub(r.since) < roundGap }

// nextGuest chooses the guest that has had the least of the worker's time, by start-time fair
// queueing (Goyal, Vin and Cheng, SIGCOMM 1996). A quick run is between rounds whenever its job has
// just ended, so it would get one short call for each of a slow run's long ones. The worker
// therefore waits for it, as in anticipatory scheduling (Iyer and Druschel, SOSP 2001).
func (w *worker) nextGuest(eligible func(*Branch) bool, live []*worker, now time.Time) *Branch {
	ready := where(w.guests, func(r *Branch) bool { return eligible(r) && w.neededBy(r, live) && !w.makesWay(r, now) })
	if len(ready) == 0 {
		return nil
	}
	next := slices.MinFunc(ready, func(a, b *Branch) int {
		return cmp.Or(last(!a.urgent(), !b.urgent()), cmp.Compare(w.served(a), w.served(b)), cmp.Compare(a.charge(lead), b.charge(lead)))
	})
	awaited := func(r *Branch) bool {
		return eligible(r) && r.main == nil && r.job == nil && r.active(now) && w.served(r)+lead < w.served(next)
	}
	if next.whatIf && slices.ContainsFunc(w.guests, awaited) {
		return nil
	}
	return next
}

// served is where a run stands on the worker's clock. Time for which it had no use is not saved up.
func (w *worker) served(r *Branch) time.Duration {
	if r.warm != w {
		return w.clock
	}
	return max(r.served, w.clock-lead)
}

// relieve chooses a waiting guest of a worker that has at least two more than this one. With a
// difference of one, runs would move to and fro and be cold each time.
func (w *worker) relieve(live []*worker, now time.Time) *Branch {
	if w.isReserved(live) || !w.hasRoom() {
		return nil
	}
	for _, other := range live {
		if other.publishes() != w.publishes() || other.deliver != nil || len(other.guests) < len(w.guests)+2 {
			continue
		}
		if i := slices.IndexFunc(other.guests, func(r *Branch) bool { return w.neededBy(r, live) && !w.makesWay(r, now) }); i >= 0 {
			return other.guests[i]
		}
	}
	return nil
}
