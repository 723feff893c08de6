package pool

import "slices"

// Census is what a pool has in hand, for monitoring.
type Census struct {
	Runs, BusyWorkers, IdleWorkers int
	// WaitingJobs are those that no worker is solving, and UnseatedRuns those that have no worker.
	WaitingJobs, UnseatedRuns int
}

// Census counts the runs, workers and jobs.
func (p *Pool) Census() Census {
	live, placed := p.live(), map[*Branch]bool{}
	busy := where(live, func(w *worker) bool { return w.job != "" })
	c := Census{Runs: len(p.runs), BusyWorkers: len(busy), IdleWorkers: len(live) - len(busy)}
	for _, w := range live {
		placed[w.owner] = true
		for _, r := range w.guests {
			placed[r] = true
		}
	}
	for _, r := range slices.Concat(p.runs, p.sides) {
		if r.job != nil && !slices.ContainsFunc(busy, func(w *worker) bool { return w.solves(r) }) {
			c.WaitingJobs++
		}
		if r.main == nil && !placed[r] {
			c.UnseatedRuns++
		}
	}
	return c
}
