package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// ReadBack returns nil once a majority of a group's replicas, the caller included, durably have the files with these
// keys. Each has either found this Fingerprint on the shelf that they share, or taken its own Copies.
type ReadBack func(ctx context.Context, keys []string, fingerprint string) error

// Alone is the ReadBack of a group of one.
func Alone(context.Context, []string, string) error { return nil }

// Fingerprint reads some files. Two shelves that were each given the same values have different
// fingerprints, so leaders that take turns cannot make their own disks pass for a shared one.
func (a Archive) Fingerprint(keys []string) (string, error) {
	if a.Shelf == nil {
		return "", errNoShelf
	}
	sum := sha256.New()
	for _, key := range keys {
		if !Archivable(key) {
			return "", fmt.Errorf("%.100q is never archived", key)
		}
		file, err := a.Shelf.Get(key)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(sum, "%q %q %q %x\n", key, file.Owner, file.Serial, sha256.Sum256(file.Value))
	}
	return fmt.Sprintf("%x", sum.Sum(nil)), nil
}

// Completion returns what must be stored as a version leaves, because later versions could find it only through that one.
type Completion func(ctx context.Context, a Archive, leaving, latest uint64) []store.Entry

// MoveOne puts the oldest version on the shelf, unless it is among the last `keep`, and deletes it from
// the store once it has been read back. It reports whether there was one to move. Any replica may call it.
func (a Archive) MoveOne(ctx context.Context, keep uint64, readBack ReadBack, completing Completion) (bool, error) {
	var gone extent
	var latest, fence uint64
	var restored bool   // Until it has been reconciled, the store may be another group's.
	var missed []string // They have yet to get their plans.
	err := store.Read(ctx, a.Store, append(gone.queries(), store.LastNames(publish.MissedPrefix, 1, &missed), store.Count(fenceKey, &fence),
		store.Count(publish.LatestKey, &latest), store.Count(publish.InstalledKey, &latest), store.Has(store.RestoredKey, &restored))...)
	if err != nil || restored || len(missed) > 0 || gone.versions+keep >= latest {
		return false, err
	}
	number := gone.versions + 1
	version, entries, err := a.entriesOf(ctx, number)
	if err != nil || len(entries) == 0 { // Another replica has just moved it.
		return err == nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry store.Entry) bool { return a.staysInStore(entry.Key, gone) })
	for i, entry := range entries {
		entries[i] = condensed(entry, version)
	}
	if err := a.shelve(ctx, version, entries, gone); err != nil {
		return false, err
	}
	change := store.Change{
		If:  []store.Condition{store.CounterAt(ArchivedKey, gone.versions), store.CounterAt(fenceKey, fence)},
		Put: append(completing(ctx, a, number, latest), store.Counter(ArchivedKey, number)),
	}
	var keys []string
	for _, entry := range entries {
		keys, change.Delete = append(keys, entry.Key), append(change.Delete, store.Key(entry.Key))
	}
	if unread, err := a.isShelvedUnread(number, gone); err != nil {
		return false, err
	} else if unread && !version.Unread { // It has been completed since, so the store has the only copy.
		change.Delete = change.Delete[1:]
	}
	change.Delete = append(change.Delete, a.oldSummaries(number, gone)...)
	fingerprint, err := a.Fingerprint(keys)
	if err == nil {
		err = readBack(ctx, keys, fingerprint)
	}
	if err != nil {
		return false, err
	}
	// The shelf may have the run even if a restore has taken it from the store.
	if run := publish.RunPrefix + version.Key.GetRun(); run > max(string(gone.run), publish.RunPrefix) {
		change.Put = append(change.Put, store.Entry{Key: archivedRunKey, Value: []byte(run)})
	}
	_, err = a.Store.Write(ctx, change)
	return err == nil, err
}

func (a Archive) isShelvedUnread(number uint64, gone extent) (bool, error) {
	var shelved pb.Version
	file, err := a.get(publish.VersionKey(number), gone)
	if err == nil {
		err = proto.Unmarshal(file.Value, &shelved)
	}
	return shelved.Unread, err
}

// Replace puts entries in the place of those that a version has. If it has left the store they stay there, since no file changes.
func Replace(ctx context.Context, s store.Store, change store.Change) (bool, error) {
	var fence uint64
	if err := store.Read(ctx, s, store.Count(fenceKey, &fence)); err != nil {
		return false, err
	}
	// A move that is under way has read the old ones, and would delete the new.
	change.If, change.Put = append(change.If, store.CounterAt(fenceKey, fence)), append(change.Put, store.Counter(fenceKey, fence+1))
	return s.Write(ctx, change)
}

