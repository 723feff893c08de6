package pool

import "slices"

// Stats summarises a pool's work, for monitoring.
type Stats struct {
	Runs, BusyWorkers, IdleWorkers int
	// WaitingJobs are those that no worker is solving, and UnseatedRuns those that have no worker.
	WaitingJobs, UnseatedRuns int
}

// Stats counts the runs, workers and jobs.
func (p *Pool) Stats() Stats {
	live, placed := p.live(), map[*Branch]bool{}
	busy := where(live, func(w *worker) bool { return w.job != "" })
	s := Stats{Runs: len(p.runs)}
	for _, w := range where(live, (*worker).publishes) {
		if w.job != "" || slices.ContainsFunc(busy, w.sharesWorkerWith) {
			s.BusyWorkers++
		} else {
			s.IdleWorkers++
		}
	}
	for _, w := range live {
		placed[w.owner] = true
		for _, r := range w.guests {
			placed[r] = true
		}
	}
	for _, r := range slices.Concat(p.runs, p.sides) {
		if r.job != nil && !slices.ContainsFunc(busy, func(w *worker) bool { return w.solves(r) }) {
			s.WaitingJobs++
		}
		if r.main == nil && !placed[r] {
			s.UnseatedRuns++
		}
	}
	return s
}
