package disk

import (
	"errors"
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tieline/internal/platform/replica/rejoin"
)

// LogWatcher hears of each write to a member's log before etcd acts on it, by sending a vote or an
// acknowledgement or by counting its own.
type LogWatcher struct {
	Begin Timer
	// Saving precedes a write of entries.
	Saving func([]*raftpb.Entry)
	// Saved follows a write of entries, or of a term or a vote. The term is 0 if it has not changed.
	Saved func(term uint64)
	// Replacing precedes the replacement of the log by a leader's snapshot.
	Replacing func(end rejoin.Position)
}

// WatchLog is for a member that has not been started yet.
func WatchLog(server *etcdserver.EtcdServer, watcher LogWatcher) {
	node := reflect.ValueOf(server).Elem().FieldByName("r")
	log, saved := settable(node, "storage"), settable(node, "raftStorage").Interface().(*raft.MemoryStorage)
	log.Set(reflect.ValueOf(watchedLog{log.Interface().(storage.Storage), saved, watcher}))
}

type watchedLog struct {
	storage.Storage
	saved   raft.Storage
	watcher LogWatcher
}

func (l watchedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		l.watcher.Saving(entries)
	}
	end := l.watcher.Begin(WritingLog)
	err := l.Storage.Save(state, entries)
	if end(); err == nil && (len(entries) > 0 || state.GetTerm() > 0) {
		l.watcher.Saved(state.GetTerm())
	}
	return err
}

// SaveSnap is called for the member's own snapshots too, which its log contains or has left behind.
func (l watchedLog) SaveSnap(snapshot *raftpb.Snapshot) error {
	end := rejoin.Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
	if term, err := l.saved.Term(end.Index); term != end.Term && !errors.Is(err, raft.ErrCompacted) {
		l.watcher.Replacing(end)
	}
	defer l.watcher.Begin(WritingSnapshot)()
	return l.Storage.SaveSnap(snapshot)
}

func (l watchedLog) Sync() error {
	defer l.watcher.Begin(WritingLog)()
	return l.Storage.Sync()
}

func (l watchedLog) Release(snapshot *raftpb.Snapshot) error {
	defer l.watcher.Begin(WritingSnapshot)()
	return l.Storage.Release(snapshot)
}
