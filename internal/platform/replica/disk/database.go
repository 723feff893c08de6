package disk

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"tieline/internal/platform/replica/rejoin"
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

func updateDatabase(path string, update func(*bolt.Tx) error) error {
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bolt.Tx) error {
		if err := update(tx); err != nil {
			return err
		}
		return unsealBookkeeping(tx)
	})
	return errors.Join(err, db.Close())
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

// dropCompaction leaves an unfinished compaction to the next one. etcd would resume it as it starts,
// before Guard can keep a damaged page from ending the process.
func dropCompaction(tx *bolt.Tx) error {
	meta := tx.Bucket(schema.Meta.Name())
	if scheduled := meta.Get(schema.ScheduledCompactKeyName); scheduled != nil {
		return meta.Put(schema.FinishedCompactKeyName, slices.Clone(scheduled))
	}
	return nil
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

// putMembers replaces the members.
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
