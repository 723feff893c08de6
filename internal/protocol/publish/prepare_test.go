package publish

import (
	"fmt"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

// A run that negotiates again may agree on the same flows, which an earlier release proposes under the same key.
func TestThePlanOfTheLatestProposalUnderAKeyIsKept(t *testing.T) {
	key := &pb.PlanKey{Run: "run", Epoch: 1}
	for _, whatIf := range []bool{false, true} {
		area, stored := Area{Store: storetest.Memory{}}, preparedKey(key)
		if whatIf {
			stored = candidateKey(key)
		}
		if _, err := area.Store.Write(t.Context(), Join(key.Run)); err != nil {
			t.Fatal(err)
		}
		// Each order is repeated, and a copy of the first comes last.
		for _, step := range []struct{ sequence, want uint64 }{{4, 4}, {4, 4}, {9, 9}, {9, 9}, {4, 9}} {
			brief := &pb.Brief{Run: key.Run, WhatIf: whatIf, Scenario: fmt.Sprint(step.sequence)}
			if err := area.Prepare(t.Context(), step.sequence, brief, &pb.Prepare{Key: key}, []byte(brief.Scenario)); err != nil {
				t.Fatal(err)
			}
			var plan *records.Prepared
			err := store.Read(t.Context(), area.Store, store.One(stored, &plan), store.One(briefKey(key), &brief))
			if want := fmt.Sprint(step.want); err != nil || string(plan.GetPlanGzip()) != want || brief.Scenario != want {
				t.Errorf("after order %d it has plan %s and brief %s: %v", step.sequence, plan.GetPlanGzip(), brief.Scenario, err)
			}
		}
	}
}
