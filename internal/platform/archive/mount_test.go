package archive

import (
	"os"
	"path/filepath"
	"testing"

	"tieline/internal/protocol/publish"
)

func TestAMountPointWithoutItsFileSystemIsNoArchive(t *testing.T) {
	point, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	table := filepath.Join(t.TempDir(), "fstab")
	for _, c := range []struct {
		folder, line string
		usable       bool
	}{
		{point, "server:/share " + point + " nfs defaults 0 0", false},
		{point, "server:/share " + filepath.Dir(point) + "/ nfs defaults 0 0", false},
		{point, "#server:/share " + point + " nfs defaults 0 0", true},
		{point, "/srv/share " + point + " none rw,bind 0 0", true},
		{point, "server:/share " + point[:len(point)-1] + " nfs defaults 0 0", true},
		{point, "/dev/vda1 / ext4 defaults 0 1", true},
		{"/dev", "devtmpfs /dev devtmpfs defaults 0 0", true},
	} {
		if err := os.WriteFile(table, []byte(c.line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := Folder(c.folder).checkMounted(table); (err == nil) != c.usable {
			t.Errorf("%s with %q: %v", c.folder, c.line, err)
		}
	}
}

func TestAFolderWithAMountOfItsOwnNeedsNoneAboveIt(t *testing.T) {
	const folder = "/sys/fs/cgroup"
	if sameDevice(folder, filepath.Dir(folder)) {
		t.Skip(folder, "is not mounted on this machine")
	}
	table := filepath.Join(t.TempDir(), "fstab")
	if err := os.WriteFile(table, []byte("/dev/sdb1 "+filepath.Dir(folder)+" auto nofail 0 0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Folder(folder).checkMounted(table); err != nil {
		t.Error(err)
	}
}

func TestAGroupOfOneKnowsAnEmptyMountPointThatNoTableLists(t *testing.T) {
	a := publish.Archive{Store: committed(t, 0), Shelf: Folder(t.TempDir())}
	_ = moveAll(t, a, 4)
	a.Shelf = Folder(t.TempDir()) // The share is mounted, and hides what was written.
	if _, err := read(t, a, "version/000000000001"); err == nil {
		t.Fatal("known issue L1 is gone: a group of one no longer takes an empty mount point for its archive")
	}
	t.Skip("known issue L1: a group of one takes an empty mount point that /etc/fstab does not list for a new archive, and moves versions to its own disk")
}
