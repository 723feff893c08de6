// Package disk reads and replaces a member's etcd files while etcd is stopped, and
// checks them while it runs. It is the only package that knows their layout.
package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"tieline/internal/platform/durable"

	bolt "go.etcd.io/bbolt"
)

// The contents of a data directory.
const (
	live     = "member"   // etcd's own
	incoming = "incoming" // a database received from another member
	draft    = "draft"    // the next "member", being written
	next     = "next"     // the next "member", complete

	partialCopy  = "partial-copy" // of "member": see Keep
	probeFile    = "member/probe"
	logDir       = "wal"
	snapshotDir  = "snap"
	databaseFile = "snap/db"
	unchecked    = "unchecked" // begins the names of copies that are being checked
)

// ErrUnusable means that a state is missing or damaged.
var ErrUnusable = errors.New("no usable state")

// ErrInUse means that another process has a directory open.
var ErrInUse = errors.New("in use by another process")

// Image is a member's whole state: a database, and the log that continues it.
type Image struct {
	Database string // a file in the data directory
	Log      Log
}

// Dir is a data directory that no other process has open.
type Dir struct {
	folder *os.File
	group  Group
}

// Open locks a data directory, and completes an Install that a crash cut short. Otherwise it needs to
// write nothing, so that a disk which takes no writes can still be read.
func Open(path string, group Group) (*Dir, error) {
	if err := durable.MakeFolder(path); err != nil {
		return nil, err
	}
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	d := &Dir{folder: folder, group: group}
	if err = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		err = fmt.Errorf("%s is %w: %w", path, ErrInUse, err)
	} else {
		err = d.finishInstall()
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.dropLeftovers()
	return d, nil
}

// Close releases the directory. Closing alone would not, while a child that has been forked but not
// yet executed holds a copy of the descriptor.
func (d *Dir) Close() error {
	return errors.Join(syscall.Flock(int(d.folder.Fd()), syscall.LOCK_UN), d.folder.Close())
}

func (d *Dir) path(parts ...string) string {
	return filepath.Join(d.folder.Name(), filepath.Join(parts...))
}

// Inspect checks every file of the stopped member. It cannot tell that they are old.
func (d *Dir) Inspect() (Image, error) {
	if !exists(d.path(live)) {
		return Image{}, fmt.Errorf("%w: the data directory is empty", ErrUnusable)
	}
	log, err := d.ReadLog()
	if err != nil {
		return Image{}, fmt.Errorf("%w: its log is damaged: %w", ErrUnusable, err)
	}
	// A crash can come between logging a leader's snapshot and moving it into place.
	database := d.path(live, snapshotDir, receivedSnapshot(log))
	if !exists(database) {
		database = d.path(live, databaseFile)
	}
	return assemble(database, log)
}

func assemble(database string, log Log) (Image, error) {
	applied, err := checkDatabase(database)
	if err != nil {
		return Image{}, err
	}
	if log, err = log.continuing(applied); err != nil {
		return Image{}, err
	}
	return Image{Database: database, Log: log}, nil
}

// ReadLog returns the log since its newest snapshot. etcd may be running.
func (d *Dir) ReadLog() (Log, error) {
	for dir := d.path(live, logDir); ; {
		before := segments(dir)
		log, err := readLog(dir)
		if err == nil || len(before) == 0 || exists(before[0]) { // Otherwise a snapshot has just freed its beginning.
			return log, err
		}
	}
}

// Install makes an image the member's state. A crash leaves either the old state
// or the new: were it ever neither, one power cut could blank a majority of good
// disks.
func (d *Dir) Install(image Image) error {
	if err := d.Prepare(image); err != nil {
		return err
	}
	return d.Switch()
}

// Prepare is the first half of Install. It leaves the member's state untouched, and writes the new one beside it.
func (d *Dir) Prepare(image Image) error {
	if err := d.writeDraft(image); err != nil {
		return errors.Join(err, d.finishInstall())
	}
	return nil
}

// Switch is the second half of Install. After an error the directory must be opened and inspected again.
func (d *Dir) Switch() error { return cmp.Or(d.rename(draft, next), d.finishInstall()) }

// writeDatabase inspects the database last, in the form in which it will be opened.
func (d *Dir) writeDatabase(path string, image Image) error {
	if err := rebuild(image.Database, path); err != nil {
		return err
	}
	err := updateDatabase(path, func(tx *bolt.Tx) error {
		return cmp.Or(checkMembers(tx, d.group), putMembers(tx, d.group), dropCompaction(tx), raiseProtocol(tx))
	})
	if err != nil {
		return err
	}
	applied, err := checkDatabase(path)
	if err == nil && applied != image.Log.Base {
		err = fmt.Errorf("%w: its database has changed since it was inspected", ErrUnusable)
	}
	return err
}

func (d *Dir) writeDraft(image Image) error {
	if err := cmp.Or(os.RemoveAll(d.path(draft)), os.MkdirAll(d.path(draft, snapshotDir), 0o700)); err != nil {
		return err
	}
	if err := d.writeDatabase(d.path(draft, databaseFile), image); err != nil {
		return err
	}
	if err := writeLog(d.path(draft, logDir), image.Log, d.group); err != nil {
		return err
	}
	return cmp.Or(
		durable.SyncFolder(d.path(draft, snapshotDir)),
		durable.SyncFolder(d.path(draft, logDir)),
		durable.SyncFolder(d.path(draft)),
		durable.SyncFolder(filepath.Dir(d.path())),
	)
}

// finishInstall moves a complete replacement into place, and drops a partial one.
func (d *Dir) finishInstall() error {
	if exists(d.path(next)) {
		if err := os.RemoveAll(d.path(live)); err != nil {
			return err
		}
		if err := d.rename(next, live); err != nil {
			return err
		}
	}
	// These do no harm if they stay, and the next Install says why it cannot write.
	_, _ = os.RemoveAll(d.path(draft)), os.RemoveAll(d.path(incoming))
	return nil
}

// dropLeftovers frees the space of the copies that a killed member was making of a database. It needs that to rejoin.
func (d *Dir) dropLeftovers() {
	log, unreadable := d.ReadLog()
	files, _ := os.ReadDir(d.path(live, snapshotDir))
	for _, file := range files {
		name := file.Name()
		partial := strings.HasPrefix(name, unchecked) || strings.HasPrefix(name, "tmp") || strings.HasPrefix(name, "db.tmp")
		unused := unreadable == nil && strings.HasSuffix(name, ".snap.db") && name != receivedSnapshot(log)
		if partial || unused {
			_ = os.RemoveAll(d.path(live, snapshotDir, name))
		}
	}
}

// receivedSnapshot is etcd's name for the leader's database that a log continues, until it has moved that into place.
func receivedSnapshot(log Log) string { return fmt.Sprintf("%016x.snap.db", log.Base.Index) }

func (d *Dir) rename(from, to string) error {
	if err := os.Rename(d.path(from), d.path(to)); err != nil {
		return err
	}
	return d.folder.Sync()
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
