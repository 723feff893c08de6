package coordinator

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// A run's deadline counts from its arrival, but it can be refused only once it has been stored and the leader has read it.
func TestARunReachesTheLeaderInTimeToBeRefusedWhenTheStoreIsSlow(t *testing.T) {
	const roundTrip, allowed = 300 * time.Millisecond, 2 * time.Second // As on a saturated machine.
	for name, request := range map[string]*pb.SubmitRunRequest{
		"plain":    {},
		"scenario": {Key: "k", Id: "1", Scenario: "gale"},
		"what-if":  {Key: "k", Id: "1", Scenario: "gale", WhatIf: true},
	} {
		t.Run(name, func(t *testing.T) {
			d, ctx := loadedFrontend(t), t.Context()
			_ = d.LoadScenario(ctx, "gale", nil)
			latest := commitOne(t, d)
			var trips time.Duration
			d.Ledger.Store = &heldUp{d.Ledger.Store, func(bool) bool { trips++; return false }}

			request.Deadline = durationpb.New(time.Millisecond)
			if _, err := d.Submit(ctx, request); err != nil {
				t.Fatal(err)
			}
			toStore := trips
			s, err := readSnapshot(ctx, d.Ledger, latest, nil)
			if err != nil || len(s.fresh)+len(s.whatIfs) != 1 {
				t.Fatalf("got %v, %v", s, err)
			}
			// One more is for a refresh that was already under way, or for reading a what-if when its turn comes.
			if late := (trips + 1) * roundTrip; late > allowed {
				t.Fatalf("%d round trips to store the run and %d to read it make its refusal %v late", toStore, trips-toStore, late)
			}
		})
	}
}

func commitOne(t *testing.T, d Frontend) publish.Base {
	run, err := d.Submit(t.Context(), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Hour)})
	if err == nil {
		proposal := &records.Proposal{Key: &pb.PlanKey{Run: run.Id}, Basis: &records.Basis{Grid: oneTie("link", 1)}}
		_, err = d.Ledger.Publish(t.Context(), run, proposal, d.Clock)
	}
	latest, _ := d.Ledger.LatestBase(t.Context())
	if err != nil || latest.Version.GetNumber() != 1 {
		t.Fatalf("got %v, %v", latest, err)
	}
	return latest
}
