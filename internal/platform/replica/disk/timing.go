package disk

import (
	"errors"
	"os"
	"reflect"
	"syscall"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
)

// A disk that hangs gives no error. These let a replica see for how long its disk has kept it waiting.

// The uses of a disk that are timed.
const (
	WritingLog      = "a write to its log"
	WritingSnapshot = "a write of a snapshot"
	WritingDatabase = "a write to its database"
	Reading         = "a read of its database"
	ReadingFiles    = "a read of its files"
	Probing         = "a test write"
)

// Timer is told when a use of the disk begins. The function that it returns is called when that ends.
type Timer func(use string) (end func())

// TimeLog has a member, which has not been started yet, time its writes to its log.
func TimeLog(server *etcdserver.EtcdServer, begin Timer) {
	log := settable(reflect.ValueOf(server).Elem().FieldByName("r"), "storage")
	log.Set(reflect.ValueOf(timedLog{log.Interface().(storage.Storage), begin}))
}

type timedLog struct {
	storage.Storage
	begin Timer
}

func (l timedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	defer l.begin(WritingLog)()
	return l.Storage.Save(state, entries)
}

func (l timedLog) Sync() error {
	defer l.begin(WritingLog)()
	return l.Storage.Sync()
}

func (l timedLog) SaveSnap(snapshot *raftpb.Snapshot) error {
	defer l.begin(WritingSnapshot)()
	return l.Storage.SaveSnap(snapshot)
}

func (l timedLog) Release(snapshot *raftpb.Snapshot) error {
	defer l.begin(WritingSnapshot)()
	return l.Storage.Release(snapshot)
}

// AwaitDatabase returns once a member's database can be read. Every write to the file, by whoever, shuts out its readers.
func AwaitDatabase(server *etcdserver.EtcdServer) {
	tx := server.Backend().ReadTx()
	tx.RLock()
	defer tx.RUnlock()
}

// Probe writes a byte through to the disk, so that an idle member too knows how fast that is.
func (d *Dir) Probe() error {
	file, err := os.OpenFile(d.path(probeFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{'\n'})
	return errors.Join(err, syscall.Fdatasync(int(file.Fd())), file.Close())
}
