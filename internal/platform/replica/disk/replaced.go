package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tieline/internal/platform/durable"
)

// A restore by an earlier release left no ForkKey, so nothing says where the first generation's records end. A disk of
// that generation with other records may be the group's own, with writes that the backup lacked, or a trial's. The
// first must be replaced and the second must not be lost, so its files stay under another name.

// KeepIfInDoubt comes before an Install that would destroy such a state. It returns a data directory that has it, or "".
func (d *Dir) KeepIfInDoubt(own, replacement Image) (string, error) {
	if own.Database == "" || own.Log.Generation != 1 || replacement.Log.Generation <= 1 || replacement.Forked() {
		return "", nil
	}
	ours, unreadable := own.Landmarks()
	theirs, err := replacement.Landmarks()
	if unreadable != nil || err != nil || !ours.Contradict(theirs) {
		return "", err
	}
	kept := d.path(fmt.Sprintf("replaced-%d-%d", own.Log.Last().Term, own.Log.Last().Index))
	folders := []string{d.path(), kept}
	err = fs.WalkDir(os.DirFS(d.path()), live, func(name string, entry fs.DirEntry, err error) error {
		switch target := filepath.Join(kept, name); {
		case err != nil:
			return err
		case entry.IsDir():
			folders = append(folders, target)
			return os.MkdirAll(target, 0o700)
		default:
			if err = os.Link(d.path(name), target); errors.Is(err, fs.ErrExist) { // A crash came before the Install.
				return nil
			}
			return err
		}
	})
	for _, folder := range folders {
		err = cmp.Or(err, durable.SyncFolder(folder))
	}
	return kept, err
}
