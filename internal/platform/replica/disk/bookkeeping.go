package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// The manifest covers the records up to its revision. The rest of a database is etcd's own bookkeeping,
// above all the last log entry that it has applied, and any later records. A flipped bit there would have a
// member skip entries, or claim a later log than it has. So each commit appends a checksum of that rest to
// the manifest.

// scanner visits the entries of a bucket in order, from a key onwards if one is given.
type scanner func(bucket backend.Bucket, from []byte, visit func(key, value []byte))

func checksumOfRest(c manifest, scan scanner) []byte {
	sum := crc32.New(castagnoli)
	for _, bucket := range schema.AllBuckets {
		var from []byte
		if bucket.ID() == schema.Key.ID() {
			from = mvcc.RevToBytes(mvcc.Revision{Main: c.Revision + 1}, mvcc.NewRevBytes())
		}
		scan(bucket, from, func(key, value []byte) {
			// etcd writes its voters after this checksum is taken, and reads them from its log instead.
			if !bytes.Equal(key, manifestKey) && !bytes.Equal(key, schema.MetaConfStateName) {
				sum.Write(key)
				sum.Write(value)
			}
		})
	}
	return sum.Sum(nil)
}

// sealingIndexer is called by etcd at the end of every commit.
type sealingIndexer struct{ cindex.ConsistentIndexer }

func (s sealingIndexer) UnsafeSave(tx backend.UnsafeReadWriter) {
	s.ConsistentIndexer.UnsafeSave(tx)
	c, err := storedManifest(tx)
	if err != nil {
		return // It stays damaged until the next manifest replaces it.
	}
	tx.UnsafePut(schema.Meta, manifestKey, c.encode(checksumOfRest(c, func(bucket backend.Bucket, from []byte, visit func(key, value []byte)) {
		if from == nil {
			_ = tx.UnsafeForEach(bucket, func(key, value []byte) error { visit(key, value); return nil })
			return
		}
		keys, values := tx.UnsafeRange(bucket, from, binary.BigEndian.AppendUint64(nil, 1<<63), 0)
		for i := range keys {
			visit(keys[i], values[i])
		}
	})...))
}

func checkBookkeeping(tx *bolt.Tx) error {
	c, want, err := decodeManifest(tx.Bucket(schema.Meta.Name()).Get(manifestKey))
	if err != nil || len(want) == 0 {
		return err
	}
	got := checksumOfRest(c, func(name backend.Bucket, from []byte, visit func(key, value []byte)) {
		if bucket := tx.Bucket(name.Name()); bucket != nil {
			cursor := bucket.Cursor()
			for key, value := cursor.Seek(from); key != nil; key, value = cursor.Next() {
				visit(key, value)
			}
		}
	})
	if !bytes.Equal(got, want) {
		return errors.New("its bookkeeping or its latest records fail their checksum")
	}
	return nil
}

// unsealBookkeeping goes with any change made outside a guarded member. etcd makes some as it starts.
func unsealBookkeeping(tx *bolt.Tx) error {
	meta := tx.Bucket(schema.Meta.Name())
	c, checksum, err := decodeManifest(meta.Get(manifestKey))
	if err != nil || len(checksum) == 0 {
		return err
	}
	return meta.Put(manifestKey, c.encode())
}
