package disk

import (
	"errors"
	"os"
	"syscall"

	"go.etcd.io/etcd/server/v3/etcdserver"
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
