package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish"
)

// An empty archive cannot contradict a backup, and only the comparison with the other groups shows whether that
// is of an earlier founding. So its files wait in a folder of their own, where they can be read, until the group
// has been reconciled. A restore of another group's backup discards them.

func (f Folder) restoring() Folder { return Folder(filepath.Join(string(f), "restoring")) }

// getAdmitted is Get without those files.
func (f Folder) getAdmitted(key string) (publish.File, error) {
	return patiently(f.path(key), func() (publish.File, error) { return f.read(key) })
}

// checkWaiting says why those files are not of the group that has this store.
func checkWaiting(ctx context.Context, s store.Store, node *config.Node) error {
	return publish.Archive{Store: s, Shelf: Folder(node.Archive.Dir).restoring(), Area: node.Area}.CheckOldest(ctx)
}

// admitRestored moves those files to their places.
func (f Folder) admitRestored() error {
	waiting := f.restoring()
	keys, err := waiting.keys()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	folders := map[string]bool{string(f): true}
	for _, key := range keys {
		folder := filepath.Dir(f.path(key))
		folders[folder] = true
		if err := os.Mkdir(folder, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := os.Link(waiting.path(key), f.path(key)); err != nil {
			if _, missing := os.Stat(f.path(key)); missing != nil {
				return err
			}
		}
	}
	if err := syncFolders(folders); err != nil {
		return err
	}
	return f.discardRestored()
}

// discardRestored takes them all away at once, since a part would pass for another group's.
func (f Folder) discardRestored() error {
	discarded := filepath.Join(string(f), ".discarded")
	if err := os.RemoveAll(discarded); err != nil {
		return err
	}
	if err := os.Rename(string(f.restoring()), discarded); err != nil {
		return err
	}
	return os.RemoveAll(discarded)
}
