package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

// etcd moves the beginning of its log on after a number of entries, whatever their size, and deletes the files
// before it only every 30 s. With entries of a megabyte that fills a disk.

// snapshotBytes is how much is logged between two snapshots, give or take an entry.
const snapshotBytes = 16 << 20

// snapshotsInMemory bounds in the same way the entries that etcd keeps for a follower that is behind.
const snapshotsInMemory = 8

// BoundLog has a member, which has not been started yet, take snapshots by bytes, and free the log at each.
func BoundLog(server *etcdserver.EtcdServer) {
	fields := reflect.ValueOf(server).Elem()
	files, indexer := settable(fields.FieldByName("r"), "storage"), settable(fields, "consistIndex")
	log := &boundedLog{Storage: files.Interface().(storage.Storage), server: server, mostInMemory: server.Cfg.SnapshotCatchUpEntries}
	files.Set(reflect.ValueOf(log))
	indexer.Set(reflect.ValueOf(snapshottingIndexer{indexer.Interface().(cindex.ConsistentIndexer), log}))
}

type boundedLog struct {
	storage.Storage
	server       *etcdserver.EtcdServer
	mostInMemory uint64 // entries, however small

	mu    sync.Mutex
	bytes int      // logged since the last of due
	due   []uint64 // the entries that call for a snapshot once they have been applied
	taken []uint64 // the entries of the latest such snapshots
}

func (l *boundedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	l.mu.Lock()
	for _, entry := range entries {
		if l.bytes += len(entry.GetData()); l.bytes >= snapshotBytes {
			l.bytes, l.due = 0, append(l.due, entry.GetIndex())
		}
	}
	l.mu.Unlock()
	return l.Storage.Save(state, entries)
}

// Release follows each snapshot, and deletes the files that only have earlier entries. etcd would go by their locks,
// which a child process shares between its fork and its exec.
func (l *boundedLog) Release(snapshot *raftpb.Snapshot) error {
	if err := l.Storage.Release(snapshot); err != nil {
		return err
	}
	for all := segments(l.server.Cfg.WALDir()); len(all) > 1; all = all[1:] {
		var sequence, firstIndex uint64
		_, err := fmt.Sscanf(filepath.Base(all[1]), "%016x-%016x.wal", &sequence, &firstIndex)
		if err != nil || firstIndex >= snapshot.GetMetadata().GetIndex() || os.Remove(all[0]) != nil {
			break // The log must have no gap, so the next snapshot tries again.
		}
	}
	return nil
}

// segments lists the files of a log, oldest first.
func segments(dir string) (paths []string) {
	files, _ := os.ReadDir(dir) // Whoever reads the log says what is wrong with it.
	for _, file := range files {
		if strings.HasSuffix(file.Name(), ".wal") {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths
}

// snapshottingIndexer hears of each entry in the goroutine that applies it, where alone ForceSnapshot is safe.
type snapshottingIndexer struct {
	cindex.ConsistentIndexer
	log *boundedLog
}

func (i snapshottingIndexer) SetConsistentApplyingIndex(index, term uint64) {
	i.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
	i.log.mu.Lock()
	defer i.log.mu.Unlock()
	if later := slices.DeleteFunc(i.log.due, func(due uint64) bool { return due <= index }); len(later) < len(i.log.due) {
		i.log.due = later
		i.log.taken = append(i.log.taken[max(0, len(i.log.taken)-snapshotsInMemory):], index)
		i.log.server.ForceSnapshot()
	}
	if len(i.log.taken) > snapshotsInMemory { // Only this goroutine uses the setting.
		i.log.server.Cfg.SnapshotCatchUpEntries = min(i.log.mostInMemory, index-i.log.taken[0])
	}
}
