package disk

import (
	"errors"
	"io/fs"
	"os"
)

// An empty file in the machine's memory says that a member has stored no version here since it was founded.
// An older copy of a disk does not bring it back, and to lose it is always safe.

func (d *Dir) unpublishedPath() (string, error) {
	path, err := d.markPath()
	return path + ".unpublished", err
}

// MarkUnpublished does what it can, since a member without the mark only waits for more evidence.
func (d *Dir) MarkUnpublished() {
	if path, err := d.unpublishedPath(); err == nil {
		_ = os.WriteFile(path, nil, 0o600)
	}
}

// Unpublished reports whether the mark is there, and holds it open. One that this process cannot write to does not count,
// or it could never store a version.
func (d *Dir) Unpublished() bool {
	path, err := d.unpublishedPath()
	if err != nil {
		return false
	}
	mark, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	_ = d.unpublished.Close()
	d.unpublished = mark
	info, err := mark.Stat()
	return err == nil && info.Size() == 0
}

// DiscardUnpublished returns nil once the mark cannot be found, or is no longer empty. The open file can still be
// written if its folder has become read-only, or another has been mounted over it.
func (d *Dir) DiscardUnpublished() error {
	spoilt := d.unpublished.Truncate(1) == nil
	if path, err := d.unpublishedPath(); err == nil {
		if err := os.Remove(path); !spoilt && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
