package replica

import (
	"reflect"
	"sync"
)

// HangDatabase takes the lock that etcd holds while it waits for a write to its database.
func (r *Replica) HangDatabase() (release func()) {
	lock := r.etcd.Load().server.Backend().ReadTx()
	return hold(private(reflect.ValueOf(lock), "mu"))
}

// HangLog makes each write to the log wait, and so raft's loop.
func (r *Replica) HangLog() (release func()) {
	server := reflect.ValueOf(r.etcd.Load().server).Elem()
	return hold(private(server.FieldByName("r").FieldByName("storage"), "mux"))
}

// private finds a field behind any interfaces, pointers and wrappers.
func private(value reflect.Value, name string) reflect.Value {
	for {
		if value.Kind() != reflect.Struct {
			value = value.Elem()
		} else if field := value.FieldByName(name); field.IsValid() {
			return field
		} else {
			value = value.Field(0)
		}
	}
}

func hold(field reflect.Value) (release func()) {
	lock := (*sync.RWMutex)(field.Addr().UnsafePointer())
	lock.Lock()
	return sync.OnceFunc(lock.Unlock)
}
