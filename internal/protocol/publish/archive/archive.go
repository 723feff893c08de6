// Package archive moves old versions out of a group's store, and finds them again for whoever reads one.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

const (
	// ArchivedKey counts the versions that have left the store. They leave in order.
	ArchivedKey = "archived"
	// archivedRunKey has the highest key of a run that has left with its version.
	archivedRunKey = "archived-run"
	// oldOwnerKey has the name that files bore before they bore the service's, if there are such. It is no longer written.
	oldOwnerKey = "archive-owner"
)

// ErrShelfHangs means that a shelf did not answer in time.
var ErrShelfHangs = errors.New("i/o timeout")

// ErrFileDamaged means that a shelf has a file, but not as it was written.
var ErrFileDamaged = errors.New("damaged")

// Shelf is durable storage for files that never change. Either a group's replicas all share one, or each has Copies.
type Shelf interface {
	// Put never replaces a file. It returns fs.ErrExist for a key that has one.
	Put(key, owner string, value []byte, with ...string) error
	// Get returns fs.ErrNotExist for a key that was never put.
	Get(key string) (File, error)
}

// File is what a shelf has under a key.
type File struct {
	Value []byte
	// Owner names the party and the service that wrote it: see Archive.owner. The oldest files have none.
	Owner string
	// Serial is the shelf's own mark, which differs between two writings of the same value.
	Serial string
	// With has, for a version, the keys that left the store with it. The oldest files do not say, and are Unlisted.
	With     []string
	Unlisted bool
}

// Archive is the store of a Ledger or an Area, with its old versions on a shelf. Reading a single key
// finds it in either place. Nothing but a read of an old version or its run touches the shelf.
type Archive struct {
	store.Store
	// Shelf is nil if the group has none.
	Shelf Shelf
	// Spare, if set, is asked for a file that has left the store, and that the shelf lacks or has damaged. So many versions have left.
	Spare func(key string, archived uint64) (File, error)
	// LostThrough, if set, returns the number up to which missing versions have been given up: see LostMark.
	LostThrough func() uint64
	// Area is empty at the coordinator.
	Area string
}

var (
	// ErrUnreadable marks the failure of a read that the store itself could have answered.
	ErrUnreadable = errors.New("the archive")
	errNoShelf    = errors.New("this replica's file names none")
)

// shelfFailure is a context's key for the first failure of a shelf, and that failure.
type shelfFailure struct{ err error }

// UntilTheArchiveFails returns a context for one goroutine, in which no read tries the archive after another has failed there.
// An effect has the time to wait for only one read that hangs.
func UntilTheArchiveFails(ctx context.Context) context.Context {
	return context.WithValue(ctx, shelfFailure{}, &shelfFailure{})
}

// Read implements store.Store. What is archived never changes, so it belongs in any snapshot.
func (a Archive) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	found, err := a.Store.Read(ctx, spans)
	if err != nil {
		return nil, err
	}
	var gone *extent
	for i, span := range spans {
		if len(found[i]) > 0 || span.Prefix || !Archivable(span.Key) {
			continue
		}
		if gone == nil {
			gone = &extent{}
			if err := store.Read(ctx, a.Store, gone.queries()...); err != nil {
				return nil, err
			}
		}
		if gone.covers(span.Key) {
			failure, shared := ctx.Value(shelfFailure{}).(*shelfFailure)
			if !shared {
				failure = &shelfFailure{}
			}
			if failure.err == nil {
				found[i], failure.err = a.fetch(ctx, span.Key, *gone)
			}
			if failure.err != nil {
				return nil, fmt.Errorf("%w: %w", ErrUnreadable, failure.err)
			}
		}
	}
	return found, nil
}

// fetch must not take a shelf that is out of reach, or another group's, for one that lacks the key.
func (a Archive) fetch(ctx context.Context, key string, gone extent) ([]store.Entry, error) {
	file, err := a.get(key, gone)
	if errors.Is(err, fs.ErrNotExist) && mayNeverHaveLeft(key) {
		if _, err := a.get(publish.VersionKey(gone.versions), gone); err != nil {
			return nil, err
		}
		if a.isListed(key, gone) {
			return nil, a.orGivenUp(key, err)
		}
		return nil, a.checkHistory(ctx, gone) // A run may have been pruned, and a plan lost in a restore.
	}
	if err != nil {
		return nil, a.orGivenUp(key, err)
	}
	value, err := a.expanded(key, file, gone)
	if err == nil && !a.owns(file, gone) {
		err = a.checkHistory(ctx, gone)
	}
	return []store.Entry{{Key: key, Value: value}}, err
}

// mayNeverHaveLeft reports whether a key is of a kind that a version may lack.
func mayNeverHaveLeft(key string) bool {
	return strings.HasPrefix(key, publish.RunPrefix) || strings.HasPrefix(key, publish.PlanPrefix) || strings.HasPrefix(key, publish.SourcesPrefix)
}

// isListed reports whether the version of a plan, or of its sources, says that it has them.
func (a Archive) isListed(key string, gone extent) bool {
	if strings.HasPrefix(key, publish.RunPrefix) {
		return false
	}
	_, number, _ := strings.Cut(key, "/")
	version, _ := a.get("version/"+number, gone)
	return slices.Contains(version.With, key)
}

// Archivable reports whether a key is of a kind that leaves the store.
func Archivable(key string) bool {
	kind, name, _ := strings.Cut(key, "/")
	return name != "" && len(name) < 64 && (kind == "version" || kind == "basis" || kind == "plan" || kind == "sources" || kind == "run")
}

// extent is how much has been archived.
type extent struct {
	versions               uint64
	run, service, oldOwner []byte
}

func (e *extent) queries() []store.Query {
	return []store.Query{
		store.Count(ArchivedKey, &e.versions), store.Bytes(archivedRunKey, &e.run),
		store.Bytes(store.ServiceKey, &e.service), store.Bytes(oldOwnerKey, &e.oldOwner),
	}
}

func (e *extent) covers(key string) bool {
	if strings.HasPrefix(key, publish.RunPrefix) {
		return key <= string(e.run)
	}
	kind, _, _ := strings.Cut(key, "/")
	return key > publish.Numbered(kind, 0) && key <= publish.Numbered(kind, e.versions)
}
