package disk

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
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

// Unpublished reports whether the mark is there. One that this process cannot remove does not count, or it could never store a version.
func (d *Dir) Unpublished() bool {
	path, err := d.unpublishedPath()
	if err == nil {
		_, err = os.Stat(path)
	}
	return err == nil && unix.Access(markFolder(), unix.W_OK) == nil
}

// DiscardUnpublished returns nil once the mark cannot be found.
func (d *Dir) DiscardUnpublished() error {
	if path, err := d.unpublishedPath(); err == nil {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
