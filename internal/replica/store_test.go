package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tieline/internal/replica/store"
)

func TestEveryReplicaReadsWhatTheLeaderWrote(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := startGroup(t, size)
			plan := strings.Repeat("plan", 1<<20)
			g.put("plan", plan)
			g.expect("plan", plan, g.members...)
		})
	}
}

func TestTransactionsAreAllOrNothing(t *testing.T) {
	g := startGroup(t, 1)
	_, term, _ := g.roles()
	commit := func(txn store.Txn, want error) int64 {
		t.Helper()
		revision, err := term.Commit(t.Context(), txn)
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		return revision
	}
	create := store.Txn{
		If:  map[string]int64{"run/1": 0},
		Put: map[string][]byte{"run/2": []byte("b"), "run/1": []byte("a"), "runs": nil},
	}
	revision := commit(create, nil)
	commit(create, store.ErrConflict)
	commit(store.Txn{If: map[string]int64{"run/1": revision, "run/2": 1}, Delete: []string{"run/1"}}, store.ErrConflict)
	commit(put("run/1", strings.Repeat("x", store.MaxTxnBytes+1)), store.ErrTooLarge)

	entries, err := term.List(t.Context(), "run/")
	must(t, err)
	if got, want := fmt.Sprint(entries), fmt.Sprintf("[{run/1 [97] %d} {run/2 [98] %[1]d}]", revision); got != want {
		t.Fatalf("listed %s, want %s", got, want)
	}
	commit(store.Txn{If: map[string]int64{"run/1": revision}, DeletePrefix: []string{"run/"}}, nil)
	entries, err = term.List(t.Context(), "run")
	must(t, err)
	if len(entries) != 1 || !entries[0].Exists() {
		t.Fatalf("listed %v, want only the empty value of runs", entries)
	}
}

func TestAWatcherThatRereadsMissesNoLastWrite(t *testing.T) {
	g := startGroup(t, 3)
	_, _, followers := g.roles()
	changed := followers[0].Watch(t.Context(), "round/")
	for round := range 10 {
		want := fmt.Sprint(round)
		g.put("round/latest", want)
		eventually(t, func() error {
			select {
			case <-changed:
				return nil
			default:
				return errors.New("no signal")
			}
		})
		g.expect("round/latest", want, followers[0])
	}
}

func TestEpochsRiseAndFenceTheTermsBefore(t *testing.T) {
	g := startGroup(t, 3)
	_, first, _ := g.roles()
	must(t, first.RaiseEpoch(t.Context(), 100))
	if _, second, _ := g.roles(); second.Epoch <= 100 {
		t.Fatalf("epoch %d after raising it above 100", second.Epoch)
	}
	// A leader that has been paused does not know that its term has ended.
	if _, err := first.Unaware().Commit(t.Context(), put("round", "87")); !errors.Is(err, store.ErrDeposed) {
		t.Fatalf("a deposed leader's write gave %v", err)
	}
	g.expect("round", "", g.members...)

	leader, second, _ := g.roles()
	g.stop(leader)
	successor, third, _ := g.roles()
	if third.Epoch <= second.Epoch {
		t.Fatalf("epoch %d follows %d", third.Epoch, second.Epoch)
	}
	if hint, _ := successor.Leader(); hint != successor.Self() {
		t.Fatalf("%s leads but points to %v", successor.Name, hint)
	}
}
