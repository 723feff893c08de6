package disk

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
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

const pinStepBytes = 1 << 20

// Pin keeps a running member's database in memory, as far as the process is allowed to.
type Pin struct {
	database weak.Pointer[bolt.DB]
	// bytes are locked, and there was room for those up to allowed.
	bytes, allowed int64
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
	p.cover(tx.DB().Info().Data, tx.Size(), os.DirFS("/"))
}

// cover goes in steps, since the kernel refuses the whole of a request that passes the process's limit, and since
// other replicas may be taking the same memory.
func (p *Pin) cover(mapping uintptr, size int64, root fs.FS) {
	for end := min(size, mostPinnedBytes); p.bytes < end; {
		if p.bytes == p.allowed {
			if !mayLock(root, pinStepBytes) {
				return
			}
			p.allowed += pinStepBytes
		}
		bytes := min(end, p.allowed) - p.bytes
		if _, _, refusal := syscall.Syscall(syscall.SYS_MLOCK, mapping+uintptr(p.bytes), uintptr(bytes), 0); refusal != 0 {
			return
		}
		p.bytes += bytes
	}
}

// mayLock keeps all that is locked, by whatever process, within a quarter of the machine's memory, and of the limit of each
// control group that this process is in. Or a replica that used to run there would be killed at every start.
func mayLock(root fs.FS, bytes int64) bool {
	fits := func(locked, limit int64) bool { return limit == 0 || locked+bytes <= limit/4 }
	if !fits(number(root, "proc/meminfo", "\nMlocked:")<<10, number(root, "proc/meminfo", "MemTotal:")<<10) {
		return false
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		top, limit, locked := "sys/fs/cgroup", "memory.max", "\nunevictable "
		if controllers == "memory" { // the first version of control groups
			top, limit, locked = "sys/fs/cgroup/memory", "memory.limit_in_bytes", "\ntotal_unevictable "
		} else if controllers != "" {
			continue
		}
		for folder := path.Join(top, path.Clean("/"+group)); len(folder) >= len(top); folder = path.Dir(folder) {
			if !fits(number(root, folder+"/memory.stat", locked), number(root, folder+"/"+limit, "")) {
				return false
			}
		}
	}
	return true
}

// number is the one that follows a label in a file, or 0.
func number(root fs.FS, file, label string) (value int64) {
	text, _ := fs.ReadFile(root, file)
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &value)
	return value
}
