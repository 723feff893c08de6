package disk

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/platform/replica/rejoin"
)

// IdentityKey has the group's identity. It is written once, and never changes.
const IdentityKey = "replica/identity"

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

// Landmarks reads those of an image that has passed inspection.
func (i Image) Landmarks() (rejoin.Landmarks, error) {
	db, err := bolt.Open(i.Database, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	found := rejoin.Landmarks{}
	err = db.View(func(tx *bolt.Tx) error {
		bucket := tx.Bucket(schema.Key.Name())
		if bucket == nil {
			return nil
		}
		cursor := bucket.Cursor()
		for key, encoded := cursor.First(); key != nil && len(found) < landmarks; key, encoded = cursor.Next() {
			var record mvccpb.KeyValue
			if err := proto.Unmarshal(encoded, &record); err != nil {
				return err
			}
			// One change may write several records, and compaction takes any of them.
			if revision := mvcc.BytesToRev(key); !mvcc.IsTombstone(key) && revision.Sub < 1<<8 {
				found[revision.Main<<8|revision.Sub] = crc32.ChecksumIEEE(slices.Concat(record.Key, Contents(record.Value)))
			}
		}
		return nil
	})
	return found, errors.Join(err, db.Close())
}

// StoredIdentity reads IdentityKey from an image that has passed inspection. It is nil if there is none.
func (i Image) StoredIdentity() (identity []byte, err error) {
	db, err := bolt.Open(i.Database, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	err = db.View(func(tx *bolt.Tx) error {
		bucket := tx.Bucket(schema.Key.Name())
		if bucket == nil {
			return nil
		}
		start, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(IdentityKey)}) // A record begins with its key.
		cursor := bucket.Cursor()
		for key, encoded := cursor.First(); key != nil && err == nil; key, encoded = cursor.Next() {
			if bytes.HasPrefix(encoded, start) {
				var record mvccpb.KeyValue
				if err = proto.Unmarshal(encoded, &record); err == nil {
					identity, err = Unseal(IdentityKey, record.Value)
				}
				break
			}
		}
		return err
	})
	return identity, errors.Join(err, db.Close())
}
