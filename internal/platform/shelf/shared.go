package shelf

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"sync"
	"time"

	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// askedForSpare keeps a paused replica from holding up the read of a file that may never have existed.
const askedForSpare = time.Second

// sharedDisk is the archive.Disk of a replica whose group shares a folder. The replica checks it as it would its own,
// and gives it whatever it lacks from the files that any replica has kept from before.
type sharedDisk struct {
	Folder
	// damaged has the keys of the files that were found so. Other replicas must not take one for a file that never
	// existed, so it stays in its place until there is a sound one.
	damaged sync.Map

	// mayWrite says why the folder is not the group's. Each round of upkeep sets it, since a mount may have come meanwhile.
	mayWrite func() error
}

// Get reports each damage once, as archive.Disk asks.
func (d *sharedDisk) Get(key string) (archive.File, error) {
	file, err := d.Folder.Get(key)
	if err == nil {
		d.damaged.Delete(key)
	} else if errors.Is(err, errDamaged) {
		if _, known := d.damaged.Swap(key, true); known {
			err = fmt.Errorf("%w: %v", fs.ErrNotExist, err)
		}
	}
	return file, err
}

func (d *sharedDisk) Put(key, owner string, value []byte, with ...string) error {
	_, unsound := d.Folder.Get(key)
	if unsound == nil {
		return fs.ErrExist
	}
	err := d.mayWrite()
	if err == nil && errors.Is(unsound, errDamaged) {
		err = os.Rename(d.path(key), d.path(key)+asideSuffix)
	}
	if err == nil {
		err = d.Folder.Put(key, owner, value, with...)
	}
	if err == nil {
		d.damaged.Delete(key)
	}
	return err
}

func (d *sharedDisk) Has(number uint64) bool {
	keys, err := patiently(d.path(publish.VersionKey(number)), func(fetch) ([]string, error) {
		keys, _, err := d.filesOfVersion(number)
		if errors.Is(err, fs.ErrNotExist) {
			keys, _, err = d.restoring().filesOfVersion(number)
		}
		return keys, err
	})
	for _, key := range keys {
		if _, damaged := d.damaged.Load(key); damaged {
			return false
		}
	}
	return err == nil
}

func (d *sharedDisk) LostThrough() uint64 { return d.lostThrough() }

func (d *sharedDisk) MarkLost(through uint64) error {
	if err := d.mayWrite(); err != nil {
		return err
	}
	return d.markLost(through)
}

// tendShared is tend for a shared folder, which may also be out of reach, or another group's.
func (k *Keeper) tendShared(ctx context.Context) error {
	k.shared.mayWrite = sync.OnceValue(func() error { return k.checkOwner(ctx) })
	err := k.shared.check()
	if mark := k.disk.LostThrough(); err == nil && mark > k.shared.LostThrough() {
		err = k.shared.MarkLost(mark)
	}
	var lacking error
	if err == nil {
		if lacking = k.tend(ctx); errors.Is(lacking, archive.ErrNoCopy) {
			lacking = fmt.Errorf("%w, %s", lacking, k.shared.Folder)
		}
		err = k.check(ctx)
	}
	k.noteUsable(ctx, err)
	if lacking != nil && !errors.Is(lacking, archive.ErrNoCopy) { // A failure to copy explains what the folder lacks.
		return lacking
	}
	return cmp.Or(err, lacking)
}

// checkOwner goes by the oldest file, since the folder may still lack the newest.
func (k *Keeper) checkOwner(ctx context.Context) error {
	owner, err := withoutSpares(k.group, k.node).Owner(ctx)
	oldest, _ := k.shared.Folder.Get(publish.VersionKey(k.shared.oldest())) // If there is none, it names no owner.
	if err == nil && archive.OwnersDiffer(oldest.Owner, owner) {
		return fmt.Errorf("%s belongs to another group: it was written by %s", k.shared.Folder, oldest.Owner)
	}
	return err
}

func (k *Keeper) noteUsable(ctx context.Context, err error) {
	if !isOfStore(ctx, err) {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.unusable = err
	}
}

// askEveryReplica is the archive.Copies.Ask of a shared folder, for which this replica's own files are a source too.
func (k *Keeper) askEveryReplica(ctx context.Context, key string, through uint64) iter.Seq[archive.Reply] {
	return func(yield func(archive.Reply) bool) {
		if own, err := k.disk.Get(key); err != nil || yield(archive.Reply{File: &own}) {
			k.copies.Ask(ctx, key, through)(yield)
		}
	}
}

// keptFromBefore is the shared folder's archive.Spare. The others are asked only while it is known to lack something.
func (k *Keeper) keptFromBefore(key string) (archive.File, error) {
	file, err := k.disk.Get(key)
	if err == nil || k.Incomplete() == nil {
		return file, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), askedForSpare)
	defer cancel()
	for reply := range k.copies.Ask(ctx, key, 0) {
		if reply.File != nil {
			return *reply.File, nil
		}
	}
	return file, err
}
