package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// handOver gives a shared folder the files from before the group had one. The replica keeps its own.
// Each replica compares all of its files once, since whichever came first may have lacked some.
func (k *Keeper) handOver(shared Folder) error {
	own, err := k.disk.folder()
	if err != nil || k.handedOver && k.lastHandedOver == "" {
		return nil
	}
	if k.handedOver { // A mount may have hidden them since.
		if _, err := shared.Get(k.lastHandedOver); !errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	keys, err := own.keys()
	if errors.Is(err, fs.ErrNotExist) { // Most such groups have never had any.
		err = nil
	} else if len(keys) > 0 {
		k.lastHandedOver, err = keys[len(keys)-1], own.copyTo(shared, keys)
	}
	if k.handedOver = err == nil; err != nil {
		return fmt.Errorf("copying %s there: %w", own, err)
	}
	return nil
}

// copyTo copies the files that a folder lacks, unless it is another group's. One that cannot be read holds up no other.
func (f Folder) copyTo(shared Folder, keys []string) (unread error) {
	there, err := shared.keys()
	if err != nil {
		return err
	}
	slices.Sort(there)
	oldest, _ := shared.Get(publish.VersionKey(shared.oldest())) // If there is none, it names no owner.
	for _, key := range keys {
		if _, has := slices.BinarySearch(there, key); has {
			continue
		}
		file, err := f.getAdmitted(key)
		if err != nil {
			unread = cmp.Or(unread, err)
			continue
		}
		if archive.OwnersDiffer(oldest.Owner, file.Owner) {
			return fmt.Errorf("%s belongs to another group: it was written by %s", shared, oldest.Owner)
		}
		if err := shared.Put(key, file.Owner, file.Value, file.With...); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return cmp.Or(unread, shared.markLost(f.ownMark()))
}
