package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline/internal/host/store"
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

func TestChangesAreAllOrNothing(t *testing.T) {
	g := startGroup(t, 3)
	_, _, followers := g.roles()
	s := followers[0]
	write := func(want bool, change store.Change, conditions ...store.Condition) {
		t.Helper()
		change.If = conditions
		if done, err := s.Write(t.Context(), change); err != nil || done != want {
			t.Fatalf("under %v: wrote = %v (%v), want %v", conditions, done, err, want)
		}
	}
	read := func(want string, spans ...store.Span) {
		t.Helper()
		found, err := s.Read(t.Context(), spans)
		must(t, err)
		var got []string
		for _, entry := range slices.Concat(found...) {
			got = append(got, entry.Key+"="+string(entry.Value))
		}
		if strings.Join(got, " ") != want {
			t.Fatalf("read %q, want %q", got, want)
		}
	}
	write(true, put("run/2", "b"), store.Absent("run/2"))
	write(true, put("run/1", "a"), store.Exists("run/2"))
	write(true, put("runs", ""), store.Condition{Key: "run/1", Exists: true, Value: []byte("a")})
	write(false, put("run/1", "x"), store.Exists("run/1"), store.Absent("runs"))
	write(false, put("run/1", "x"), store.Exists("run/3"))
	write(false, put("run/1", "x"), store.Condition{Key: "run/1", Exists: true, Value: []byte("b")})
	read("runs= run/1=a run/2=b", store.Key("runs"), store.Key("run/"), store.Under("run/"))
	read("run/2=b", store.Span{Key: "run/", Prefix: true, Last: 1})
	read("run/1= run/2=", store.Span{Key: "run/", Prefix: true, KeysOnly: true, Last: 3})

	if _, err := s.Write(t.Context(), put("run/1", strings.Repeat("x", store.MaxChangeBytes+1))); !errors.Is(err, store.ErrTooLarge) {
		t.Fatalf("an oversized change gave %v", err)
	}
	write(true, store.Change{Delete: []store.Span{store.Under("run/")}})
	read("runs=", store.Under("run"))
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
	if _, err := first.Write(t.Context(), put("round", "87")); !errors.Is(err, store.ErrDeposed) {
		t.Fatalf("a deposed leader's write gave %v", err)
	}
	if _, err := get(t, first, "round"); !errors.Is(err, store.ErrDeposed) {
		t.Fatalf("a deposed leader's read gave %v", err)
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
