package shelf

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

const (
	interval = 5 * time.Second
	// reminderInterval is how often a lasting fault is logged.
	reminderInterval = time.Minute
	// briefMove is so short that the next may follow at once.
	briefMove = 50 * time.Millisecond
	// longestMove is far more than a folder takes that does not hang.
	longestMove = 30 * time.Second
	// keptWhenShort is a day's versions. At their largest they take a fifth of the default quota.
	keptWhenShort = 100

	readBackQuestion = "archived"
)

// sharedFolder is empty if each replica has its own.
func sharedFolder(node *config.Node) Folder { return Folder(node.Archive.SharedDir()) }

// Shared puts a node's shared folder, if it has one, behind a store. A running replica has Keeper.Behind.
func Shared(s store.Store, node *config.Node) archive.Archive {
	return withSpares(withoutSpares(s, node), node, func(string) (archive.File, error) { return archive.File{}, fs.ErrNotExist })
}

// withoutSpares is for judging the shared folder itself.
func withoutSpares(s store.Store, node *config.Node) archive.Archive {
	folder := sharedFolder(node)
	if folder == "" {
		return archive.Archive{Store: s, Area: node.Area}
	}
	return archive.Archive{Store: s, Shelf: folder, LostThrough: folder.lostThrough, Area: node.Area}
}

// withSpares also looks among the replica's own files, which it has from before the group shared a folder.
func withSpares(a archive.Archive, node *config.Node, own func(key string) (archive.File, error)) archive.Archive {
	a.Spare = func(key string, _ uint64) (archive.File, error) {
		if file, err := sparesOf(node).Get(key); err == nil {
			return file, nil
		}
		return own(key)
	}
	return a
}

// Behind puts the replica's archive behind a store.
func (k *Keeper) Behind(s store.Store) archive.Archive {
	if sharedFolder(k.node) != "" {
		return withSpares(withoutSpares(s, k.node), k.node, k.keptFromBefore)
	}
	fetch := func(key string, archived uint64) (archive.File, error) {
		ctx, cancel := context.WithTimeout(context.Background(), readPatience)
		defer cancel()
		file, err := k.copies.Fetch(ctx, key, archived)
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", err, archive.ErrShelfHangs)
		}
		return file, err
	}
	return archive.Archive{Store: s, Shelf: k.copies, Spare: fetch, LostThrough: k.disk.LostThrough, Area: k.node.Area}
}

// Group is a replica that can put questions to the others. See replica.Replica.
type Group interface {
	store.Store
	Peers
	Usage() store.Usage
	OwnCount(key string) uint64
	Serve(question string, answer func(url.Values) ([]byte, error))
	Answer(question string, answer func(url.Values) error)
	AskMajority(ctx context.Context, question string, details url.Values) error
}

// Keeper is one replica's part in archiving. It is no part of a leader's machine, so a folder that hangs
// holds up no run.
type Keeper struct {
	group Group
	node  *config.Node
	log   *slog.Logger
	alone bool
	// spared is set once the files that were there at the start have their spares.
	spared atomic.Bool

	disk   *ownDisk
	shared *sharedDisk
	// copies has the replica's own files. required has the place where files belong, and is the same unless that is shared.
	copies, required *archive.Copies
	taking           atomic.Int64
	// These belong to Watch.
	scrubbed, pacedAt uint64
	bytesPerDay       float64

	mu               sync.Mutex
	checking, moving fault
	// unusable says why the shared folder as a whole is not the group's archive.
	unusable error
}

// fault is what is wrong, if anything, and when that was last logged.
type fault struct {
	cause  error
	logged time.Time
}

// NewKeeper returns a keeper that answers the other replicas from now on.
func NewKeeper(group Group, node *config.Node, log *slog.Logger) *Keeper {
	group.Answer(readBackQuestion, func(details url.Values) error {
		return confirm(withoutSpares(group, node), details["key"], details.Get("fingerprint"))
	})
	k := &Keeper{group: group, node: node, log: log, alone: len(node.Group()) == 1, disk: &ownDisk{node: node, lineage: group.Lineage}}
	k.copies = &archive.Copies{Disk: k.disk, Replicas: len(node.Group()), Ask: (&asker{Peers: group}).ask, AtOnce: fetchedAtOnce}
	if k.required = k.copies; sharedFolder(node) != "" {
		k.shared = &sharedDisk{Folder: sharedFolder(node)}
		k.required = &archive.Copies{Disk: k.shared, Replicas: len(node.Group()), Ask: k.askEveryReplica, AtOnce: fetchedAtOnce}
	}
	group.Serve(fileQuestion, k.serveFile)
	group.Answer(takeQuestion, k.serveTake)
	return k
}

// Trouble says what is wrong with this replica's archive, or returns nil.
func (k *Keeper) Trouble() error {
	incomplete := k.Incomplete()
	k.mu.Lock()
	defer k.mu.Unlock()
	return cmp.Or(k.checking.cause, incomplete, k.moving.cause)
}

// Watch looks at the archive from this replica, whether or not it leads, until the context ends.
func (k *Keeper) Watch(ctx context.Context) {
	for pause := time.Duration(0); machine.Sleep(ctx, pause); {
		err := k.look(ctx)
		k.note(ctx, &k.checking, "cannot use the archive", err)
		if pause = interval; errors.Is(err, store.ErrUnavailable) && !k.required.Counted() {
			pause = machine.TickInterval // Its disk counts as bad until it has looked.
		}
	}
}

func (k *Keeper) look(ctx context.Context) error {
	if k.shared != nil {
		return k.tendShared(ctx)
	}
	return k.tendOwn(ctx)
}

