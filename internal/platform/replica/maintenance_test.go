package replica_test

import (
	"bytes"
	"testing"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
	"tieline/internal/platform/replica/replicatest"
)

func (g *group) backup() []byte {
	var file bytes.Buffer
	_, err := replica.Backup(g.t.Context(), g.members[0].Node, &file, g.t.TempDir())
	must(g.t, err)
	return file.Bytes()
}

// expectMark checks each member's first answer about store.RestoredKey.
func (g *group) expectMark(want bool) {
	g.t.Helper()
	for _, m := range g.members {
		var marked bool
		eventually(g.t, func() error { return store.Read(g.t.Context(), m, store.Has(store.RestoredKey, &marked)) })
		if marked != want {
			g.t.Fatalf("%s is marked as restored: %v, want %v", m.Name, marked, want)
		}
	}
}

func TestARestoredGroupHasTheBackupAndKnowsIt(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	backup := g.backup()
	g.put("version", "2")
	g.expectMark(false)
	g.stop(g.members...)

	seed := g.members[1]
	if replica.Restore(seed.Node, bytes.NewReader(backup), nil) == nil {
		t.Fatal("restored over a member's state")
	}
	wipe(t, seed.DataDir)
	flipped := bytes.Clone(backup)
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{nil, backup[:len(backup)-1], flipped} {
		if replica.Restore(seed.Node, bytes.NewReader(damaged), nil) == nil {
			t.Fatal("restored a damaged backup")
		}
	}
	must(t, replica.Restore(seed.Node, bytes.NewReader(backup), nil))
	wipe(t, g.members[0].DataDir) // and the third keeps its newer disk, of the old generation
	g.start(g.members...)
	g.expectMark(true)
	g.expect("version", "1", g.members...)

	g.stop(g.members...)
	g.start(g.members...)
	g.expectMark(true)
}

func TestTheLastDiskOfAGroupCanFoundAnotherSize(t *testing.T) {
	g := startGroup(t, 3)
	g.put("version", "1")
	g.expect("version", "1", g.members[0])
	g.stop(g.members...)
	wipe(t, g.members[1].DataDir)
	wipe(t, g.members[2].DataDir)
	g.start(g.members...)
	g.awaitWaiting(g.members[0], "too few remain")
	backup := g.backup()

	lone := &group{t: t}
	lone.adopt(replicatest.Coordinator(t, g.authorities, 1))
	wipe(t, lone.members[0].DataDir)
	must(t, replica.Restore(lone.members[0].Node, bytes.NewReader(backup), nil))
	lone.start(lone.members...)
	lone.expectMark(true)
	lone.expect("version", "1", lone.members...)
}

func TestAnOperatorCanDeclareAMemberGone(t *testing.T) {
	g := startGroup(t, 3)
	a, b, gone := g.members[0], g.members[1], g.members[2]
	g.put("version", "1")
	if _, err := replica.Override(t.Context(), a.Node); err == nil {
		t.Fatal("overrode a working group")
	}
	g.stop(g.members...)
	g.start(a)
	g.awaitWaiting(a, "nor does "+b.Name)
	if _, err := replica.Override(t.Context(), a.Node); err == nil {
		t.Fatal("overrode with a minority")
	}
	g.start(b)
	g.awaitWaiting(b, "nor does "+gone.Name+",")
	_, err := replica.Override(t.Context(), a.Node)
	must(t, err)
	g.expect("version", "1", a, b)

	wipe(t, gone.DataDir) // its replacement, under the same name
	g.start(gone)
	g.expect("version", "1", gone)
}
