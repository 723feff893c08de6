package gateway

import (
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/protocol/publish"
)

// What is kept of an open run. Each branch has these to itself, so that a busy one cannot push out the
// states of one that is waiting.
const (
	resultsKept     = 200
	sideResultsKept = 50
	plansKept       = 100
	// mostExpired keeps one write small when many old states are released at once.
	mostExpired = 8
)

// statesInUse lists the states that are kept however old they are.
func (r *run) statesInUse() []uint64 {
	asked := r.latest.GetOrder().GetKeepStates()
	states := slices.Clone(asked[:min(len(asked), publish.MostKeptStates)])
	for _, b := range r.branches {
		states = append(states, b.order.GetOrder().GetTask().GetFromState(), b.order.GetOrder().GetPrepare().GetState())
	}
	return states
}

// expiredResults returns the results to delete when one more is added to a branch.
func expiredResults(results []*records.Result, branch uint32, inUse []uint64) (expired []*records.Result) {
	kept, count, plans := resultsKept, 0, 0
	if branch != 0 {
		kept = sideResultsKept
	}
	for _, result := range slices.Backward(results) {
		if result.Branch != branch {
			continue
		}
		if count++; result.HasPlan {
			plans++
		}
		old := count >= kept && (!result.HasPlan || plans > plansKept)
		if old && len(expired) < mostExpired && !slices.Contains(inUse, result.GetAnswer().GetState()) {
			expired = append(expired, result)
		}
	}
	return expired
}
