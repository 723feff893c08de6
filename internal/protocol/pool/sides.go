package pool

import (
	"cmp"
	"slices"
	"time"
)

// Side branches are placed after the main branches, and take nothing from those that publish.
//
//   - A publishing run's side branches own the workers that the publishing runs leave, all but one. That
//     one only has guests, whose jobs can be paused. So a main branch can have it at once, and the what-ifs
//     always have somewhere to run.
//   - The other side branches are guests. A what-if's take only seats that no main branch wants, or else
//     share that of their run, which could otherwise never end.

const (
	// sideGap is how long a side branch without a job keeps its place. Nobody says when one has ended.
	sideGap = 10 * time.Second
	// Of a worker that they share, a what-if gets so many times as much as a what-if's side branch.
	sideFactor = 4
)

// Branch adds a branch to a run, unless it is the main branch. Call it once for each number.
func (p *Pool) Branch(main *Branch, number uint32) *Branch {
	if number == 0 {
		return main
	}
	r := &Branch{main: main, number: number, id: main.id, whatIf: main.whatIf, since: p.Now()}
	p.sides = append(p.sides, r)
	slices.SortFunc(p.sides, bySideRank)
	return r
}

func bySideRank(a, b *Branch) int {
	return cmp.Or(last(a.whatIf, b.whatIf), cmp.Compare(a.number, b.number), byRank(a.main, b.main))
}

// urgent reports whether this is the main branch of a publishing run.
func (r *Branch) urgent() bool { return r.main == nil && !r.whatIf }

// charge is how far a call moves a guest along its worker's clock.
func (r *Branch) charge(took time.Duration) time.Duration {
	if r.main != nil {
		return took * sideFactor
	}
	return took
}

// reserveForSides gives side branches workers of their own, and returns those that must be guests.
func (p *Pool) reserveForSides(sides []*Branch, live []*worker, now time.Time) (guests []*Branch) {
	owners := max(0, min(len(sides), len(where(live, unowned))-1))
	var homeless []*Branch
	for _, r := range sides[:owners] {
		if r.canStay(live) {
			r.warm.owner = r
		} else {
			homeless = append(homeless, r)
		}
	}
	for _, r := range homeless {
		slices.MinFunc(where(live, unowned), p.asSideOwner(r)).owner = r
	}
	for _, r := range sides[:owners] {
		if free := where(live, unowned); len(free) > 1 {
			r.reserveSpare(free, live, now)
		}
	}
	return sides[owners:]
}

// asSideOwner ranks workers for a side branch. It leaves other branches their warm ones if it can.
func (p *Pool) asSideOwner(r *Branch) func(a, b *worker) int {
	others := map[*worker]int{}
	for _, other := range slices.Concat(p.runs, p.sides) {
		if other != r && (other.main == nil || other.active(p.Now())) {
			others[other.warm]++
		}
	}
	return func(a, b *worker) int {
		return cmp.Or(last(!a.solves(r), !b.solves(r)), last(a.tiedUp(r), b.tiedUp(r)), cmp.Compare(others[a], others[b]),
			r.byWarmth(a, b), last(a.deliver == nil, b.deliver == nil))
	}
}

// seatSides makes side branches guests, with their warm workers if it can and else with the least busy.
func seatSides(sides []*Branch, hosts []*worker) {
	for _, r := range sides {
		open := where(hosts, func(w *worker) bool { return !r.whatIf || w.hasRoom() || slices.Contains(w.guests, r.main) })
		if len(open) == 0 {
			continue
		}
		w := r.warm
		if !slices.Contains(open, w) {
			w = slices.MinFunc(open, func(a, b *worker) int { return cmp.Or(cmp.Compare(len(a.guests), len(b.guests)), r.asGuest(a, b)) })
		}
		w.guests = append(w.guests, r)
	}
}

// makesWay reports whether a side branch must leave the worker to a guest that is merely between two
// rounds: a publishing run, or its own main branch.
func (w *worker) makesWay(r *Branch, now time.Time) bool {
	return r.main != nil && slices.ContainsFunc(w.guests, func(main *Branch) bool {
		return (main.urgent() || main == r.main) && main.active(now)
	})
}

// keepsMainBranchWaiting reports whether the worker solves for a side branch while a publishing run, which
// has no worker of its own, waits for it.
func (w *worker) keepsMainBranchWaiting(live []*worker) bool {
	return slices.ContainsFunc(w.guests, func(r *Branch) bool { return r.main != nil && w.solves(r) }) &&
		slices.ContainsFunc(w.guests, func(r *Branch) bool { return r.urgent() && w.neededBy(r, live) })
}
