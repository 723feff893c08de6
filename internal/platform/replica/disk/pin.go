package disk

import (
	"syscall"
	"weak"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// The database is mapped into memory. A thread that waits for a page of it cannot be stopped for a garbage collection,
// so a disk that hangs just then stops the whole process. A page that is locked in memory never has to be read in.
// etcd's own option for that fails the member once the database outgrows what may be locked.

// mostPinnedBytes leaves a large database to the kernel, which would otherwise have to kill the process if memory ran out.
const mostPinnedBytes = 512 << 20

// Pin keeps a running member's database in memory, as far as the process is allowed to.
type Pin struct {
	database weak.Pointer[bolt.DB]
	bytes    int64
}

// Extend covers what the database has grown by, or the file that has replaced it.
func (p *Pin) Extend(server *etcdserver.EtcdServer) {
	tx, err := beginReading(server) // which keeps the mapping in place
	if err != nil {
		return
	}
	defer tx.Rollback()
	if p.database.Value() != tx.DB() {
		*p = Pin{database: weak.Make(tx.DB())}
	}
	if bytes := min(tx.Size(), mostPinnedBytes); bytes > p.bytes {
		_, _, _ = syscall.Syscall(syscall.SYS_MLOCK, tx.DB().Info().Data+uintptr(p.bytes), uintptr(bytes-p.bytes), 0)
		p.bytes = bytes
	}
}
