package disk

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"runtime/debug"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// Guard makes an etcd member, which has not been started yet, check every record that leaves its
// database, and call fail instead of using a damaged one. fail must not return.
//
// Checking in our own reads is not enough. Each member evaluates a write's conditions on its own
// database, so one with a damaged record would silently apply something else than the others. etcd
// has no hook for this, so its store is replaced by reflection. If a release of etcd renames a
// field, every test of package replica panics.
func Guard(server *etcdserver.EtcdServer, fail func(error)) {
	fields := reflect.ValueOf(server).Elem()
	settable(fields, "kv").Set(reflect.ValueOf(guardedStore{server.KV(), fail}))
	settable(fields, "uberApply").Set(reflect.ValueOf(server.NewUberApplier())) // which keeps a copy of "kv"
	indexer := settable(fields.FieldByName("beHooks").Elem(), "indexer")
	indexer.Set(reflect.ValueOf(sealingIndexer{indexer.Interface().(cindex.ConsistentIndexer)}))
}

func settable(fields reflect.Value, name string) reflect.Value {
	field := fields.FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

type guardedStore struct {
	mvcc.WatchableKV
	fail func(error)
}

func (s guardedStore) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	return guardedRead{s.WatchableKV.Read(mode, trace), s.fail}
}

type guardedRead struct {
	mvcc.TxnRead
	fail func(error)
}

func (r guardedRead) Range(ctx context.Context, key, end []byte, options mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	found, damage, err := checkedRange(ctx, r.TxnRead, key, end, options)
	if damage != nil {
		r.fail(damage)
	}
	return found, err
}

// checkedRange compares the records in the file with etcd's index of keys and revisions, which is in
// memory, and each value with its checksum. Nothing depends on a record's other fields.
func checkedRange(ctx context.Context, view mvcc.ReadView, key, end []byte, options mvcc.RangeOptions) (found *mvcc.RangeResult, damage, err error) {
	defer Survive(func(cause error) { damage = cause })()
	if found, err = view.Range(ctx, key, end, options); err != nil || options.FastKeysOnly || len(found.KVs) == 0 {
		return found, nil, err
	}
	options.FastKeysOnly = true
	indexed, err := view.Range(ctx, key, end, options)
	if err != nil {
		return nil, nil, err
	}
	for i, record := range found.KVs {
		want := indexed.KVs[i]
		if !bytes.Equal(record.Key, want.Key) || record.ModRevision != want.ModRevision {
			return nil, fmt.Errorf("the record of %.100q has another key or revision", want.Key), nil
		}
		if _, damage := Unseal(string(record.Key), record.Value); damage != nil {
			return nil, damage, nil
		}
	}
	return found, nil, nil
}

// Survive turns a panic or a memory fault into a call of fail, until the function that it returns,
// which must be deferred, runs. bbolt meets a damaged page with either.
func Survive(fail func(error)) func() {
	before := debug.SetPanicOnFault(true)
	return func() {
		debug.SetPanicOnFault(before)
		if cause := recover(); cause != nil {
			fail(fmt.Errorf("using the database: %v", cause))
		}
	}
}

// Scrub reads a running member's records from a key onwards, until it has read about so many bytes.
// It returns the key to go on from, which is empty at the end, and any damage that it has found.
func Scrub(ctx context.Context, server *etcdserver.EtcdServer, from string, budgetBytes int) (next string, damage error) {
	const recordsAtOnce = 64
	for budgetBytes > 0 {
		view := server.KV().(guardedStore).WatchableKV.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
		found, damage, err := checkedRange(ctx, view, []byte(from+"\x00"), []byte{}, mvcc.RangeOptions{Limit: recordsAtOnce})
		view.End()
		if damage != nil || err != nil || len(found.KVs) == 0 {
			return "", damage
		}
		for _, record := range found.KVs {
			from, budgetBytes = string(record.Key), budgetBytes-len(record.Key)-len(record.Value)
		}
	}
	return from, nil
}
