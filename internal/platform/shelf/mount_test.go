package shelf

import (
	"os"
	"path/filepath"
	"testing"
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
