package ledger

import (
	"context"
	"slices"
	"testing"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/host/store/storetest"
)

// changedMeanwhile makes a change just after one of its reads.
type changedMeanwhile struct {
	store.Store
	readsLeft int
	change    store.Change
}

func (c *changedMeanwhile) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	found, err := c.Store.Read(ctx, spans)
	if c.readsLeft--; c.readsLeft == 0 && err == nil {
		_, err = c.Write(ctx, c.change)
	}
	return found, err
}

func withRuns(t *testing.T, ids ...string) store.Store {
	memory, change := storetest.Memory{}, store.Change{}
	for _, id := range ids {
		change.Put = append(change.Put, RunEntries(&records.Run{Run: &pb.Run{Id: id, Progress: &pb.Progress{}}})...)
		change.Put = append(change.Put, store.Record(progressKey(id), &pb.Progress{Round: 32}))
	}
	if _, err := memory.Write(t.Context(), change); err != nil {
		t.Fatal(err)
	}
	return memory
}

func TestARunThatIsDecidedWhileItIsListedKeepsItsRound(t *testing.T) {
	decided := &pb.Run{Id: "a", Outcome: pb.Run_OUTCOME_COMMITTED, Progress: &pb.Progress{Round: 32}}
	decision := store.Change{Put: RunEntries(&records.Run{Run: decided}), Delete: Closing("a")}
	for reads := 1; reads < 4; reads++ {
		runs, err := Ledger{Store: &changedMeanwhile{withRuns(t, "a"), reads, decision}}.Runs(t.Context(), "", 10)
		if err != nil || runs[0].Progress.GetRound() != 32 {
			t.Errorf("decided after read %d: got %v, %v", reads, runs, err)
		}
	}
}

func TestRunsAreListedInPages(t *testing.T) {
	ledger := Ledger{Store: withRuns(t, "a", "b", "c", "d", "e")}
	for before, want := range map[string][]string{"": {"e", "d"}, "d": {"c", "b"}, "b": {"a"}, "a": nil} {
		runs, err := ledger.Runs(t.Context(), before, 2)
		if err != nil || !slices.EqualFunc(runs, want, func(run *pb.Run, id string) bool { return run.Id == id }) {
			t.Errorf("before %q: got %v, %v", before, runs, err)
		}
	}
}
