package coordinator

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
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

func TestARunIsRefusedInTimeWhateverItsDeadlineWhenARoundTripTakesHalfASecond(t *testing.T) {
	const roundTrip = 500 * time.Millisecond
	for deadline := time.Microsecond; deadline < 8*roundTrip; deadline += roundTrip / 2 {
		for _, whatIf := range []bool{false, true} {
			d, latest := withOneVersion(t)
			ctx, now := t.Context(), time.Now()
			d.Clock = clock.Alone(func() time.Time { return now })
			d.Ledger.Store = slowStore{d.Ledger.Store, func() { now = now.Add(roundTrip) }}
			run, err := d.Submit(ctx, &pb.SubmitRunRequest{Key: "k", WhatIf: whatIf, Deadline: durationpb.New(deadline)})
			if err != nil {
				t.Fatal(err)
			}
			if run.Outcome == pb.Run_OUTCOME_UNSPECIFIED {
				_, _ = readSnapshot(ctx, d.Ledger, latest, nil)
				now = now.Add(roundTrip) // As in tripsBeforeRefusal.
			} else if run.Decided.AsTime().Before(run.Deadline.AsTime()) {
				t.Errorf("a deadline of %v was not kept: %v", deadline, run)
			}
			if late := now.Sub(run.Deadline.AsTime()); late > allowedLateness {
				t.Errorf("a run with a deadline of %v can be refused only %v after it", deadline, late)
			}
		}
	}
}

func tripsBeforeRefusal(t *testing.T, request *pb.SubmitRunRequest) (trips int) {
	ctx := t.Context()
	d, latest := withOneVersion(t)
	_ = d.LoadScenario(ctx, "gale", nil)
	d.Ledger.Store = slowStore{d.Ledger.Store, func() { trips++ }}

	stopped := time.Now() // So that the run is not overdue when it is stored.
	d.Clock, request.Deadline = clock.Alone(func() time.Time { return stopped }), durationpb.New(time.Millisecond)
	if _, err := d.Submit(ctx, request); err != nil {
		t.Fatal(err)
	}
	if s, err := readSnapshot(ctx, d.Ledger, latest, nil); err != nil || len(s.fresh)+len(s.whatIfs) != 1 {
		t.Fatalf("got %v, %v", s, err)
	}
	return trips + 1 // For a refresh that was already under way, or for reading a what-if when its turn comes.
}

func withOneVersion(t *testing.T) (frontend.Frontend, publish.Base) {
	var drawn uint64
	d := frontend.Frontend{
		Ledger: ledger.Ledger{Store: storetest.Memory{}}, Clock: clock.Alone(time.Now), Limits: frontend.Limits{PublishingRuns: 1},
		Random: func() uint64 { drawn++; return drawn },
	}
	tie := &pb.Tie{Name: "link", FromArea: "a", ToArea: "b", Kind: pb.Tie_KIND_AC, LimitMw: []float64{1}, ReverseLimitMw: []float64{1}}
	grid := &pb.Grid{Periods: 1, PeriodMinutes: 60, Areas: []string{"a", "b"}, Ties: []*pb.Tie{tie}}
	if err := d.LoadGrid(t.Context(), proto.CloneOf(grid)); err != nil {
		t.Fatal(err)
	}
	run, err := d.Submit(t.Context(), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Hour)})
	if err == nil {
		proposal := &records.Proposal{Key: &pb.PlanKey{Run: run.Id}, Basis: &records.Basis{Grid: grid}}
		_, err = d.Ledger.Publish(t.Context(), run, proposal, time.Time{}, d.Clock)
	}
	latest, _ := d.Ledger.LatestBase(t.Context())
	if err != nil || latest.Version.GetNumber() != 1 {
		t.Fatalf("got %v, %v", latest, err)
	}
	return d, latest
}

// slowStore calls a function after each round trip.
type slowStore struct {
	store.Store
	afterTrip func()
}

func (s slowStore) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	defer s.afterTrip()
	return s.Store.Read(ctx, spans)
}

func (s slowStore) Write(ctx context.Context, change store.Change) (bool, error) {
	defer s.afterTrip()
	return s.Store.Write(ctx, change)
}
