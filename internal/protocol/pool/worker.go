package pool

import (
	"maps"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// lease is how long a worker may be silent before its runs move to others. It keeps its job all
	// the same, and the first result wins, so a worker that is merely starved loses nothing.
	lease = 2 * time.Second
	// late is when a publishing run gets a spare meanwhile. A worker calls at least every half second.
	late = 750 * time.Millisecond
	// grace is how long a worker lets a recalled call go on before it restarts its solver. A call that
	// has taken longer than this already is not expected to end within it.
	grace = time.Second
	// probeLease is twice as long as a replica holds a worker's probe.
	probeLease = 4 * time.Second
	// forgetAfter removes a worker that has left.
	forgetAfter = time.Minute
	// callsRemembered is about one run's worth, so that the longest of them is a run's hardest.
	callsRemembered = 50
)

type worker struct {
	name string
	seen time.Time
	// seats, warmFor, pausedJob and knowsOfWhatIfs are what it last said of itself.
	seats          int
	warmFor        []string
	pausedJob      string
	knowsOfWhatIfs bool

	// job is the id of the job that it has been solving `since`, or empty.
	job   string
	since time.Time
	// foreground is the owner that it took the job from. Unlike a guest's job, such a one cannot be paused.
	foreground *Branch
	// inherited is set if an earlier leader gave it the job.
	inherited bool
	// stopping is set from when it is recalled from a long foreground job until it asks for another.
	stopping bool
	// It may have one call held open: deliver answers a call for a job, and recall a renewal.
	deliver func(*pb.TakeJobResponse)
	recall  func()
	// calls counts its calls, so that the end of one is not mistaken for the end of the next.
	calls int

	// took has the lengths of its latest solves.
	took []time.Duration
	// clock is how far its guests have been served: see nextGuest.
	clock time.Duration
	// lastOwned is when it last had an owner.
	lastOwned time.Time

	// Each Dispatch decides these afresh.
	owner  *Branch
	guests []*Branch
}

// Call is a worker's call that the gateway holds open until there is news for it.
type Call struct {
	pool   *Pool
	worker *worker
	number int
}

// Await says that a worker has no job and waits for one.
func (p *Pool) Await(name string, request *pb.TakeJobRequest, deliver func(*pb.TakeJobResponse)) Call {
	call := p.hear(name, "")
	w := call.worker
	w.deliver, w.seats, w.warmFor = deliver, max(1, int(request.GetSeats())), request.GetWarmRuns()
	w.pausedJob, w.knowsOfWhatIfs, w.stopping = request.GetPausedJob(), request.GetKnowsOfWhatIfs(), false
	p.Dispatch()
	return call
}

// Renew says that a worker is still solving a job. If it is to stop, now or before the call ends,
// recall is called.
func (p *Pool) Renew(name, job string, recall func()) Call {
	inherited := p.worker(name).job != job
	call := p.hear(name, job)
	call.worker.recall, call.worker.inherited = recall, call.worker.inherited || inherited
	p.Dispatch()
	return call
}

// Release says that a worker is done with a job. The call may have been overtaken by its next.
func (p *Pool) Release(name, job string) {
	if w := p.worker(name); w.job == job {
		w.interrupt()
		w.job = ""
	}
}

// Expire ends a call that has waited long enough. A call for a job is answered, without one.
func (c Call) Expire() {
	if w := c.worker; w != nil && w.calls == c.number {
		if w.deliver != nil {
			w.deliver(c.pool.response(w))
			w.seen = c.pool.Now()
		}
		w.deliver, w.recall = nil, nil
	}
}

// Break says that the worker hung up, as one that dies does. Its runs need not wait for the lease.
func (c Call) Break() {
	if w := c.worker; w != nil && w.calls == c.number {
		w.deliver, w.recall, w.seen = nil, nil, c.pool.Now().Add(-lease)
		c.pool.Dispatch()
	}
}

