package shelf

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish/archive"
)

// An empty archive cannot contradict a backup, and only the comparison with the other groups shows whether that
// is of an earlier founding. So its files wait in a folder of their own, where they can be read, until the group
// has been reconciled. A restore of another group's backup sets them aside.

func (f Folder) restoring() Folder { return Folder(filepath.Join(string(f), "restoring")) }

// getAdmitted is Get without those files.
func (f Folder) getAdmitted(key string) (archive.File, error) {
	return patiently(f.path(key), func(readFile fetch) (archive.File, error) { return f.read(key, readFile) })
}

// checkWaiting says why those files are not of the group that has this store.
func checkWaiting(ctx context.Context, s store.Store, node *config.Node) error {
	waiting := sharedFolder(node).restoring()
	return archive.Archive{Store: s, Shelf: waiting, Area: node.Area}.CheckOldest(ctx, waiting.oldest())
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
	if err := errors.Join(f.markLost(waiting.ownMark()), syncFolders(folders)); err != nil {
		return err
	}
	return f.discardRestored()
}

// setAsideRestored deletes nothing, since those files may be the last of their backup.
func (f Folder) setAsideRestored() error {
	return os.Rename(string(f.restoring()), filepath.Join(string(f), "set-aside-"+time.Now().UTC().Format("20060102T150405.000000Z")))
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
