package disk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/replica/rejoin"
)

// Group is the membership as one member sees it.
type Group struct {
	Self     string
	PeerURLs map[string]string // by name, Self included
}

// NameOf returns the name of the member with this etcd ID, or "".
func (g Group) NameOf(id uint64) string {
	for name := range g.PeerURLs {
		if memberID(name) == id {
			return name
		}
	}
	return ""
}

func (g Group) ids() []uint64 {
	var ids []uint64
	for _, name := range slices.Sorted(maps.Keys(g.PeerURLs)) {
		ids = append(ids, memberID(name))
	}
	return ids
}

// memberID depends on the name alone, so that a lost disk does not lose it.
func memberID(name string) uint64 {
	digest := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(digest[:]) >> 1 // raft reserves the highest IDs
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Seal appends a checksum to a value. etcd checks its log but not its database,
// where a flipped bit would otherwise be served as the truth.
func Seal(key string, value []byte) []byte {
	sum := crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
	return binary.BigEndian.AppendUint32(slices.Clip(value), sum)
}

// Unseal checks and removes what Seal added.
func Unseal(key string, sealed []byte) ([]byte, error) {
	if n := len(sealed) - crc32.Size; n >= 0 {
		sum := crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, sealed[:n])
		if sum == binary.BigEndian.Uint32(sealed[n:]) {
			return sealed[:n:n], nil
		}
	}
	return nil, fmt.Errorf("the value of %q fails its checksum", key)
}

// recoverDamage turns a panic into an error: that is how etcd's and bbolt's
// readers report much of what a damaged file can contain.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("unreadable: %v", cause)
	}
}

// checkDatabase reads the whole of a database that is not in use, and returns
// the last entry applied to it.
func checkDatabase(path string) (applied rejoin.Position, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // a truncated file faults in its memory map
	defer recoverDamage(&err)
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return applied, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		// Walk here first: Check has its own goroutine, where a fault is fatal.
		if err := tx.ForEach(checkBucket); err != nil {
			return err
		}
		var fault error
		for fault = range tx.Check() { // drained, so that it ends before the file is unmapped
		}
		meta := tx.Bucket(schema.Meta.Name())
		applied.Term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
		applied.Index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		return fault
	})
	return applied, err
}

func checkBucket(name []byte, bucket *bolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 {
			return fmt.Errorf("the keys of bucket %q are out of order", name)
		}
		previous = key
		switch string(name) {
		case schema.Key.String():
			return checkRecord(key, value)
		case schema.Members.String():
			return json.Unmarshal(value, &membership.Member{})
		}
		return nil
	})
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

func updateDatabase(path string, update func(*bolt.Tx) error) error {
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	return errors.Join(db.Update(update), db.Close())
}

// createMeta makes an empty database look as if it had applied p.
func createMeta(tx *bolt.Tx, p rejoin.Position) error {
	meta, err := tx.CreateBucket(schema.Meta.Name())
	if err != nil {
		return err
	}
	return errors.Join(
		meta.Put(schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, p.Term)),
		meta.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, p.Index)),
	)
}

// checkMembers refuses another set of names: majorities of two sets need not meet.
func checkMembers(tx *bolt.Tx, group Group) error {
	bucket := tx.Bucket(schema.Members.Name())
	same := bucket != nil && bucket.Stats().KeyN == len(group.PeerURLs)
	for _, id := range group.ids() {
		same = same && bucket.Get(schema.BackendMemberKey(types.ID(id))) != nil
	}
	if !same {
		return errors.New("the configured members are not the group's: only a restore can change them")
	}
	return nil
}

// putMembers replaces the members, whose addresses are the configuration's to say.
func putMembers(tx *bolt.Tx, group Group) error {
	if tx.Bucket(schema.Members.Name()) != nil {
		if err := tx.DeleteBucket(schema.Members.Name()); err != nil {
			return err
		}
	}
	bucket, err := tx.CreateBucket(schema.Members.Name())
	if err != nil {
		return err
	}
	for name, url := range group.PeerURLs {
		member := membership.Member{ID: types.ID(memberID(name))}
		member.Name, member.PeerURLs = name, []string{url}
		encoded, err := json.Marshal(member)
		if err != nil {
			return err
		}
		if err := bucket.Put(schema.BackendMemberKey(member.ID), encoded); err != nil {
			return err
		}
	}
	return nil
}
