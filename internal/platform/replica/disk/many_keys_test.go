package disk

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

const smallHeapVariable = "TIELINED_TEST_SMALL_HEAP"

// Variables are set before init turns this program into a checker.
var _ = func() bool {
	if os.Getenv(smallHeapVariable) != "" {
		leastHeapBytes = 16 << 20
	}
	return true
}()

// With the real limit, this takes five million keys.
func TestASoundStoreOfManySmallRecordsPassesInspection(t *testing.T) {
	const last = 400_000
	_, image := founded(t)
	db, err := bolt.Open(image.Database, 0o600, &bolt.Options{NoSync: true, NoFreelistSync: true})
	must(t, err)
	must(t, db.Update(func(tx *bolt.Tx) error {
		records, err := tx.CreateBucketIfNotExists(schema.Key.Name())
		must(t, err)
		records.FillPercent = 0.9
		for revision := int64(2); revision <= last; revision++ {
			key := fmt.Sprintf("runs/20300101-000000.000-%08x", revision)
			record, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(key), Value: Seal(key, nil), ModRevision: revision})
			must(t, err)
			must(t, records.Put(mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()), record))
		}
		return tx.Bucket(schema.Meta.Name()).Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, last))
	}))
	must(t, db.Close())
	_, err = runChecker(image.Database, smallHeapVariable+"=1")
	must(t, err)
	_, err = runChecker(image.Database, smallHeapVariable+"=1", "GOGC=off") // like a collector that has fallen behind
	must(t, err)
}

func TestABranchThatLeadsToItselfFailsInspection(t *testing.T) {
	_, image := founded(t)
	fill(t, image.Database)
	db, err := bolt.Open(image.Database, 0, &bolt.Options{ReadOnly: true})
	must(t, err)
	var branch int
	must(t, db.View(func(tx *bolt.Tx) error { branch = int(tx.Bucket(schema.Key.Name()).Root()); return nil }))
	must(t, db.Close())
	edit(t, image.Database, func(file []byte) { order.PutUint64(file[branch*page+headerBytes+8:], uint64(branch)) })
	if _, err = runChecker(image.Database, smallHeapVariable+"=1"); err == nil || !strings.Contains(err.Error(), "the pages never end") {
		t.Errorf("the verdict is %v", err)
	}
}
