package disk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// manifestKey is in the bucket of etcd's own bookkeeping, and so on another page than any record.
var manifestKey = []byte("tielineCensus") // Existing stores have it under this older name.

// manifestSeal is not the key, so that the builds which read no format cannot use a manifest, or its database.
const manifestSeal = "manifest"

// manifest says which records a database had at one revision. Each value has a checksum, but a
// database can lose whole records and still be well formed: a copy of one in use often has.
type manifest struct {
	Revision int64
	// Applied is an entry of the log that had been applied by that revision.
	Applied uint64
	// Digest is the sum of the fingerprints of the keys that existed.
	Digest uint64
}

func fingerprint(record *mvccpb.KeyValue) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %s", record.ModRevision, record.Key))
	return binary.BigEndian.Uint64(sum[:])
}

// manifestOf reads only etcd's index of keys, which is in memory.
func manifestOf(ctx context.Context, store mvcc.KV, applied uint64) (manifest, error) {
	snapshot := store.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
	all, err := snapshot.Range(ctx, []byte{0}, []byte{}, mvcc.RangeOptions{FastKeysOnly: true})
	snapshot.End()
	if err != nil {
		return manifest{}, err
	}
	c := manifest{Revision: all.Rev, Applied: applied}
	for _, record := range all.KVs {
		c.Digest += fingerprint(record)
	}
	return c, nil
}

// Flush writes what a running member has applied to its database file, together with a manifest,
// and returns the revision of that.
func Flush(ctx context.Context, server *etcdserver.EtcdServer) (revision int64, err error) {
	database := server.Backend()
	c, err := manifestOf(ctx, server.KV(), server.AppliedIndex())
	if err != nil {
		return 0, err
	}
	tx := database.BatchTx()
	tx.LockOutsideApply()
	// A compaction may have flushed meanwhile, and dropped the history that this manifest is of.
	if stored, err := storedManifest(tx); err != nil || stored.Revision <= c.Revision {
		tx.UnsafePut(schema.Meta, manifestKey, c.encode())
	}
	tx.Unlock()
	database.ForceCommit()
	return c.Revision, nil
}

func storedManifest(tx backend.UnsafeReader) (manifest, error) {
	var sealed []byte
	if _, values := tx.UnsafeRange(schema.Meta, manifestKey, nil, 0); len(values) > 0 {
		sealed = values[0]
	}
	c, _, err := decodeManifest(sealed)
	return c, err
}

func readManifest(database backend.Backend) (manifest, error) {
	tx := database.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	return storedManifest(tx)
}

// checkLoaded compares the keys that etcd has loaded from a rebuilt database with its manifest. Every later read is
// compared with those keys, so this leaves no moment after the inspection at which damage would go unnoticed.
func checkLoaded(store mvcc.KV, database backend.Backend) error {
	want, err := readManifest(database)
	if err != nil {
		return err
	}
	applied, _ := schema.ReadConsistentIndex(database.ReadTx())
	got, err := manifestOf(context.Background(), store, applied)
	if err == nil && got != want {
		err = errors.New("its database was damaged between being inspected and being opened")
	}
	return err
}

// encode may be given a checksum of the rest of the database: see checksumOfRest.
func (c manifest) encode(checksum ...byte) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, c) // cannot fail
	return Seal(manifestSeal, append(encoded, checksum...))
}

// decodeManifest returns that of a new store if none has been taken.
func decodeManifest(sealed []byte) (c manifest, checksum []byte, err error) {
	if sealed == nil {
		return manifest{Revision: 1}, nil, nil
	}
	encoded, err := Unseal(manifestSeal, sealed)
	if err != nil {
		encoded, err = Unseal(string(manifestKey), sealed) // as up to format 4
	}
	if err != nil {
		return c, nil, err
	}
	n, err := binary.Decode(encoded, binary.BigEndian, &c)
	return c, encoded[n:], err
}

// checkManifest checks that no record is missing or too many, in a database that has applied the log
// up to an index. Up to the manifest its digest shows that. Later revisions must follow without a gap.
func checkManifest(tx *bolt.Tx, applied uint64) error {
	_, err := extendManifest(tx, applied)
	return err
}

// extendManifest makes that check, and returns a manifest of all the records.
func extendManifest(tx *bolt.Tx, applied uint64) (manifest, error) {
	meta := tx.Bucket(schema.Meta.Name())
	c, _, err := decodeManifest(meta.Get(manifestKey))
	if err != nil {
		return c, err
	}
	if compacted := meta.Get(schema.ScheduledCompactKeyName); compacted != nil && mvcc.BytesToRev(compacted).Main > c.Revision {
		return c, errors.New("it has dropped the history that its manifest is of, so lost records would not show")
	}
	existing, last := map[string]uint64{}, mvcc.Revision{Main: c.Revision}
	var digestThen, digestNow uint64
	err = forEachRecord(tx, func(key []byte, record *mvccpb.KeyValue) error {
		at := mvcc.BytesToRev(key)
		earlier, known := existing[string(record.Key)]
		if !known {
			allowForKey(record.Key)
		}
		digestNow -= earlier
		if mvcc.IsTombstone(key) {
			delete(existing, string(record.Key))
		} else {
			existing[string(record.Key)] = fingerprint(record)
		}
		digestNow += existing[string(record.Key)]
		switch {
		case at.Main <= c.Revision:
			digestThen = digestNow
		case at == mvcc.Revision{Main: last.Main + 1}, at == mvcc.Revision{Main: last.Main, Sub: last.Sub + 1}:
			last = at
		default:
			return fmt.Errorf("records are missing before revision %d", at.Main)
		}
		return nil
	})
	if err != nil {
		return c, err
	}
	if digestThen != c.Digest {
		return c, fmt.Errorf("the records up to revision %d do not match their manifest", c.Revision)
	}
	if later := uint64(last.Main - c.Revision); later > 0 && c.Applied+later > applied {
		return c, errors.New("it has more revisions than entries to have made them")
	}
	return manifest{Revision: last.Main, Applied: applied, Digest: digestNow}, nil
}

func forEachRecord(tx *bolt.Tx, visit func(key []byte, record *mvccpb.KeyValue) error) error {
	bucket := tx.Bucket(schema.Key.Name())
	if bucket == nil {
		return nil
	}
	return bucket.ForEach(func(key, encoded []byte) error {
		var record mvccpb.KeyValue
		if err := proto.Unmarshal(encoded, &record); err != nil {
			return err
		}
		return visit(key, &record)
	})
}
