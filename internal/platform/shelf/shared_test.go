package shelf

import (
	"errors"
	"os"
	"slices"
	"testing"

	"tieline/internal/protocol/publish"
)

func TestASharedFolderGetsEveryFileThatAnyReplicaHas(t *testing.T) {
	for name, harm := range harms {
		g, shared := archivedGroup(t, ""), Folder(t.TempDir())
		for i := range g.keepers { // Each replica lacks another version.
			if err := harm(g.ownFolder(i).path(publish.VersionKey(uint64(i) + 1))); err != nil {
				t.Fatal(err)
			}
			g.start(i, shared)
		}
		err := g.status()
		if has, _ := shared.keys(); err != nil || !slices.Equal(has, g.archived) {
			t.Errorf("%s: of %v the folder has %v: %v", name, g.archived, has, err)
		}
	}
}

func TestAReplicaCopiesNothingToAnotherGroupsFolder(t *testing.T) {
	g, shared := archivedGroup(t, ""), Folder(t.TempDir())
	if err := shared.Put(publish.VersionKey(1), "area north", []byte("its version")); err != nil {
		t.Fatal(err)
	}
	for _, mark := range []uint64{0, 4} {
		if err := g.ownFolder(0).markLost(mark); err != nil {
			t.Fatal(err)
		}
		g.start(0, shared)
		err := g.status()
		if has, _ := shared.keys(); err == nil || len(has) != 1 || shared.lostThrough() != 0 {
			t.Errorf("the folder has %v, and has given up %d: %v", has, shared.lostThrough(), err)
		}
	}
}

func TestReplicasAreIncompleteWhileTheirSharedFolderIsAway(t *testing.T) {
	g, shared := archivedGroup(t, "north"), Folder(t.TempDir())
	g.start(0, shared)
	away := string(shared) + ".away"
	if err := errors.Join(g.status(), os.Rename(string(shared), away)); err != nil {
		t.Fatal(err)
	}
	if g.status() == nil {
		t.Error("nothing says that the folder has gone")
	}
	if err := errors.Join(os.Rename(away, string(shared)), g.status()); err != nil {
		t.Error(err)
	}
}