// check also says how to mend a folder whose files a mount has hidden.
func (k *Keeper) check(ctx context.Context) error {
	reconciled := store.Reconciled(k.group)
	err := withoutSpares(reconciled, k.node).Check(ctx)
	if errors.Is(err, fs.ErrNotExist) && Shared(reconciled, k.node).Check(ctx) == nil {
		return fmt.Errorf("%w. If it was written before the folder was mounted, copy the contents of %s there", err, sparesOf(k.node).folder)
	}
	return err
}

// Keep moves old versions from a leader's store to the archive, until the context ends.
func (k *Keeper) Keep(ctx context.Context, term store.Store) {
	const message = "cannot archive a version, which stays in the store"
	defer k.note(context.WithoutCancel(ctx), &k.moving, message, nil)
	for pause := time.Duration(0); machine.Sleep(ctx, pause); {
		hung := time.AfterFunc(longestMove, func() {
			k.note(ctx, &k.moving, message, fmt.Errorf("%s has not answered for %s", cmp.Or(k.node.Archive.SharedDir(), k.node.DataDir), longestMove))
		})
		began := time.Now()
		moved, err := k.moveOne(ctx, term, versionsToKeep(k.node.Archive, k.group.Usage()))
		hung.Stop()
		k.note(ctx, &k.moving, message, err)
		if pause = interval; moved {
			pause = min(time.Since(began)-briefMove, interval) // A backlog of large versions must not crowd out a run's writes.
		}
	}
}

// versionsToKeep is fewer than was asked for in a store that is half full. A thousand large versions can exceed the quota.
func versionsToKeep(archive *config.Archive, usage store.Usage) uint64 {
	if usage.UsedBytes > usage.QuotaBytes/2 {
		return min(archive.Kept(), keptWhenShort)
	}
	return archive.Kept()
}

func (k *Keeper) moveOne(ctx context.Context, term store.Store, keep uint64) (bool, error) {
	var restored bool
	if err := store.Read(ctx, term, store.Has(store.RestoredKey, &restored)); err != nil || restored {
		return false, err
	}
	folder, archive := sharedFolder(k.node), withoutSpares(term, k.node)
	if folder == "" {
		return k.Behind(term).MoveOne(ctx, keep, k.handOut, ledger.KeptCarried)
	}
	if _, err := os.Stat(string(folder.restoring())); err == nil {
		// They may be those of a wrong backup, if the right one was restored while the folder was out of reach.
		if err := checkWaiting(ctx, term, k.node); err != nil {
			return false, fmt.Errorf("%s is left from a restore: %w. If that was of the wrong backup, move the folder away", folder.restoring(), err)
		}
		if err := folder.admitRestored(); err != nil {
			return false, err
		}
	}
	moved, err := archive.MoveOne(ctx, keep, k.readBack, ledger.KeptCarried)
	// The next move may be days away. Only the group's own files may replace a spare.
	if !moved && err == nil && k.alone && !k.spared.Load() && sparesOf(k.node).needed() &&
		archive.CheckOldest(ctx, folder.oldest()) == nil && archive.Check(ctx) == nil {
		err = k.spare(nil)
	}
	return moved, err
}

// handOut is the archive.ReadBack of a group in which each replica has its own files.
func (k *Keeper) handOut(ctx context.Context, keys []string, _ string) error {
	if err := k.group.AskMajority(ctx, takeQuestion, url.Values{"key": keys, "lineage": {k.group.Lineage()}}); err != nil {
		return fmt.Errorf("too few replicas have taken %s: %w", keys[0], err)
	}
	return nil
}

// readBackAlone is the part of a group of one. It reads the files again, since a mount may have come meanwhile.
func (k *Keeper) readBackAlone(keys []string, fingerprint string) error {
	if sparesOf(k.node).needed() {
		if err := k.spare(keys); err != nil {
			return err
		}
	}
	return confirm(withoutSpares(k.group, k.node), keys, fingerprint)
}

// spare gives these files their spares, and the first time all the others too.
func (k *Keeper) spare(keys []string) error {
	s := sparesOf(k.node)
	err := s.keep(keys)
	if err == nil && !k.spared.Load() {
		// Those have left the store already, so it would not help them to keep others in it.
		if err = s.keepAll(); errors.Is(err, errNoRoom) {
			k.log.Warn("the files that were archived earlier get no spares", "folder", s.folder, "cause", err)
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("%s may be a mount point, and its files cannot be given spares: %w. Make %s a folder with room, or a link to one", s.archive, err, s.folder)
	}
	k.spared.Store(true)
	return nil
}

func confirm(a archive.Archive, keys []string, fingerprint string) error {
	found, err := a.Fingerprint(keys)
	if err == nil && found != fingerprint {
		return errors.New("its folder has other files under these names")
	}
	return err
}

func (k *Keeper) readBack(ctx context.Context, keys []string, fingerprint string) error {
	if k.alone {
		return k.readBackAlone(keys, fingerprint)
	}
	if err := k.group.AskMajority(ctx, readBackQuestion, url.Values{"key": keys, "fingerprint": {fingerprint}}); err != nil {
		return fmt.Errorf("too few replicas can read %s back, so the folder may not be shared: %w", keys[0], err)
	}
	return nil
}

// isOfStore reports whether an attempt ended for a reason that says nothing of the archive.
func isOfStore(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, store.ErrUnavailable) || errors.Is(err, store.ErrDeposed) || errors.Is(err, store.ErrNotReconciled)
}

// note records the result of an attempt, unless the store failed.
func (k *Keeper) note(ctx context.Context, f *fault, message string, err error) {
	if isOfStore(ctx, err) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil && (f.cause == nil || time.Since(f.logged) >= reminderInterval) {
		k.log.Error(message, "error", err)
		f.logged = time.Now()
	}
	f.cause = err
}
