package disk

import (
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
)

func TestFewerEntriesStayInMemoryOnlyWhileTheyAreLarge(t *testing.T) {
	const most, entriesPerSnapshot = 256, 4
	log := &boundedLog{server: &etcdserver.EtcdServer{}, mostInMemory: most}
	indexer := snapshottingIndexer{cindex.NewFakeConsistentIndex(0), log}
	index := uint64(1)
	for ; index <= 100; index++ {
		if index%entriesPerSnapshot == 0 {
			log.due = append(log.due, index)
		}
		indexer.SetConsistentApplyingIndex(index, 1)
	}
	if kept := log.server.Cfg.SnapshotCatchUpEntries; kept != snapshotsInMemory*entriesPerSnapshot {
		t.Errorf("%d large entries are kept", kept)
	}
	indexer.SetConsistentApplyingIndex(index+most, 1)
	if kept := log.server.Cfg.SnapshotCatchUpEntries; kept != most {
		t.Errorf("%d small entries are kept", kept)
	}
}
