package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/platform/replica/rejoin"
)

// checkDatabase reads the whole of a database that is not in use, and returns
// the last entry applied to it.
func checkDatabase(path string) (applied rejoin.Position, err error) {
	output, err := runChecker(path)
	if err == nil {
		err = json.Unmarshal(output, &applied)
	}
	return applied, err
}

func readDatabase(path string) (applied rejoin.Position, err error) {
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	if err != nil {
		return applied, err
	}
	err = db.View(func(tx *bolt.Tx) error {
		if err := checkProtocol(tx); err != nil {
			return err
		}
		if err := tx.ForEach(checkBucket); err != nil {
			return err
		}
		applied = appliedIn(tx)
		return cmp.Or(<-tx.Check(), checkBookkeeping(tx), checkManifest(tx, applied.Index))
	})
	return applied, err
}

func appliedIn(tx *bolt.Tx) rejoin.Position {
	meta := tx.Bucket(schema.Meta.Name())
	return rejoin.Position{
		Term:  binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName)),
		Index: binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName)),
	}
}

func checkBucket(name []byte, bucket *bolt.Bucket) error {
	if bucket == nil {
		return fmt.Errorf("%q is not marked as a bucket", name)
	}
	var previous []byte
	return bucket.ForEach(func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("the keys of bucket %q are out of order", name)
		}
		if value == nil { // Nothing here has buckets inside it, and a look-up would take this entry to be absent.
			return fmt.Errorf("an entry of bucket %q is marked as a bucket", name)
		}
		if !bytes.Equal(bucket.Get(key), value) {
			return fmt.Errorf("the branches of bucket %q do not lead to all of its keys", name)
		}
		previous = key
		switch string(name) {
		case schema.Key.String():
			return checkRecord(key, value)
		case schema.Members.String():
			return checkMember(key, value)
		}
		return nil
	})
}

func checkMember(key, encoded []byte) error {
	var member membership.Member
	err := json.Unmarshal(encoded, &member)
	if err == nil && (!bytes.Equal(key, schema.BackendMemberKey(member.ID)) || uint64(member.ID) != memberID(member.Name)) {
		return fmt.Errorf("member %q is filed under the wrong ID", member.Name)
	}
	return err
}

func checkRecord(revision, encoded []byte) error {
	var record mvccpb.KeyValue
	if err := proto.Unmarshal(encoded, &record); err != nil || mvcc.IsTombstone(revision) {
		return err
	}
	if mvcc.BytesToRev(revision).Main != record.ModRevision {
		return fmt.Errorf("%q is filed under the wrong revision", record.Key)
	}
	_, err := Unseal(string(record.Key), record.Value)
	return err
}
