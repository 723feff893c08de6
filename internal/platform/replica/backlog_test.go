package replica_test

import (
	"fmt"
	"testing"
)

func TestAFollowerWhoseDatabaseHangsKeepsNoBacklogInMemory(t *testing.T) {
	g := startGroup(t, 3)
	_, _, rest := g.roles()
	defer rest[0].HangDatabase()()
	g.awaitHung(rest[0])
	const writes = 50
	before := rest[0].Unapplied()
	for i := range writes {
		g.put("version", fmt.Sprint(i))
	}
	eventually(t, func() error {
		if kept := rest[0].Unapplied() - before; kept < writes {
			return fmt.Errorf("known issue H3 is gone: it has kept %d entries", kept)
		}
		return nil
	})
	t.Skip("known issue H3: a follower whose database hangs keeps every new write in memory")
}
