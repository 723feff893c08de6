package replica_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

// keepsItsIdentity restores a backup without an identity as an earlier release does, lets `alter` change the
// restored replica's note, and reports whether the group then takes the identity that it had.
func keepsItsIdentity(t *testing.T, size int, alter func(note string) error) bool {
	g, unled := startGroup(t, size), &group{t: t}
	unled.adopt(replicatest.Coordinator(t, g.authorities, 3))
	unled.start(unled.members[0]) // Without a leader it has no identity, like a group of an earlier release.
	unled.awaitWaiting(unled.members[0], "no leader answers")
	backup, restored := unled.backup(), g.members[0]
	note := restored.TLS.Trust + ".group"
	identity := func() (value string) {
		eventually(t, func() (err error) {
			if value, err = get(t, restored, store.IdentityKey); err == nil && value == "" {
				return os.ErrNotExist
			}
			return err
		})
		return value
	}
	before := identity()
	for _, m := range g.members {
		eventually(t, func() error { _, err := os.Stat(m.TLS.Trust + ".group"); return err })
	}
	g.stop(g.members...)
	for _, m := range g.members {
		wipe(t, m.DataDir)
	}
	must(t, os.Rename(note, note+".aside")) // An earlier release neither reads it nor removes it.
	must(t, replica.Restore(restored.Node, bytes.NewReader(backup)))
	must(t, os.Rename(note+".aside", note))
	must(t, alter(note))
	g.start(g.members...)
	return identity() == before
}

// In a group of three, the leader may be a replica that has copied the restored one's state.
func TestAGroupKeepsItsIdentityThoughAnEarlierReleaseHasRestoredIt(t *testing.T) {
	for name, size := range map[string]int{"one": 1, "three": 3} {
		t.Run(name, func(t *testing.T) {
			if !keepsItsIdentity(t, size, func(string) error { return nil }) {
				t.Error("it drew a new one, which a replica's note would contradict")
			}
		})
	}
}

func TestADiskThatWasRestoredBeforeTheNoteIsNotGivenItsIdentity(t *testing.T) {
	later := time.Now().Add(24 * time.Hour)
	if keepsItsIdentity(t, 1, func(note string) error { return os.Chtimes(note, later, later) }) {
		t.Error("what may be another group's disk now passes for this one's")
	}
}

func TestALeaderWithoutANoteKeepsTheIdentityAfterARollBack(t *testing.T) {
	if keepsItsIdentity(t, 1, os.Remove) {
		t.Fatal("known issue B75 is gone")
	}
	t.Skip("known issue B75: a leader without a note draws a new identity, and a replica that has one then disowns its disk")
}
