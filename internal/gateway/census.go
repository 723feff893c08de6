package gateway

// Census is what a leader has in hand, for monitoring.
type Census struct {
	Runs, BusyWorkers, IdleWorkers int
	// WaitingJobs are those that no worker is solving.
	WaitingJobs int
}

// Census counts the runs, workers and jobs.
func (l *Leader) Census() Census {
	c, live := Census{Runs: len(l.runs)}, l.pool.live()
	for _, w := range live {
		if w.job == "" {
			c.IdleWorkers++
		} else {
			c.BusyWorkers++
		}
	}
	for _, r := range l.runs {
		if r.claim.unattended(live) {
			c.WaitingJobs++
		}
	}
	return c
}
