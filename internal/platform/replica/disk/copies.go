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
// The folder is whole or absent at every moment, since an operator may put it in the place of the state.
func (d *Dir) Keep(copied string) error {
	err := os.RemoveAll(d.path(partialCopy))
	if err == nil && exists(d.path(copied)) { // An earlier start made it, or it has been put back.
		err = cmp.Or(d.rename(copied, partialCopy), os.RemoveAll(d.path(partialCopy)))
	}
	if err == nil {
		err = d.link(partialCopy)
	}
	if err != nil {
		return err
	}
	return d.rename(partialCopy, copied)
}

func (d *Dir) link(copied string) error {
	var folders []string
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
