package disk

import (
	"bytes"
	"errors"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica/rejoin"
)

// Identity returns what a member with this log reports, given what its database has under IdentityKey. An
// identity that is only in the log may never be committed, so it counts neither for nor against.
func (l Log) Identity(stored []byte) string {
	if stored == nil && !l.mentions([]byte(store.IdentityKey)) {
		return rejoin.Unnamed
	}
	return string(stored)
}

// Bears reports whether an image has an identity in its database, or has none there and this one in its log.
func (i Image) Bears(identity []byte) bool {
	if identity == nil {
		return false
	}
	stored, err := i.StoredIdentity()
	return err == nil && (bytes.Equal(stored, identity) || stored == nil && i.Log.mentions(identity))
}

func (l Log) mentions(text []byte) bool {
	return slices.ContainsFunc(l.Entries, func(entry Entry) bool { return bytes.Contains(entry.Data, text) })
}

// StoredIdentity reads IdentityKey from an image that has passed inspection. It is nil if there is none.
func (i Image) StoredIdentity() ([]byte, error) {
	return i.find(store.IdentityKey, (*bolt.Cursor).First, (*bolt.Cursor).Next) // Most groups wrote it early.
}

// Latest reads a key that is never deleted from an image that has passed inspection. It is nil if there is none.
func (i Image) Latest(key string) ([]byte, error) {
	return i.find(key, (*bolt.Cursor).Last, (*bolt.Cursor).Prev)
}

func (i Image) find(key string, first, next func(*bolt.Cursor) ([]byte, []byte)) (value []byte, err error) {
	if i.Database == "" {
		return nil, nil
	}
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
