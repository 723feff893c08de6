package disk

import (
	"reflect"
	"sync"

	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// guardBackend covers the goroutines of etcd that read the database by themselves and recover from nothing, such as
// the one that looks up its storage version every few seconds. The goroutine that applies entries reads the field
// without its lock, so only that one may call this once etcd has started.
func guardBackend(server *etcdserver.EtcdServer, fail func(error)) {
	fields := reflect.ValueOf(server).Elem()
	guarded := guardedBackend{server.Backend(), fail}
	lock := settable(fields, "bemu").Addr().Interface().(*sync.RWMutex)
	lock.Lock()
	defer lock.Unlock()
	settable(fields, "be").Set(reflect.ValueOf(guarded))
}

// afterSnapshot is how we learn that etcd has replaced its database with a leader's: it then reloads its users.
type afterSnapshot struct {
	auth.AuthStore
	then func()
}

func (a afterSnapshot) Recover(users auth.AuthBackend) {
	a.AuthStore.Recover(users)
	a.then()
}

type guardedBackend struct {
	backend.Backend
	fail func(error)
}

func (b guardedBackend) ReadTx() backend.ReadTx { return guardedTx{b.Backend.ReadTx(), b.fail} }

func (b guardedBackend) BatchTx() backend.BatchTx { return unhashedTx{b.Backend.BatchTx()} }

// unhashedTx keeps the values from a compaction, which alone reads a range of records in a write transaction. It would read
// the whole store for a hash that nothing here uses, while every write waits. The Scrubber checks the values.
type unhashedTx struct{ backend.BatchTx }

func (t unhashedTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	keys, values = t.BatchTx.UnsafeRange(bucket, key, end, limit)
	if bucket.ID() == schema.Key.ID() && end != nil {
		clear(values)
	}
	return keys, values
}

type guardedTx struct {
	backend.ReadTx
	fail func(error)
}

func (t guardedTx) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	defer Survive(t.fail)()
	return t.ReadTx.UnsafeRange(bucket, key, end, limit)
}

func (t guardedTx) UnsafeForEach(bucket backend.Bucket, visit func(key, value []byte) error) error {
	defer Survive(t.fail)()
	return t.ReadTx.UnsafeForEach(bucket, visit)
}
