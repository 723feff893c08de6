package load

import (
	"math/rand/v2"

	"tieline/tests/faults/record"
)

// allowHold makes seven runs in eight allow a hold. Half of all runs repeat the scenario in force,
// because an area whose file changes cannot be held.
func (l *Load) allowHold(r *record.Request, random *rand.Rand) {
	if r.AllowHold = random.IntN(8) > 0; random.IntN(2) == 0 {
		r.Scenario = l.scenarioInForce()
	}
}

func (l *Load) scenarioInForce() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	for request, run := range l.accepted {
		if run.Outcome == record.Committed && run.Version == l.Latest() {
			return request.Scenario
		}
	}
	return ""
}

// DemandHold submits a run in which any area can be held, and waits until it has committed.
func (l *Load) DemandHold() error {
	r := l.request("hold")
	r.AllowHold, r.Scenario = true, l.scenarioInForce()
	return l.awaitAfter(func() { l.dispatches.Go(func() { l.dispatch(r) }) }, record.MustCommit, "")
}
