package frontend

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// overdue returns a frontend whose clock gains a second with each reading, and the outcomes that it has counted.
func overdue(t *testing.T) (Frontend, *int) {
	d, now, counted := loadedFrontend(t), time.Now(), 0
	commitOne(t, d)
	d.Clock = clock.Alone(func() time.Time { now = now.Add(time.Second); return now })
	d.Ledger.Decided = func(*pb.Run) { counted++ }
	return d, &counted
}

func TestARunThatIsOverdueWhenItIsStoredIsRefusedLikeAnyOther(t *testing.T) {
	d, counted := overdue(t)
	ctx, request := t.Context(), &pb.SubmitRunRequest{Key: "k", Deadline: durationpb.New(time.Millisecond)}
	if err := d.CheckInput(ctx, &pb.CheckInputRequest{Run: request}); err != nil {
		t.Fatal(err)
	}
	run, err := d.Submit(ctx, request)
	if err != nil || run.Refusal != pb.Run_REFUSAL_DEADLINE || run.LatestVersion != 1 || *counted != 1 {
		t.Fatalf("got %v, %v, and %d outcomes", run, err, *counted)
	}
	if again, err := d.Submit(ctx, request); !proto.Equal(again, run) {
		t.Errorf("its key gives %v, %v", again, err)
	}
	if agenda, _ := d.Ledger.Agenda(ctx); len(agenda.OpenRuns) > 0 {
		t.Errorf("it is open: %v", agenda)
	}
	_ = d.Ledger.Prune(ctx, 0)
	if _, err := d.Ledger.Submitted(ctx, request); !errors.Is(err, publish.ErrNotFound) {
		t.Errorf("it is never pruned: %v", err)
	}
}

func TestAnOverdueRunDoesNotSayThatItKeptAVersionThatHadBeenReplaced(t *testing.T) {
	d, _ := overdue(t)
	slow := d
	slow.Ledger.Store = &heldUp{d.Ledger.Store, func(bool) bool {
		_, err := d.Ledger.Store.Write(t.Context(), store.Change{Put: []store.Entry{store.Counter("latest", 2)}})
		return err == nil
	}}
	run, err := slow.Submit(t.Context(), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Millisecond)})
	if agenda, _ := d.Ledger.Agenda(t.Context()); err != nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED || len(agenda.OpenRuns) != 1 {
		t.Errorf("got %v, %v", run, err)
	}
}

func commitOne(t *testing.T, d Frontend) publish.Base {
	run, err := d.Submit(t.Context(), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Hour)})
	if err == nil {
		proposal := &records.Proposal{Key: &pb.PlanKey{Run: run.Id}, Basis: &records.Basis{Grid: oneTie("link", 1)}}
		_, err = d.Ledger.Publish(t.Context(), run, proposal, time.Time{}, d.Clock)
	}
	latest, _ := d.Ledger.LatestBase(t.Context())
	if err != nil || latest.Version.GetNumber() != 1 {
		t.Fatalf("got %v, %v", latest, err)
	}
	return latest
}

// A submission reads some things from a snapshot and some afresh. Its grid must be no older than the version that it has seen.
func TestAVersionOnALaterGridBetweenAnyTwoRoundTripsOfASubmission(t *testing.T) {
	for after, reached := 1, true; reached; after++ {
		d, ctx, trips := loadedFrontend(t), t.Context(), 0
		d.Limits.PublishingRuns = 2
		other := d
		d.Ledger.Store = &heldUp{d.Ledger.Store, func(bool) bool {
			if trips++; trips == after {
				_ = other.LoadGrid(ctx, oneTie("link", 2))
				commitOne(t, other)
			}
			return trips == after
		}}
		run, err := d.Submit(ctx, &pb.SubmitRunRequest{Key: "k", Deadline: durationpb.New(time.Hour)})
		if reached = trips == after; err != nil {
			t.Fatalf("after %d: %v", after, err)
		}
		works, err := other.Ledger.Resume(ctx, run.Id)
		if err != nil || len(works) != 1 || works[0].GridReadAfter > 0 && works[0].Grid.Ties[0].LimitMw[0] != 2 {
			t.Errorf("after %d: got %v, %v", after, works, err)
		}
	}
}
