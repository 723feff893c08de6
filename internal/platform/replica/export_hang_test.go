package replica

import (
	"reflect"
	"sync"
	"time"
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

// LostAfter is how long a read of a member's files may take before it reports its disk as blank.
func LostAfter(patience time.Duration) Option { return func(s *settings) { s.lostAfter = patience } }

// OpenedWithin is how long etcd may take to open a small database.
func OpenedWithin(patience time.Duration) Option {
	return func(s *settings) { s.openedWithin = patience }
}

// Backlog is how much a member may keep in memory that it cannot apply.
func Backlog(bytes int) Option { return func(s *settings) { s.backlogBytes = bytes } }

// CommitInterval is how often etcd commits its database by itself.
func (r *Replica) CommitInterval() time.Duration {
	return time.Duration(private(reflect.ValueOf(r.etcd.Load().server.Backend()), "batchInterval").Int())
}

// WhileUnused calls a function while nothing reads or writes the database.
func (r *Replica) WhileUnused(call func() error) error {
	r.calls.Lock()
	defer r.calls.Unlock()
	return r.BetweenCommits(func() error {
		defer r.HangDatabase()()
		return call()
	})
}

// Unapplied counts the committed entries that wait in memory.
func (r *Replica) Unapplied() uint64 {
	server := r.etcd.Load().server
	applied := server.AppliedIndex()
	return server.CommittedIndex() - applied
}

// Defragment replaces the database's file.
func (r *Replica) Defragment() error { return r.etcd.Load().server.Defragment() }

// NextOpening is how long the process that follows a failure is told that it may take to open a small database.
var NextOpening = nextOpening
