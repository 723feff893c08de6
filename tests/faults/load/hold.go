package load

import (
	"math/rand/v2"

	"tieline/tests/faults/record"
)

// allowHold makes seven runs in eight allow a hold. Half of all runs repeat the scenario in force,
// because an area whose file changes cannot be held.
func (l *Load) allowHold(r *record.Request, random *rand.Rand) {
	if r.AllowHold = random.IntN(8) > 0; random.IntN(2) == 0 {
		r.Scenario = l.inForce().Scenario
	}
}

// inForce is the request that made the latest version.
func (l *Load) inForce() record.Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	for request, run := range l.accepted {
		if run.Outcome == record.Committed && run.Version == l.Latest() {
			return request
		}
	}
	return record.Request{}
}

// DemandHold submits a run in which any area can be held, and waits until it has committed. It repeats
// the first open period too, since earlier periods may have been confirmed under another scenario.
func (l *Load) DemandHold() error {
	r, last := l.request("hold"), l.inForce()
	r.AllowHold, r.Scenario, r.FromPeriod = true, last.Scenario, last.FromPeriod
	return l.awaitAfter(func() { l.dispatches.Go(func() { l.dispatch(r) }) }, record.MustCommit, "")
}