// Workers returns the names of the workers that are waiting for a job or have called lately.
func (p *Pool) Workers() (names []string) {
	for _, w := range where(p.live(), (*worker).publishes) {
		names = append(names, w.name)
	}
	return names
}

// Probed notes that a worker has answered a probe, or that its connection has broken.
func (p *Pool) Probed(name string, connected bool) {
	now := p.Now()
	if p.probed == nil {
		p.probed = map[string]time.Time{}
	}
	p.probed[name] = now
	maps.DeleteFunc(p.probed, func(other string, at time.Time) bool {
		return other == name && !connected || now.Sub(at) >= probeLease
	})
}

// AnyPresent reports whether some worker is in touch. One that is restarting its solver asks for no job,
// which on a busy machine can last for many seconds, but it still answers probes.
func (p *Pool) AnyPresent() bool {
	for _, at := range p.probed {
		if p.Now().Sub(at) < probeLease {
			return true
		}
	}
	return len(p.Workers()) > 0
}

func (p *Pool) live() []*worker {
	now := p.Now()
	p.workers = slices.DeleteFunc(p.workers, func(w *worker) bool { return w.silentFor(forgetAfter, now) })
	return where(p.workers, func(w *worker) bool { return !w.silentFor(lease, now) })
}

func (w *worker) silentFor(d time.Duration, now time.Time) bool {
	return w.deliver == nil && now.Sub(w.seen) >= d
}

// worker returns a worker that has just been heard from. One that is new thereby joins.
func (p *Pool) worker(name string) *worker {
	i := slices.IndexFunc(p.workers, func(w *worker) bool { return w.name == name })
	if i < 0 {
		i, p.workers = len(p.workers), append(p.workers, &worker{name: name, seats: 1})
	}
	p.workers[i].seen = p.Now()
	return p.workers[i]
}

// hear notes the job that a worker holds, if any.
func (p *Pool) hear(name, job string) Call {
	w := p.worker(name)
	if w.job != job {
		w.job, w.since, w.foreground, w.inherited = job, w.seen, nil, false
	}
	w.deliver, w.recall = nil, nil
	w.calls++
	return Call{p, w, w.calls}
}

func (w *worker) solves(r *Branch) bool { return r.job != nil && w.job == r.job.Id }

// tiedUp reports whether the worker would have to stop its solver before it could start a branch's job.
func (w *worker) tiedUp(r *Branch) bool {
	return w.stopping || w.job != "" && w.foreground != nil && w.foreground != r
}

// interrupt tells a worker to drop its job, if it has a renewal open. If not, its next will do.
func (w *worker) interrupt() {
	if w.recall != nil {
		w.recall()
		w.job, w.recall = "", nil
	}
}

func (w *worker) record(took time.Duration) {
	w.took = append(w.took[max(0, len(w.took)+1-callsRemembered):], took)
}

func (w *worker) hasPaused(r *Branch) bool { return r.job != nil && r.job.Id == w.pausedJob }

// response answers a worker's call for a job, so far without one.
func (p *Pool) response(w *worker) *pb.TakeJobResponse {
	wanted := slices.ContainsFunc(p.runs, w.hasPaused) || slices.ContainsFunc(p.sides, w.hasPaused)
	return &pb.TakeJobResponse{KeepWarm: p.keepWarm(w), DropPausedJob: w.pausedJob != "" && !wanted, WhatIfsOpen: p.hasWhatIfs()}
}

// keepWarm lists the runs that a worker should hold in memory: those that are placed with it and,
// while it has seats to spare, others that may come back.
func (p *Pool) keepWarm(w *worker) (ids []string) {
	keep := func(id string) {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for _, r := range w.guests {
		keep(r.id)
	}
	for _, id := range w.warmFor {
		if p.find(id) != nil && (w.owner == nil || id != w.owner.id) && len(ids) < w.seats {
			keep(id)
		}
	}
	if w.owner != nil {
		keep(w.owner.id)
	}
	return ids
}

func where[T any](all []T, holds func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !holds(one) })
}
