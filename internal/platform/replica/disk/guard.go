package disk

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"runtime/debug"

	"go.etcd.io/etcd/pkg/v3/schedule"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// Guard makes an etcd member, which has not been started yet, check every record that leaves its
// database, and call fail instead of using a damaged one. fail must not return.
//
// Checking in our own reads is not enough. Each member evaluates a write's conditions on its own
// database, so one with a damaged record would silently apply something else than the others. etcd
// has no hook for this, so its store is replaced by reflection. TestEtcdsPrivateFields, in package
// replica, fails if a release of etcd changes what this relies on.
func Guard(server *etcdserver.EtcdServer, fail func(error)) {
	fields := reflect.ValueOf(server).Elem()
	defer Survive(fail)()
	if err := checkLoaded(server.KV(), server.Backend()); err != nil {
		fail(err)
	}
	guardBackend(server, fail)
	settable(reflect.ValueOf(server.KV()).Elem(), "b").Set(reflect.ValueOf(server.Backend()))
	settable(fields, "authStore").Set(reflect.ValueOf(afterSnapshot{server.AuthStore(), func() { guardBackend(server, fail) }}))
	settable(fields, "kv").Set(reflect.ValueOf(guardedStore{server.KV(), server, fail}))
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
	server *etcdserver.EtcdServer
	fail   func(error)
}

// Restore loads a leader's database, which CheckSnapshot has rebuilt.
func (s guardedStore) Restore(database backend.Backend) error {
	defer Survive(s.fail)()
	database = guardedBackend{database, s.fail}
	if err := s.WatchableKV.Restore(database); err != nil {
		return err
	}
	return checkLoaded(s.WatchableKV, database)
}

func (s guardedStore) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	return guardedRead{s.WatchableKV.Read(mode, trace), s.fail}
}

// Write and Compact run in etcd's own goroutines, which report a panic as a fatal error to their
// logger. A memory fault on a damaged page would end the process instead, unless it is made a panic.
func (s guardedStore) Write(trace *traceutil.Trace) mvcc.TxnWrite {
	debug.SetPanicOnFault(true)
	return s.WatchableKV.Write(trace)
}

func (s guardedStore) Compact(trace *traceutil.Trace, revision int64) (<-chan struct{}, error) {
	debug.SetPanicOnFault(true)
	// A member that is catching up has not flushed yet. Its manifest can be checked only while its history is kept.
	if stored, err := readManifest(s.server.Backend()); err != nil || stored.Revision < revision {
		if _, err := Flush(context.Background(), s.server); err != nil {
			return nil, err
		}
	}
	compactor := settable(reflect.ValueOf(s.WatchableKV).Elem(), "fifoSched").Interface().(schedule.Scheduler)
	compactor.Schedule(schedule.NewJob("survive faults", func(context.Context) { debug.SetPanicOnFault(true) }))
	return s.WatchableKV.Compact(trace, revision)
}

type guardedRead struct {
	mvcc.TxnRead
	fail func(error)
}

// Range compares the records in the file with etcd's index of keys and revisions, which is in memory,
// and each value with its checksum. Nothing depends on a record's other fields.
func (r guardedRead) Range(ctx context.Context, key, end []byte, options mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	defer Survive(r.fail)()
	found, err := r.TxnRead.Range(ctx, key, end, options)
	if err != nil || options.FastKeysOnly || len(found.KVs) == 0 {
		return found, err
	}
	options.FastKeysOnly = true
	indexed, err := r.TxnRead.Range(ctx, key, end, options)
	if err != nil {
		return nil, err
	}
	for i, record := range found.KVs {
		if want := indexed.KVs[i]; !bytes.Equal(record.Key, want.Key) || record.ModRevision != want.ModRevision {
			r.fail(fmt.Errorf("the record of %.100q has another key or revision", want.Key))
		}
		if _, damage := Unseal(string(record.Key), record.Value); damage != nil {
			r.fail(damage)
		}
	}
	return found, nil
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
