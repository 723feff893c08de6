package disk

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica/rejoin"
)

// IdentityKey has the group's identity. It is written once, and never changes.
const IdentityKey = store.IdentityKey

// Identity returns what a member with this log reports, given what its database has under IdentityKey. An
// identity that is only in the log may never be committed, so it counts neither for nor against.
func (l Log) Identity(stored []byte) string {
	if stored == nil && !slices.ContainsFunc(l.Entries, func(entry Entry) bool { return bytes.Contains(entry.Data, []byte(IdentityKey)) }) {
		return rejoin.Unnamed
	}
	return string(stored)
}

// landmarks is enough that two groups' oldest records have some revisions in common.
const landmarks = 128

// ForkKey is written once, by the restore that ends the first generation. The records before it are that generation's.
const ForkKey = "replica/fork"

// Landmarks reads those of an image that has passed inspection.
func (i Image) Landmarks() (found rejoin.Landmarks, err error) {
	err = i.read(func(tx *bolt.Tx) error {
		found, err = readLandmarks(tx, false)
		return err
	})
	return found, err
}

// Forked reports whether an image that has passed inspection has ForkKey.
func (i Image) Forked() bool {
	if i.Log.Generation <= 1 {
		return false
	}
	fork, _ := i.Latest(ForkKey) // The inspection has read every record.
	return fork != nil
}

// MoreLandmarks reads those of a running member again, unless it has enough. Damage is for the scrubber to report.
func MoreLandmarks(server *etcdserver.EtcdServer, known rejoin.Landmarks) (_ rejoin.Landmarks, err error) {
	if len(known) >= landmarks {
		return known, nil
	}
	defer Survive(func(cause error) { err = cause })()
	tx, err := beginReading(server)
	if err != nil {
		return nil, err
	}
	defer tx.Rollback()
	return readLandmarks(tx, true)
}

func readLandmarks(tx *bolt.Tx, uninspected bool) (rejoin.Landmarks, error) {
	found, bucket := rejoin.Landmarks{}, tx.Bucket(schema.Key.Name())
	if bucket == nil {
		return found, nil
	}
	cursor := bucket.Cursor()
	for key, encoded := cursor.First(); key != nil && len(found) < landmarks; key, encoded = cursor.Next() {
		var record mvccpb.KeyValue
		if err := proto.Unmarshal(encoded, &record); err != nil {
			return nil, err
		}
		if uninspected && !mvcc.IsTombstone(key) {
			if _, err := Unseal(string(record.Key), record.Value); err != nil {
				return nil, err
			}
		}
		if string(record.Key) == ForkKey {
			break
		}
		// One change may write several records, and compaction takes any of them.
		if revision := mvcc.BytesToRev(key); !mvcc.IsTombstone(key) && revision.Sub < 1<<8 {
			found[revision.Main<<8|revision.Sub] = crc32.ChecksumIEEE(slices.Concat(record.Key, Contents(record.Value)))
		}
	}
	return found, nil
}

// StoredIdentity reads IdentityKey from an image that has passed inspection. It is nil if there is none.
func (i Image) StoredIdentity() ([]byte, error) {
	return i.find(IdentityKey, (*bolt.Cursor).First, (*bolt.Cursor).Next) // Most groups wrote it early.
}

// Latest reads a key that is never deleted from an image that has passed inspection. It is nil if there is none.
func (i Image) Latest(key string) ([]byte, error) {
	return i.find(key, (*bolt.Cursor).Last, (*bolt.Cursor).Prev)
}

func (i Image) find(key string, first, next func(*bolt.Cursor) ([]byte, []byte)) (value []byte, err error) {
	err = i.read(func(tx *bolt.Tx) error {
		bucket := tx.Bucket(schema.Key.Name())
		if bucket == nil {
			return nil
		}
		start, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(key)}) // A record begins with its key.
		cursor := bucket.Cursor()
		for revision, encoded := first(cursor); revision != nil && err == nil; revision, encoded = next(cursor) {
			if bytes.HasPrefix(encoded, start) {
				var record mvccpb.KeyValue
				if err = proto.Unmarshal(encoded, &record); err == nil {
					value, err = Unseal(key, record.Value)
				}
				break
			}
		}
		return err
	})
	return value, err
}

func (i Image) read(use func(*bolt.Tx) error) error {
	db, err := bolt.Open(i.Database, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	return errors.Join(db.View(use), db.Close())
}
