package shelf

import (
	"os"
	"slices"
	"testing"

	"tieline/internal/protocol/publish"
)

// replicaWithFiles returns the keeper of a replica that has archived versions 1 to 4 by itself, and their folder.
func replicaWithFiles(t *testing.T) (*Keeper, Folder) {
	k := ownKeeper(t, committed(t, 0))
	return k, ownFolder(k.node, "first")
}

func TestASharedFolderGetsEveryFileThatAnyReplicaHas(t *testing.T) {
	for name, harm := range map[string]func(path string) error{"deleted": os.Remove, "cut short": func(path string) error { return os.Truncate(path, 30) }} {
		shared := Folder(t.TempDir())
		var all []string
		for number := uint64(2); number <= 3; number++ { // Each replica lacks another version.
			k, own := replicaWithFiles(t)
			all, _ = own.keys()
			if err := harm(own.path(publish.VersionKey(number))); err != nil {
				t.Fatal(err)
			}
			_ = k.handOver(shared)
			defer func() {
				if err := k.handOver(shared); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}()
		}
		if has, _ := shared.keys(); !slices.Equal(has, all) {
			t.Errorf("%s: of %v the folder has %v", name, all, has)
		}
	}
}

func TestAReplicaCopiesNothingToAnotherGroupsFolder(t *testing.T) {
	k, _ := replicaWithFiles(t)
	shared := Folder(t.TempDir())
	if err := shared.Put(publish.VersionKey(1), "area north", []byte("its version")); err != nil {
		t.Fatal(err)
	}
	err := k.handOver(shared)
	if has, _ := shared.keys(); err == nil || len(has) != 1 {
		t.Errorf("the folder has %v: %v", has, err)
	}
}
