package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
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

// Restore starts a new generation from a backup. `accept` refuses it, or returns what the generation's first entries
// put. The last puts store.RestoredKey, so no read can see the old state without that mark.
func (d *Dir) Restore(backup io.Reader, now time.Time, accept func(image Image, generation uint64) ([]store.Entry, error)) error {
	if err := d.checkEmpty(); err != nil {
		return err
	}
	image, err := d.Receive(backup)
	if err != nil {
		return fmt.Errorf("the backup cannot be read: %w", err)
	}
	// Elections are slower than milliseconds, so this term is also above those
	// that the old generation reached after the backup was taken.
	generation := max(image.Log.Term+1, uint64(now.UnixMilli()))
	puts, err := accept(image, generation)
	if err != nil {
		return errors.Join(err, d.finishInstall())
	}
	puts = append(puts, store.Entry{Key: store.RestoredKey, Value: []byte(now.UTC().Format(time.RFC3339))})
	log := &image.Log
	log.Term, log.Generation = generation, generation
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
