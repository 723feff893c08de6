package gateway

import (
	"cmp"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// lease is how long a worker may be silent before its job is offered to another. It keeps the
	// job all the same, and the first result wins, so a worker that is merely starved loses nothing.
	lease = 2 * time.Second
	// warmWait is how long a job waits for a warm worker that is between two calls.
	warmWait = 100 * time.Millisecond
	// forgetAfter removes a worker that has left.
	forgetAfter = time.Minute
)

// claim is a run's place in the pool.
type claim struct {
	whatIf         bool
	deadlineUnixMs int64
	// job is the one job that the run wants solved, or nil.
	job *pb.Job
	// warm is the worker that last took one of its jobs.
	warm *worker
}

type worker struct {
	name string
	seen time.Time
	// job is the id of the job that it is solving, or empty.
	job string
	// deliver is set while it waits for a job, and waits counts the times that it has.
	deliver func(*pb.Job)
	waits   int
}

// pool matches jobs with workers. It is all in memory: workers tell a new leader what they hold.
type pool struct {
	now func() time.Time
	// claims has the earliest deadline first.
	claims  []*claim
	workers []*worker
}

func (p *pool) open(order *pb.Order) *claim {
	c := &claim{whatIf: order.GetBrief().GetWhatIf(), deadlineUnixMs: order.DeadlineUnixMs}
	p.claims = append(p.claims, c)
	slices.SortStableFunc(p.claims, func(a, b *claim) int { return cmp.Compare(a.deadlineUnixMs, b.deadlineUnixMs) })
	return c
}

func (p *pool) close(c *claim) {
	p.claims = slices.DeleteFunc(p.claims, func(other *claim) bool { return other == c })
}

func (p *pool) worker(name string) *worker {
	i := slices.IndexFunc(p.workers, func(w *worker) bool { return w.name == name })
	if i < 0 {
		i, p.workers = len(p.workers), append(p.workers, &worker{name: name})
	}
	p.workers[i].seen = p.now()
	return p.workers[i]
}

// hear notes the job that a worker holds, if any.
func (p *pool) hear(name, job string) *worker {
	w := p.worker(name)
	w.job, w.deliver = job, nil
	return w
}

// release notes that a worker is done with a job. The call may have been overtaken by its next.
func (p *pool) release(name, job string) *worker {
	w := p.worker(name)
	if w.job == job {
		w.job = ""
	}
	return w
}

// live returns the workers that are waiting for a job or have called lately.
func (p *pool) live() []*worker {
	now := p.now()
	p.workers = slices.DeleteFunc(p.workers, func(w *worker) bool { return w.deliver == nil && now.Sub(w.seen) > forgetAfter })
	return slices.DeleteFunc(slices.Clone(p.workers), func(w *worker) bool { return w.deliver == nil && now.Sub(w.seen) > lease })
}

// unattended reports whether the claim has a job that none of the workers is solving.
func (c *claim) unattended(live []*worker) bool {
	return c.job != nil && !slices.ContainsFunc(live, func(w *worker) bool { return w.job == c.job.Id })
}

// dispatch hands the unattended jobs to waiting workers, publishing runs first.
func (p *pool) dispatch() {
	live := p.live()
	free := slices.DeleteFunc(slices.Clone(live), func(w *worker) bool { return w.job != "" })
	setAside := func(c *claim) *worker {
		w := p.choose(c, free)
		free = slices.DeleteFunc(free, func(other *worker) bool { return other == w })
		return w
	}
	serve := func(whatIf bool) {
		for _, c := range p.claims {
			if c.whatIf != whatIf || len(free) == 0 || !c.unattended(live) {
				continue
			}
			if w := setAside(c); w != nil && w.deliver != nil {
				deliver := w.deliver
				c.warm = p.hear(w.name, c.job.Id)
				deliver(c.job)
			}
		}
	}
	serve(false)
	// A publishing run keeps a worker from the what-ifs between its rounds. One that slipped in
	// there would add a solve of its own to every round.
	for _, c := range p.claims {
		if !c.whatIf && c.job == nil {
			setAside(c)
		}
	}
	serve(true)
}

// choose returns the claim's warm worker if it is at hand, or else one that is waiting: if
// possible, one that no other run would miss.
func (p *pool) choose(c *claim, free []*worker) (chosen *worker) {
	if w := c.warm; slices.Contains(free, w) && (w.deliver != nil || p.now().Sub(w.seen) < warmWait) {
		return w
	}
	for _, w := range free {
		if w.deliver == nil {
			continue
		}
		if !slices.ContainsFunc(p.claims, func(other *claim) bool { return other.warm == w }) {
			return w
		}
		chosen = w
	}
	return chosen
}

// short reports whether publishing runs have more unattended jobs than there are free workers.
func (p *pool) short() bool {
	live, shortfall := p.live(), 0
	for _, c := range p.claims {
		if !c.whatIf && c.unattended(live) {
			shortfall++
		}
	}
	for _, w := range live {
		if w.job == "" {
			shortfall--
		}
	}
	return shortfall > 0
}
