// Package pool decides which of an area's workers solves which job. It is pure: it reads no clock
// but the one it is given, and it is all in memory, since workers tell a new leader what they hold.
//
// A run has a main branch, and may have side branches. Each has one job at a time, which continues from the
// last, so the pool places these and not jobs. Where the comments say run, they mean its main branch.
//
//   - Each publishing run, earliest deadline first, owns a worker until it ends.
//   - The other runs are guests. A worker has a few seats, one for each run that it can keep warm,
//     and divides its time evenly among its guests. A guest without a seat waits.
//   - What-ifs are guests of lanes of their own, and so take no turn from a publishing run: see lanes.go.
//   - Side branches get what the main branches leave: see sides.go.
//   - A job that takes far longer than the other workers' calls is given to a spare as well.
//
// A run goes behind the others after 300 rounds, and a what-if after 150. So does a publishing run that has gone ten
// rounds without reaching a new stage or halving its mismatch, once a later one has used half of its own time.
//
// docs/architecture.md says what an operator sees of this, and journal/scheduling.md why it is so.
package pool

import (
	"cmp"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// Pool is one gateway leader's view of its area's runs and workers.
type Pool struct {
	Now func() time.Time

	// runs has the main branches, and sides the side branches, each in order of rank.
	runs, sides []*Branch
	workers     []*worker
	// probed says when each worker last answered a probe.
	probed map[string]time.Time
	// began is the time of the first Dispatch, and lastOwned when any worker last had an owner.
	began, lastOwned time.Time
}

// Branch is the place in the pool of an open run's main branch, or of one of its side branches.
type Branch struct {
	// main is nil for a main branch, whose number is 0.
	main   *Branch
	number uint32

	// id is the run's.
	id     string
	whatIf bool
	// own is set for the area's own work, which goes ahead of every what-if.
	own            bool
	deadlineUnixMs int64
	// place is a what-if's position in the coordinator's agenda. A publishing run's is 1 while it gives way.
	place int
	// turn is how often a publishing run has had turnRounds.
	turn uint32

	// job is the one job that the run wants solved, or nil. Either has been so `since`.
	job   *pb.Job
	since time.Time
	// displaced is set once a long try at this job has been lost to a more urgent run.
	displaced bool
	// lastPause is how long it was without a job before its latest one.
	lastPause time.Duration
	// warm is the worker that last took its job, unless as a spare, or last finished one.
	warm *worker
	// spare is a second worker for this job, and outran the longest call that has beaten a spare.
	spare  *worker
	outran time.Duration
	// served is where the run stands on its worker's clock: see nextGuest.
	served time.Duration
}

// byRank is the same in every area. If two areas could seat different runs, each run might wait for
// ever in the area that had not seated it.
func byRank(a, b *Branch) int {
	return cmp.Or(last(a.whatIf, b.whatIf), cmp.Compare(a.place, b.place), cmp.Compare(a.turn, b.turn),
		cmp.Compare(a.deadlineUnixMs, b.deadlineUnixMs), cmp.Compare(a.id, b.id))
}

// last compares two conditions so that true comes after false.
func last(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// unplaced ranks a what-if whose order has overtaken the agenda.
const unplaced = 1 << 30

// Open adds the run that an order belongs to, and returns its main branch.
func (p *Pool) Open(order *pb.Order, agenda *pb.Agenda) *Branch {
	brief := order.GetBrief()
	r := &Branch{id: brief.GetRun(), whatIf: brief.GetWhatIf(), deadlineUnixMs: order.DeadlineUnixMs, since: p.Now()}
	p.runs = append(p.runs, r)
	p.Rank(agenda)
	return r
}

// OpenOwn is Open for work that no coordinator knows of. It shares the what-ifs' lanes, so as to delay no publishing run.
func (p *Pool) OpenOwn(id string, agenda *pb.Agenda) *Branch {
	r := &Branch{id: id, whatIf: true, own: true, since: p.Now()}
	p.runs = append(p.runs, r)
	p.Rank(agenda)
	return r
}

// turnRounds is as many as a hard run needs. A publishing run that has had them may well have no
// schedule to find, and goes behind those that have not: it would otherwise use up their deadlines too.
const turnRounds = 300

// Reached notes the round of a run's latest order. The next Rank acts on it.
func (r *Branch) Reached(round uint32) {
	if !r.whatIf {
		r.turn = max(r.turn, round/turnRounds)
	}
}

// Rank sorts the runs, and the what-ifs into the agenda's order.
func (p *Pool) Rank(agenda *pb.Agenda) {
	for _, r := range p.runs {
		if r.place = slices.Index(agenda.GetOpenRuns(), r.id); !r.whatIf {
			r.place = last(r.place >= 0 && slices.Contains(agenda.GetGivingWay(), uint32(r.place)), false)
		} else if r.place < 0 && !r.own {
			r.place = unplaced
		}
	}
	slices.SortFunc(p.runs, byRank)
	slices.SortFunc(p.sides, bySideRank)
}

// Close removes a run that is over.
func (p *Pool) Close(r *Branch) {
	closes := func(other *Branch) bool {
		if other == r || other.main == r {
			p.Offer(other, nil)
		}
		return other == r || other.main == r
	}
	p.runs, p.sides = slices.DeleteFunc(p.runs, closes), slices.DeleteFunc(p.sides, closes)
}

// Offer replaces a run's job, with nil if it has none. Whoever is solving the old one is recalled.
func (p *Pool) Offer(r *Branch, job *pb.Job) {
	for _, w := range p.workers {
		if w.solves(r) {
			w.stopping = w.foreground == r && p.Now().Sub(w.since) >= grace
			w.interrupt()
		}
	}
	if r.job == nil && job != nil {
		r.lastPause = p.Now().Sub(r.since)
	}
	r.job, r.since, r.spare, r.displaced = job, p.Now(), nil, false
}

// Finish notes that a worker is the first to have solved a run's job.
func (p *Pool) Finish(r *Branch, name string) {
	w := p.worker(name)
	if w.solves(r) {
		took := w.seen.Sub(w.since)
		w.record(took)
		r.served += r.charge(took)
		if r.spare != nil && r.spare != w { // The call was long, not the worker slow.
			r.spare.record(took)
			r.outran = max(r.outran, took)
		}
	}
	r.warm, w.foreground = w, nil
	p.Offer(r, nil)
}

func (p *Pool) find(id string) *Branch {
	if i := slices.IndexFunc(p.runs, func(r *Branch) bool { return r.id == id }); i >= 0 {
		return p.runs[i]
	}
	return nil
}