// runsListed is how many archived versions leave the summaries of their runs in the store, from which runs are listed.
const runsListed = 1000

// oldSummaries returns those that go as a version leaves. One that stays because its file cannot be read does no harm.
func (a Archive) oldSummaries(leaving uint64, gone extent) (spans []store.Span) {
	if a.Area != "" || leaving <= runsListed {
		return nil
	}
	old, _ := a.get(publish.VersionKey(leaving-runsListed), gone)
	for _, key := range old.With {
		if id, isRun := strings.CutPrefix(key, publish.RunPrefix); isRun {
			spans = append(spans, store.Key(publish.SummaryPrefix+id))
		}
	}
	return spans
}

// staysInStore reports whether a key is that of a run whose file is damaged. A restore has rebuilt such a run, so the
// store has the only copy. It is small, and must not hold up every later version.
func (a Archive) staysInStore(key string, gone extent) bool {
	if !strings.HasPrefix(key, publish.RunPrefix) {
		return false
	}
	_, err := a.get(key, gone)
	return errors.Is(err, ErrFileDamaged)
}

// entriesOf reads a version, and then what goes with it: a basis and a run, or in an area a plan and its sources.
func (a Archive) entriesOf(ctx context.Context, number uint64) (version *pb.Version, entries []store.Entry, err error) {
	if err := store.Read(ctx, a.Store, store.One(publish.VersionKey(number), &version)); err != nil || version == nil {
		return nil, nil, err
	}
	found, err := a.Store.Read(ctx, []store.Span{
		store.Key(publish.VersionKey(number)), store.Key(publish.BasisKey(number)), store.Key(publish.StoredPlanKey(number)),
		store.Key(publish.SourcesKey(number)), store.Key(publish.RunPrefix + version.Key.GetRun()),
	})
	if err != nil || len(found[0]) == 0 {
		return nil, nil, err
	}
	return version, slices.Concat(found...), nil
}

// shelve puts a version's entries on the shelf. It writes nothing to one on which it finds another group's files.
func (a Archive) shelve(ctx context.Context, version *pb.Version, entries []store.Entry, gone extent) error {
	if gone.versions > 0 {
		if err := a.checkNewest(ctx, gone); err != nil {
			return err
		}
	}
	original, err := a.existing(version, gone)
	if err != nil {
		return err
	}
	if gone.service == nil && strings.Contains(original.Owner, ofService) { // It could not read the file if it came to have another.
		return fmt.Errorf("version %d was written by %s, and this store has yet to learn its service", version.Number, original.Owner)
	}
	// What the shelf has beside the same version is the original, whereas the store may have what a restore
	// rebuilt, without prices. A plan is never rebuilt.
	stands := func(entry store.Entry) error {
		file, err := a.get(entry.Key, gone)
		rebuilt := original.Value != nil && !strings.HasPrefix(entry.Key, publish.PlanPrefix)
		if err == nil && !rebuilt && !bytes.Equal(file.Value, entry.Value) {
			return fmt.Errorf("it already has another %s", entry.Key)
		}
		return err
	}
	for _, entry := range entries {
		if err := stands(entry); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	with := make([][]string, len(entries))
	for _, entry := range entries[1:] {
		with[0] = append(with[0], entry.Key)
	}
	for i, entry := range entries {
		if err = a.Shelf.Put(entry.Key, a.owner(gone), entry.Value, with[i]...); errors.Is(err, fs.ErrExist) {
			err = stands(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// existing returns the file that the shelf already has for a version, if any, or says why that is not it.
func (a Archive) existing(version *pb.Version, gone extent) (File, error) {
	file, err := a.get(publish.VersionKey(version.Number), gone)
	if errors.Is(err, fs.ErrNotExist) {
		return File{}, nil
	}
	var other pb.Version
	if err == nil {
		err = proto.Unmarshal(file.Value, &other)
	}
	// A void version gives way to the original, on a shelf that has the group's earlier ones. An unread one contradicts none.
	if err == nil && !publish.SameVersion(&other, version) && !version.Unread && !other.Unread && !(version.Void && gone.versions > 0) {
		err = fmt.Errorf("it already has another version %d", version.Number)
	}
	return file, err
}
