package publish

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

const (
	// archivedKey counts the versions that have left the store. They leave in order.
	archivedKey = "archived"
	// archivedRunKey has the highest key of a run that has left with its version.
	archivedRunKey = "archived-run"
)

// Shelf is durable storage that all of a group's replicas share. See archive.Folder.
type Shelf interface {
	// Put never replaces a value. It returns fs.ErrExist for a key that has one.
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
	version, entries, err := a.entriesOf(ctx, number)
	if err != nil || len(entries) == 0 { // Another replica has just moved it.
		return err == nil, err
	}
	if err := a.checkShelf(version); err != nil {
		return false, err
	}
	change := store.Change{
		If:  []store.Condition{store.CounterAt(archivedKey, gone.versions)},
		Put: []store.Entry{store.Counter(archivedKey, number)},
	}
	for _, entry := range entries {
		if err := a.putUnlessPresent(entry); err != nil {
			return false, err
		}
		change.Delete = append(change.Delete, store.Key(entry.Key))
	}
	// The shelf may have the run even if a restore has taken it from the store.
	if run := runPrefix + version.Key.GetRun(); run > max(string(gone.run), runPrefix) {
		change.Put = append(change.Put, store.Entry{Key: archivedRunKey, Value: []byte(run)})
	}
	_, err = a.Store.Write(ctx, change)
	return err == nil, err
}

// putUnlessPresent prefers what the shelf has, if that can be read. It is the original, whereas the
// store may have what a restore rebuilt, without prices.
func (a Archive) putUnlessPresent(entry store.Entry) error {
	err := a.Shelf.Put(entry.Key, entry.Value)
	if errors.Is(err, fs.ErrExist) {
		_, err = a.Shelf.Get(entry.Key)
	}
	return err
}

// entriesOf reads a version, and then what goes with it: a basis and a run, or in an area a plan.
func (a Archive) entriesOf(ctx context.Context, number uint64) (version *pb.Version, entries []store.Entry, err error) {
	if err := store.Read(ctx, a.Store, store.One(versionKey(number), &version)); err != nil || version == nil {
		return nil, nil, err
	}
	found, err := a.Store.Read(ctx, []store.Span{
		store.Key(versionKey(number)), store.Key(basisKey(number)), store.Key(planKey(number)), store.Key(runPrefix + version.Key.GetRun()),
	})
	if err != nil || len(found[0]) == 0 {
		return nil, nil, err
	}
	return version, slices.Concat(found...), nil
}

// checkShelf catches a shelf that is not mounted, not shared between the replicas, or another group's.
func (a Archive) checkShelf(version *pb.Version) error {
	if version.Number > 1 {
		if _, err := a.Shelf.Get(versionKey(version.Number - 1)); err != nil {
			return err
		}
	}
	var other pb.Version
	switch err := readShelf(a.Shelf, versionKey(version.Number), &other); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !version.Void && !proto.Equal(&other, version):
		return fmt.Errorf("it already has another version %d", version.Number)
	}
	return nil
}

// shelfOf returns the shelf behind a store, or nil.
func shelfOf(s store.Store) Shelf {
	archive, _ := s.(Archive)
	return archive.Shelf
}

// readShelf reads a record from a shelf, which may be nil, whatever the store says that it has archived.
func readShelf(shelf Shelf, key string, into proto.Message) error {
	if shelf == nil {
		return fs.ErrNotExist
	}
	value, err := shelf.Get(key)
	if err != nil {
		return err
	}
	return proto.Unmarshal(value, into)
}
