package frontend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// heldUp calls a function after each of its first reads and writes, until that returns true.
type heldUp struct {
	store.Store
	meanwhile func(wrote bool) bool
}

func (h *heldUp) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	defer h.pause(false)
	return h.Store.Read(ctx, spans)
}

func (h *heldUp) Write(ctx context.Context, change store.Change) (bool, error) {
	defer h.pause(true)
	return h.Store.Write(ctx, change)
}

func (h *heldUp) pause(wrote bool) {
	if h.meanwhile != nil && h.meanwhile(wrote) {
		h.meanwhile = nil
	}
}

func loadedFrontend(t *testing.T) Frontend {
	var drawn uint64
	d := Frontend{
		Ledger: ledger.Ledger{Store: storetest.Memory{}}, Clock: clock.Alone(time.Now), Limits: Limits{PublishingRuns: 1},
		Random: func() uint64 { drawn++; return drawn },
	}
	if err := d.LoadGrid(t.Context(), oneTie("link", 1)); err != nil {
		t.Fatal(err)
	}
	return d
}

func TestAKeyWhoseTwinTookTheLastPlaceGetsThatRun(t *testing.T) {
	d, request := loadedFrontend(t), &pb.SubmitRunRequest{Key: "k", Deadline: durationpb.New(time.Hour)}
	var twin *pb.Run
	slow := d
	slow.Ledger.Store = &heldUp{d.Ledger.Store, func(bool) bool {
		twin, _ = d.Submit(t.Context(), request)
		return true
	}}
	if run, err := slow.Submit(t.Context(), request); err != nil || run.Id != twin.Id {
		t.Fatalf("got %v, %v", run, err)
	}
}

func TestAKeyGetsItsRunWhateverTheDeadline(t *testing.T) {
	d := loadedFrontend(t)
	first, _ := d.Submit(t.Context(), &pb.SubmitRunRequest{Key: "k", Deadline: durationpb.New(time.Hour)})
	for _, deadline := range []*durationpb.Duration{nil, durationpb.New(-time.Second), durationpb.New(2 * MaxDeadline)} {
		if run, err := d.Submit(t.Context(), &pb.SubmitRunRequest{Key: "k", Deadline: deadline}); err != nil || run.Id != first.Id {
			t.Errorf("with the deadline %v: got %v, %v", deadline, run, err)
		}
		if _, err := d.Submit(t.Context(), &pb.SubmitRunRequest{Key: "new", Deadline: deadline}); err == nil {
			t.Errorf("a new key was accepted with the deadline %v", deadline)
		}
	}
}

func TestADeletionThatIsHeldUpSparesTheRunsOfTheScenarioThatFollows(t *testing.T) {
	d, ctx := loadedFrontend(t), t.Context()
	_ = d.LoadScenario(ctx, "gale", nil)
	var run *pb.Run
	slow := d
	slow.Ledger.Store = &heldUp{d.Ledger.Store, func(wrote bool) bool {
		if wrote {
			_ = d.LoadScenario(ctx, "gale", nil)
			run, _ = d.Submit(ctx, &pb.SubmitRunRequest{Scenario: "gale", Deadline: durationpb.New(time.Hour)})
		}
		return wrote
	}}
	if err := slow.DeleteScenario(ctx, "gale"); err != nil {
		t.Fatal(err)
	}
	if run, err := d.Ledger.Run(ctx, run.Id); err != nil || run.Outcome != pb.Run_OUTCOME_UNSPECIFIED {
		t.Fatalf("got %v, %v", run, err)
	}
}

func TestACheckOfInputChangesNothing(t *testing.T) {
	d := loadedFrontend(t)
	keys := func() []string { return slices.Sorted(maps.Keys(d.Ledger.Store.(storetest.Memory))) }
	before, run := keys(), &pb.SubmitRunRequest{Deadline: durationpb.New(time.Hour)}
	good := d.CheckInput(t.Context(), &pb.CheckInputRequest{Grid: oneTie("other", 2), Run: run})
	run.FromPeriod = 1
	if bad := d.CheckInput(t.Context(), &pb.CheckInputRequest{Run: run}); good != nil || bad == nil || !slices.Equal(keys(), before) {
		t.Fatalf("got %v and %v, and the keys are %v", good, bad, keys())
	}
}

func TestALateCopyOfARejectedSubmissionStartsNoRun(t *testing.T) {
	d, ctx := loadedFrontend(t), t.Context()
	submit := func(key, id, scenario string) (*pb.Run, error) {
		return d.Submit(ctx, &pb.SubmitRunRequest{Key: key, Id: id, Scenario: scenario, Deadline: durationpb.New(time.Hour)})
	}
	_, unknown := submit("a", "1", "gale")
	_ = d.LoadScenario(ctx, "gale", nil)
	if run, err := submit("a", "1", "gale"); !errors.As(err, &machine.InputError{}) || err.Error() != unknown.Error() {
		t.Fatalf("got %v, %v", run, err)
	}
	run, err := submit("a", "2", "gale")
	if err != nil || run.Request.Id != "" {
		t.Fatalf("the key cannot be used again: %v, %v", run, err)
	}
	_, _ = submit("b", "3", "")
	_, _ = d.Cancel(ctx, run.Id)
	if run, err := submit("b", "3", ""); !errors.Is(err, publish.ErrNoRoom) {
		t.Fatalf("got %v, %v", run, err)
	}
}

// full is a store at its quota.
type full struct{ store.Store }

func (f full) Write(ctx context.Context, change store.Change) (bool, error) {
	if change.NewWork {
		return false, fmt.Errorf("%w: 8 of 8 MiB", store.ErrFull)
	}
	return f.Store.Write(ctx, change)
}

func TestALateCopyOfASubmissionThatAFullStoreTurnedAwayStartsNoRun(t *testing.T) {
	d, request := loadedFrontend(t), &pb.SubmitRunRequest{Key: "k", Id: "1", Deadline: durationpb.New(time.Hour)}
	cramped := d
	cramped.Ledger.Store = full{d.Ledger.Store}
	_, first := cramped.Submit(t.Context(), request)
	if run, err := d.Submit(t.Context(), request); !errors.Is(err, store.ErrFull) || err.Error() != first.Error() {
		t.Fatalf("got %v, and then %v, %v", first, run, err)
	}
}
