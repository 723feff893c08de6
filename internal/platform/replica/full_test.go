package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
)

// etcd checks its limit twice, and applies a write that fails only the second check.
func TestAWriteThatFailsAsFullWasNotStored(t *testing.T) {
	g := startGroup(t, 1, replica.Cramped(8<<20))
	member, term, _ := g.roles()
	value := strings.Repeat("v", 64<<10)
	for round := range 5 {
		refused := make([]string, 8)
		var writers sync.WaitGroup
		for writer := range refused {
			writers.Go(func() {
				for i := 0; i < 2000 && refused[writer] == ""; i++ {
					key := fmt.Sprintf("run/%d/%d/%d", round, writer, i)
					if _, err := term.Write(t.Context(), put(key, value)); errors.Is(err, store.ErrFull) {
						refused[writer] = key
					}
					member.Commit()
				}
			})
		}
		writers.Wait()
		for _, key := range refused {
			if key == "" {
				t.Fatal("the store never said that it was full")
			} else if got, _ := get(t, member, key); got != "" {
				t.Errorf("%s was refused, and is stored", key)
			}
		}
		_, err := term.Write(t.Context(), store.Change{Delete: []store.Span{store.Under("run/")}})
		must(t, err)
		g.put("after", value)
	}
}
