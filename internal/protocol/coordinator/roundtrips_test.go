package coordinator

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// allowedLateness is what the fault tests allow between a deadline and its refusal.
const allowedLateness = 2 * time.Second

// A run's deadline counts from its arrival, but it can be refused only once it has been stored and the leader has read it.
func TestARunReachesTheLeaderInTimeToBeRefusedWhenTheStoreIsSlow(t *testing.T) {
	const roundTrip = 300 * time.Millisecond // As on a saturated machine.
	for name, request := range map[string]*pb.SubmitRunRequest{
		"plain":    {},
		"scenario": {Key: "k", Id: "1", Scenario: "gale"},
		"what-if":  {Key: "k", Id: "1", Scenario: "gale", WhatIf: true},
	} {
		t.Run(name, func(t *testing.T) {
			if trips := tripsBeforeRefusal(t, request); time.Duration(trips)*roundTrip > allowedLateness {
				t.Fatalf("the refusal must wait for %d round trips", trips)
			}
		})
	}
}

func TestARunReachesTheLeaderInTimeToBeRefusedWhenARoundTripTakesHalfASecond(t *testing.T) {
	trips := tripsBeforeRefusal(t, &pb.SubmitRunRequest{Key: "k"})
	if time.Duration(trips)*500*time.Millisecond > allowedLateness {
		t.Skip("known issue B35: the refusal must wait for more than four round trips")
	}
	t.Fatal("known issue B35 is gone: make this an ordinary test")
}

func tripsBeforeRefusal(t *testing.T, request *pb.SubmitRunRequest) (trips int) {
	d, ctx := loadedFrontend(t), t.Context()
	_ = d.LoadScenario(ctx, "gale", nil)
	latest := commitOne(t, d)
	d.Ledger.Store = &heldUp{d.Ledger.Store, func(bool) bool { trips++; return false }}

	request.Deadline = durationpb.New(time.Millisecond)
	if _, err := d.Submit(ctx, request); err != nil {
		t.Fatal(err)
	}
	if s, err := readSnapshot(ctx, d.Ledger, latest, nil); err != nil || len(s.fresh)+len(s.whatIfs) != 1 {
		t.Fatalf("got %v, %v", s, err)
	}
	return trips + 1 // For a refresh that was already under way, or for reading a what-if when its turn comes.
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
