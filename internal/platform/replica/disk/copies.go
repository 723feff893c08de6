package disk

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"

	"tieline/internal/platform/durable"
)

// BeforeUpgrade is the folder, in a data directory, that keeps the member's last state of an earlier format.
const BeforeUpgrade = "before-upgrade"

// BeforeRestore names the folder that keeps a state which a restore has replaced. Each state has a name of its own.
func BeforeRestore(log Log) string {
	return fmt.Sprintf("before-restore-%d-%d", log.Last().Term, log.Last().Index)
}

// Keep makes one of those folders a copy of the member's state. Hard links will do, and need no room,
// because this build changes only files that it has written itself: see rebuild.
func (d *Dir) Keep(copied string) error {
	if err := os.RemoveAll(d.path(copied)); err != nil { // It is partial, or has been put back.
		return err
	}
	folders := []string{d.path()}
	err := fs.WalkDir(os.DirFS(d.path(live)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if !entry.IsDir() {
			return os.Link(d.path(live, name), d.path(copied, name))
		}
		folders = append(folders, d.path(copied, name))
		return os.Mkdir(d.path(copied, name), 0o700)
	})
	for _, folder := range folders {
		err = cmp.Or(err, durable.SyncFolder(folder))
	}
	return err
}
