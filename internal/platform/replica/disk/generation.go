package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"tieline/internal/host/store"
	"tieline/internal/platform/replica/rejoin"
)

// Found writes the first generation of a group: the same on every member.
func (d *Dir) Found() error {
	if err := d.checkEmpty(); err != nil {
		return err
	}
	log := Log{Generation: 1, Term: 1, Base: rejoin.Position{Term: 1, Index: 1}}
	err := updateDatabase(d.path(incoming), func(tx *bolt.Tx) error {
		return cmp.Or(createMeta(tx, log.Base), putMembers(tx, d.group))
	})
	if err == nil {
		err = d.Install(Image{Database: d.path(incoming), Log: log})
	}
	return err
}

// Restore starts a new generation from a backup. Its first entries put
// store.RestoredKey, so no read can see the old state without that mark. `accept` may refuse it.
// A backup without an identity takes the given one, if any, so that the group still knows its older disks.
func (d *Dir) Restore(backup io.Reader, now time.Time, identity []byte, accept func(Image) error) error {
	if err := d.checkEmpty(); err != nil {
		return err
	}
	image, err := d.Receive(backup)
	if err != nil {
		return fmt.Errorf("the backup cannot be read: %w", err)
	}
	if err := accept(image); err != nil {
		return errors.Join(err, d.finishInstall())
	}
	puts := []store.Entry{{Key: store.RestoredKey, Value: []byte(now.UTC().Format(time.RFC3339))}}
	stored, err := image.StoredIdentity()
	if err != nil {
		return err
	}
	if identity != nil && image.Log.Identity(stored) == rejoin.Unnamed {
		puts = append(puts, store.Entry{Key: IdentityKey, Value: identity})
	}
	if image.Log.Generation == 1 {
		puts = slices.Insert(puts, 0, store.Entry{Key: ForkKey, Value: puts[0].Value})
	}
	if identity != nil && bytes.Equal(identity, stored) && image.lacksVersions() {
		mark := slices.IndexFunc(puts, func(put store.Entry) bool { return put.Key == store.RestoredKey })
		puts[mark].Value = slices.Concat(puts[mark].Value, []byte(store.OwnAndUnpublished))
	}
	// Elections are slower than milliseconds, so this term is also above those
	// that the old generation reached after the backup was taken.
	log := &image.Log
	log.Term = max(log.Term+1, uint64(now.UnixMilli()))
	log.Generation = log.Term
	dropAnnouncements(log.Entries)
	for _, put := range puts {
		data, err := proto.Marshal(&etcdserverpb.InternalRaftRequest{
			Header: &etcdserverpb.RequestHeader{},
			Put:    &etcdserverpb.PutRequest{Key: []byte(put.Key), Value: Seal(put.Key, put.Value)},
		})
		if err != nil {
			return err
		}
		log.Entries = append(log.Entries, Entry{Term: log.Term, Data: data})
	}

	err = updateDatabase(image.Database, func(tx *bolt.Tx) error { return putMembers(tx, d.group) })
	if err == nil {
		err = d.Install(image)
	}
	return err
}

// lacksVersions reports whether the database is known to have no version, whatever the log has.
func (i Image) lacksVersions() bool {
	var published bool
	err := i.View(func(s store.Store) error {
		return store.Read(context.Background(), s, store.Has(store.LatestKey, &published))
	})
	return err == nil && !published
}

// dropAnnouncements blanks the entries in which members announce themselves:
// etcd panics on one from a member that the restored group does not have.
func dropAnnouncements(entries []Entry) {
	for i, entry := range entries {
		var request etcdserverpb.InternalRaftRequest
		if proto.Unmarshal(entry.Data, &request) == nil && request.ClusterMemberAttrSet != nil {
			entries[i].Data = nil
		}
	}
}

func (d *Dir) checkEmpty() error {
	if exists(d.path(live)) {
		return fmt.Errorf("%s already holds a replica's state", d.path())
	}
	return nil
}
