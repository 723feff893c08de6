package gateway

import (
	"slices"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
)

func TestPlansOutliveTheStatesAroundThem(t *testing.T) {
	const early, total = plansKept + 10, 1000
	var results []*records.Result
	for round := range uint32(total) {
		expired := expiredResults(results, 0, nil)
		results = slices.DeleteFunc(results, func(r *records.Result) bool { return slices.Contains(expired, r) })
		results = append(results, &records.Result{Round: round, HasPlan: round < early})
	}
	if len(results) != plansKept+resultsKept || results[0].Round != early-plansKept || results[plansKept].Round != total-resultsKept {
		t.Errorf("kept %d results: plans from round %d, and others from %d", len(results), results[0].Round, results[plansKept].Round)
	}
}
