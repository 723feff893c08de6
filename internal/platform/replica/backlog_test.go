package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tieline/internal/platform/replica"
)

// The second case has the leader move the beginning of its log past the follower, which then needs a snapshot.
func TestAFollowerWhoseDatabaseHangsKeepsNoBacklogInMemory(t *testing.T) {
	const room, valueBytes, messageBytes = 20, 16 << 10, 1 << 20
	for _, writes := range []int{200, 800} {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			g := startGroup(t, 3, replica.Backlog(room*valueBytes))
			_, _, rest := g.roles()
			release := rest[0].HangDatabase()
			defer release()
			g.awaitHung(rest[0])
			g.put("version", "first")
			eventually(t, func() error {
				if rest[0].Unapplied() == 0 {
					return errors.New("no entry waits yet")
				}
				return nil
			})
			before := rest[0].Unapplied()
			for range writes {
				g.put("version", strings.Repeat("x", valueBytes))
			}
			// The last message that it takes may be a full one, and each put makes two entries.
			if kept := rest[0].Unapplied() - before; kept > 2*(room+messageBytes/valueBytes) {
				t.Errorf("it has kept %d entries", kept)
			}
			g.put("version", "last")
			release()
			g.expect("version", "last", g.members...)
		})
	}
}
