package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/store"
)

const (
	// archivedKey counts the versions that have left the store. They leave in order.
	archivedKey = "archived"
	// archivedRunKey has the highest key of a run that has left with its version.
	archivedRunKey = "archived-run"
)

// Shelf is durable storage that all of a group's replicas share. See archive.Folder.
type Shelf interface {
	Put(key string, value []byte) error
	// Get returns fs.ErrNotExist for a key that was never put.
	Get(key string) ([]byte, error)
}

// Archive is the store of a Ledger or an Area, with its old versions on a shelf. Reading a single key
// finds it in either place. Nothing but a read of an old version or its run touches the shelf.
type Archive struct {
	store.Store
	// Shelf is nil if the group has none.
	Shelf Shelf
}

// Read implements store.Store. What is archived never changes, so it belongs in any snapshot.
func (a Archive) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	found, err := a.Store.Read(ctx, spans)
	if err != nil {
		return nil, err
	}
	var gone *extent
	for i, span := range spans {
		if len(found[i]) > 0 || span.Prefix || !archivable(span.Key) {
			continue
		}
		if gone == nil {
			gone = &extent{}
			if err := store.Read(ctx, a.Store, gone.queries()...); err != nil {
				return nil, err
			}
		}
		if gone.covers(span.Key) {
			if found[i], err = a.fetch(span.Key, gone.versions); err != nil {
				return nil, fmt.Errorf("the archive: %w", err)
			}
		}
	}
	return found, nil
}

// fetch must not take a shelf that is out of reach for one that lacks the key.
func (a Archive) fetch(key string, newest uint64) ([]store.Entry, error) {
	if a.Shelf == nil {
		return nil, errors.New("this replica's file names none")
	}
	value, err := a.Shelf.Get(key)
	if errors.Is(err, fs.ErrNotExist) && (strings.HasPrefix(key, runPrefix) || strings.HasPrefix(key, "plan/")) {
		_, err = a.Shelf.Get(versionKey(newest)) // A run may have been pruned, and a plan lost in a restore.
		return nil, err
	}
	return []store.Entry{{Key: key, Value: value}}, err
}

func archivable(key string) bool {
	kind, name, _ := strings.Cut(key, "/")
	return name != "" && len(name) < 64 && (kind == "version" || kind == "basis" || kind == "plan" || kind == "run")
}

// extent is how much has been archived.
type extent struct {
	versions uint64
	run      []byte
}

func (e *extent) queries() []store.Query {
	return []store.Query{store.Count(archivedKey, &e.versions), store.Bytes(archivedRunKey, &e.run)}
}

func (e *extent) covers(key string) bool {
	if strings.HasPrefix(key, runPrefix) {
		return key <= string(e.run)
	}
	kind, _, _ := strings.Cut(key, "/")
	return key > numbered(kind, 0) && key <= numbered(kind, e.versions)
}

// MoveOne puts the oldest version on the shelf, unless it is among the last `keep`, and only then
// deletes it from the store. It reports whether there was one to move. Any replica may call it.
func (a Archive) MoveOne(ctx context.Context, keep uint64) (bool, error) {
	var gone extent
	var latest uint64
	err := store.Read(ctx, a.Store, append(gone.queries(), store.Count(latestKey, &latest), store.Count(installedKey, &latest))...)
	if err != nil || gone.versions+keep >= latest {
		return false, err
	}
	number := gone.versions + 1
	entries, err := a.entriesOf(ctx, number)
	if err != nil || len(entries) == 0 { // Another replica has just moved it.
		return err == nil, err
	}
	if err := a.checkShelf(number, entries[0]); err != nil {
		return false, err
	}
	change := store.Change{
		If:  []store.Condition{store.CounterAt(archivedKey, gone.versions)},
		Put: []store.Entry{store.Counter(archivedKey, number)},
	}
	for _, entry := range entries {
		if err := a.Shelf.Put(entry.Key, entry.Value); err != nil {
			return false, err
		}
		change.Delete = append(change.Delete, store.Key(entry.Key))
		if strings.HasPrefix(entry.Key, runPrefix) && entry.Key > string(gone.run) {
			change.Put = append(change.Put, store.Entry{Key: archivedRunKey, Value: []byte(entry.Key)})
		}
	}
	_, err = a.Store.Write(ctx, change)
	return err == nil, err
}

// entriesOf reads a version, and then what goes with it: a basis and a run, or in an area a plan.
func (a Archive) entriesOf(ctx context.Context, number uint64) (entries []store.Entry, err error) {
	var version *pb.Version
	if err := store.Read(ctx, a.Store, store.One(versionKey(number), &version)); err != nil || version == nil {
		return nil, err
	}
	found, err := a.Store.Read(ctx, []store.Span{
		store.Key(versionKey(number)), store.Key(basisKey(number)), store.Key(planKey(number)), store.Key(runPrefix + version.Key.GetRun()),
	})
	if err != nil || len(found[0]) == 0 {
		return nil, err
	}
	return slices.Concat(found...), nil
}

// checkShelf catches a shelf that is not mounted, not shared between the replicas, or another group's.
func (a Archive) checkShelf(number uint64, version store.Entry) error {
	if number > 1 {
		_, err := a.Shelf.Get(versionKey(number - 1))
		return err
	}
	switch other, err := a.Shelf.Get(version.Key); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !bytes.Equal(other, version.Value):
		return errors.New("it already has another version 1")
	}
	return nil
}
