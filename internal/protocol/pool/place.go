package pool

import (
	"cmp"
	"slices"
	"time"
)

// A job gets a spare once it has taken raceFactor times as long as the other workers' longest calls.
const (
	raceFactor = 3
	// A spare starts cold, and would not catch up with a shorter call.
	shortestRace = 3 * time.Second
	// blindRace applies while no other worker has solved anything. Only a race can then tell a slow
	// worker from a slow solver, and one race settles it.
	blindRace = 10 * time.Second
)

// place gives each run its worker, as far as they go round.
func (p *Pool) place(live []*worker, now time.Time) {
	for _, w := range p.workers {
		w.owner, w.guests = nil, w.guests[:0]
		p.recognise(w)
	}
	publishing, runs := where(live, (*worker).publishes), where(p.runs, isPublishing)
	sides := where(p.sides, func(r *Branch) bool { return r.job != nil || now.Sub(r.since) < sideGap })
	owners := min(len(publishing), len(runs))
	reserve(runs[:owners], publishing, now)
	sideGuests := p.reserveForSides(where(sides, isPublishing), publishing, now)
	hosts := preferring(publishing, unowned) // Otherwise guests must make do with what the owners lend.
	seat(runs[owners:], hosts)
	seatSides(sideGuests, hosts)

	lanes := where(live, (*worker).servesWhatIfs)
	hosts = preferring(lanes, func(w *worker) bool { return !w.isReserved(publishing) })
	seat(p.runs[len(runs):], hosts)
	seatSides(where(sides, isWhatIf), hosts)

	// While a run publishes, a guest may be slow because its worker has paused it.
	if owners > 0 {
		p.lastOwned = now
	}
	p.raceGuests(publishing, now)
	p.raceGuests(lanes, now)
}

// recognise finds the branch whose job an earlier leader gave a worker, so that no other takes it away.
func (p *Pool) recognise(w *worker) {
	if !w.inherited {
		return
	}
	for _, r := range slices.Concat(p.runs, p.sides) {
		if w.solves(r) && !r.whatIf {
			w.foreground = r
		}
		if w.solves(r) && r.warm == nil {
			r.warm = w
		}
	}
}

func unowned(w *worker) bool { return w.owner == nil }

// reserve gives each of the runs a worker of its own, and then a second if it is overdue or
// the first has gone quiet.
func reserve(runs []*Branch, live []*worker, now time.Time) {
	var homeless []*Branch
	for _, r := range runs {
		if r.canStay(live) {
			r.warm.owner, r.warm.lastOwned = r, now
		} else {
			homeless = append(homeless, r)
		}
	}
	for _, r := range homeless {
		w := slices.MinFunc(where(live, unowned), r.asOwner)
		w.owner, w.lastOwned = r, now
	}
	for _, r := range runs {
		r.reserveSpare(where(live, unowned), live, now)
	}
}

// canStay reports whether a branch can own the worker that is warm for it. One that is restarting its
// solver is warm no longer, and another will be quicker.
func (r *Branch) canStay(live []*worker) bool {
	return slices.Contains(live, r.warm) && unowned(r.warm) && (r.job == nil && r.main == nil || !r.warm.tiedUp(r))
}

func (r *Branch) reserveSpare(free, live []*worker, now time.Time) {
	if !slices.Contains(free, r.spare) {
		r.spare = nil
	}
	if r.spare == nil && len(free) > 0 && (r.overdue(now.Sub(r.since), live) || r.deserted(live, now)) {
		r.spare = slices.MinFunc(free, r.asOwner)
	}
	if r.spare != nil {
		r.spare.owner = r
	}
}

// seat seats the first of the runs. They keep their workers if they can.
func seat(runs []*Branch, hosts []*worker) {
	seats := 0
	for _, w := range hosts {
		seats += w.seats
	}
	seated := runs[:min(seats, len(runs))]
	var homeless []*Branch
	for _, r := range seated {
		if slices.Contains(hosts, r.warm) && r.warm.hasRoom() {
			r.warm.guests = append(r.warm.guests, r)
		} else {
			homeless = append(homeless, r)
		}
	}
	for _, r := range homeless {
		w := slices.MinFunc(where(hosts, (*worker).hasRoom), r.asGuest)
		w.guests = append(w.guests, r)
	}
}

func (w *worker) hasRoom() bool { return len(w.guests) < w.seats }

// raceGuests gives overdue guests the workers that have nothing else to do.
func (p *Pool) raceGuests(live []*worker, now time.Time) {
	idle := where(live, func(w *worker) bool { return len(w.guests) == 0 })
	for _, w := range live {
		for _, r := range w.guests {
			taken := min(now.Sub(w.since), now.Sub(p.lastOwned))
			if len(idle) == 0 || r.spare == w || !w.solves(r) || !r.overdue(taken, live) {
				continue
			}
			if !slices.Contains(idle, r.spare) {
				r.spare = slices.MinFunc(idle, r.asGuest)
			}
			r.spare.guests = append(r.spare.guests, r)
			idle = where(idle, func(other *worker) bool { return other != r.spare })
		}
	}
}

// overdue reports whether a job that has taken so long deserves a spare.
func (r *Branch) overdue(taken time.Duration, live []*worker) bool {
	if r.job == nil || taken < max(shortestRace, raceFactor*r.outran) {
		return false
	}
	var longest []time.Duration
	for _, w := range live {
		if w != r.warm && len(w.took) > 0 {
			longest = append(longest, slices.Max(w.took))
		}
	}
	if len(longest) == 0 {
		return taken >= blindRace
	}
	slices.Sort(longest)
	return taken >= raceFactor*longest[len(longest)/2]
}

// deserted reports whether a run has a job, and a worker of its own whose next call is late.
func (r *Branch) deserted(live []*worker, now time.Time) bool {
	return r.job != nil && slices.ContainsFunc(live, func(w *worker) bool { return w.owner == r && w.silentFor(late, now) })
}

// asOwner ranks workers for a publishing run. One after another, such runs use the same worker,
// which what-ifs take last.
func (r *Branch) asOwner(a, b *worker) int {
	return cmp.Or(last(a.tiedUp(r), b.tiedUp(r)), r.byWarmth(a, b), b.lastOwned.Compare(a.lastOwned), last(a.deliver == nil, b.deliver == nil))
}

// asGuest ranks workers for a guest.
func (r *Branch) asGuest(a, b *worker) int {
	return cmp.Or(r.byWarmth(a, b), cmp.Compare(len(a.guests), len(b.guests)), a.lastOwned.Compare(b.lastOwned))
}

func (r *Branch) byWarmth(a, b *worker) int {
	return cmp.Or(last(!a.solves(r), !b.solves(r)), last(!slices.Contains(a.warmFor, r.id), !slices.Contains(b.warmFor, r.id)))
}
