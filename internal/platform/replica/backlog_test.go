package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"tieline/internal/platform/replica"
)

// The second case has the leader move the beginning of its log past the follower, which then needs a snapshot.
func TestAFollowerWhoseDatabaseHangsKeepsNoBacklogInMemory(t *testing.T) {
	const room, valueBytes = 20, 16 << 10
	for _, writes := range []int{50, 800} {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			g := startGroup(t, 3, replica.Backlog(room*valueBytes))
			_, _, rest := g.roles()
			release := rest[0].HangDatabase()
			defer release()
			g.awaitHung(rest[0])
			before := rest[0].Unapplied()
			for range writes {
				g.put("version", strings.Repeat("x", valueBytes))
			}
			// One message can carry many entries, so a follower that the machine holds up may keep a few more.
			if kept := rest[0].Unapplied() - before; kept > 2*room {
				t.Errorf("it has kept %d entries", kept)
			}
			g.put("version", "last")
			release()
			g.expect("version", "last", g.members...)
		})
	}
}
