package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tieline/internal/replica"
	"tieline/internal/store"
)

func TestAFullStoreRefusesWritesAndRecoversWhenEmptied(t *testing.T) {
	const quota = 8 << 20
	g := startGroup(t, 3, replica.Cramped(quota))
	leader, _, _ := g.roles()
	plan := strings.Repeat("x", 256<<10)
	var err error
	for i := 0; !errors.Is(err, store.ErrFull); i++ {
		if i > 4*quota/len(plan) {
			t.Fatalf("still not full: %v", err)
		}
		_, err = leader.Write(t.Context(), put(fmt.Sprint("plan/", i), plan))
	}
	g.expect("plan/0", plan, g.members...)

	_, err = leader.Write(t.Context(), store.Change{Delete: []store.Span{store.Under("plan/")}})
	must(t, err)
	g.put("after", plan)
}

func TestHistoryIsDroppedAndFollowersShrinkWithinOneTerm(t *testing.T) {
	g := startGroup(t, 3, replica.Cramped(1<<30))
	_, term, followers := g.roles()
	iterate := strings.Repeat("x", 4<<20)
	for range 3 {
		g.put("iterate", iterate)
	}
	g.put("iterate", "small")
	g.expect("iterate", "small", followers...)
	for _, follower := range followers {
		eventually(t, func() error {
			if size := follower.DatabaseBytes(); size > 2<<20 {
				return fmt.Errorf("%s still has %d bytes", follower.Name, size)
			}
			return nil
		})
	}
	g.expect("iterate", "small", g.members...)
	if _, err := get(t, term, "iterate"); err != nil {
		t.Fatalf("upkeep disturbed the term: %v", err)
	}
}
