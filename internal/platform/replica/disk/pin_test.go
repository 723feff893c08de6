package disk

import (
	"syscall"
	"testing"
	"testing/fstest"
	"unsafe"
)

func TestNoDatabaseIsLockedInMemoryThatIsScarce(t *testing.T) {
	const roomy = "MemTotal: 16000000 kB\nMlocked: 0 kB\n"
	for name, c := range map[string]struct {
		files  map[string]string
		locked bool
	}{
		"a roomy machine": {map[string]string{
			"proc/meminfo": roomy, "proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n",
		}, true},
		"a machine of many replicas": {map[string]string{"proc/meminfo": "MemTotal: 16000000 kB\nMlocked: 4000000 kB\n"}, false},
		"a small slice": {map[string]string{
			"proc/meminfo": roomy, "proc/self/cgroup": "0::/a/b\n",
			"sys/fs/cgroup/a/memory.max": "400000000\n", "sys/fs/cgroup/a/memory.stat": "anon 1\nunevictable 100000000\n",
		}, false},
		"a small container of the first version": {map[string]string{
			"proc/meminfo": roomy, "proc/self/cgroup": "5:cpu:/\n4:memory:/docker/a\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "400000000\n",
			"sys/fs/cgroup/memory/memory.stat":           "rss 1\ntotal_unevictable 100000000\n",
		}, false},
	} {
		root := fstest.MapFS{}
		for file, text := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		const size = 4 << 10
		mapping, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ, syscall.MAP_PRIVATE|syscall.MAP_ANON)
		if err != nil {
			t.Fatal(err)
		}
		if err := syscall.Mlock(mapping); err != nil {
			t.Skip("this process may lock no memory: ", err)
		}
		var pin Pin
		pin.cover(uintptr(unsafe.Pointer(&mapping[0])), size, root)
		if err := syscall.Munmap(mapping); err != nil || (pin.bytes == size) != c.locked {
			t.Errorf("on %s, %d bytes are locked (%v)", name, pin.bytes, err)
		}
	}
}
