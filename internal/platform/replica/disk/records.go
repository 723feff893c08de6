package disk

import (
	"context"
	"errors"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"tieline/internal/host/store"
)

var errOnlySingleReads = errors.New("a copy of a database can only be read, and only by single keys")

// View lends out the records of an image that has passed inspection, as they were before its log.
func (i Image) View(use func(store.Store) error) error {
	return i.read(func(tx *bolt.Tx) error {
		r := copiedStore{tx: tx, revisions: map[string][]byte{}}
		err := forEachRecord(tx, func(revision []byte, record *mvccpb.KeyValue) error {
			if r.revisions[string(record.Key)] = revision; mvcc.IsTombstone(revision) {
				delete(r.revisions, string(record.Key))
			}
			return nil
		})
		if err != nil {
			return err
		}
		return use(r)
	})
}

// copiedStore knows where the latest value of each key is.
type copiedStore struct {
	tx        *bolt.Tx
	revisions map[string][]byte
}

func (r copiedStore) Read(_ context.Context, spans []store.Span) ([][]store.Entry, error) {
	found := make([][]store.Entry, len(spans))
	for i, span := range spans {
		if span.Prefix {
			return nil, errOnlySingleReads
		}
		if revision := r.revisions[span.Key]; revision != nil {
			var record mvccpb.KeyValue
			if err := proto.Unmarshal(r.tx.Bucket(schema.Key.Name()).Get(revision), &record); err != nil {
				return nil, err
			}
			found[i] = []store.Entry{{Key: span.Key, Value: slices.Clone(Contents(record.Value)), Revision: record.ModRevision}}
		}
	}
	return found, nil
}

func (copiedStore) Write(context.Context, store.Change) (bool, error) {
	return false, errOnlySingleReads
}
