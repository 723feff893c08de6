package replica

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tieline/internal/host/machine"
)

// Go cannot stop a thread that waits for a page from a disk, so its next garbage collection holds up every goroutine
// until the disk answers. Nor would it help to kill the process: its sockets stay open while any thread waits for a
// write. So one thread stands outside Go's scheduler, which takes it to be in a system call, and closes the connections
// meanwhile. Callers then turn to another replica, and this one carries on if the page arrives.
//
// That thread must not allocate, grow its stack, write a pointer or panic. The linker checks the stack.

const (
	frozenBeat = 250 * time.Millisecond
	// frozenAfter leaves a caller's failure within the four seconds that the API allows.
	frozenAfter = 3 * time.Second
	// frozenDoubt is longer than the time between two signs of life.
	frozenDoubt = frozenAfter / 2
)

var outsider struct {
	// ran counts the times that a goroutine has been seen to run.
	ran atomic.Uint32
	// faults counts the latest of those times in a row at which a thread was in a page fault.
	faults atomic.Uint32
	pause  unix.Timespec
	folder listing
	path   [32]byte
	text   [2]byte
	option int32
	length uint32
}

// RefuseCallsWhileFrozen has the process close all its TCP connections, and each new one, for as long as a page fault
// keeps every goroutine from running. It may be called only once.
func RefuseCallsWhileFrozen() {
	outsider.pause = unix.NsecToTimespec(int64(frozenBeat))
	go watchFromOutside()
	go func() {
		for machine.AwaitBeat(context.Background(), frozenAfter/3) {
			// A collection that cannot finish holds up only those who allocate, and a new goroutine has no credit.
			ran := make(chan *[64]byte)
			go func() { ran <- new([64]byte) }()
			<-ran
			// It may also spare this goroutine for minutes, and not raft's. So after a fault that lasts, it asks for
			// something that stops the world. That takes no time unless the fault still hangs.
			if outsider.faults.Load() >= 2 {
				runtime.ReadMemStats(new(runtime.MemStats))
			}
			outsider.ran.Add(1)
		}
	}()
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:nosplit
//go:norace
//go:nocheckptr
func watchFromOutside() {
	// They are plain numbers to this thread, since a build for the race detector would turn an atomic into a call.
	ran, faults := (*uint32)(unsafe.Pointer(&outsider.ran)), (*uint32)(unsafe.Pointer(&outsider.faults))
	var seen uint32
	var missed time.Duration // in beats that this thread has lived through, so that a pause adds nothing
	entersyscallblock()
	for {
		if rawCall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&outsider.pause)), 0, 0, 0, 0) < 0 {
			continue
		}
		if missed += frozenBeat; *ran != seen {
			if seen, missed = *ran, 0; isAThreadInAPageFault() {
				*faults++
			} else {
				*faults = 0
			}
		} else if missed > frozenDoubt {
			if missed = putDownToAFault(missed, isAThreadInAPageFault()); missed >= frozenAfter {
				closeConnections()
			}
		}
	}
}

// putDownToAFault returns how much of the missed time counts, so that a fault must be seen at every beat from
// frozenDoubt on. A process that is only starved has brief ones, and a thread that is being paused looks the same.
//
//go:nosplit
//go:norace
func putDownToAFault(missed time.Duration, inAFault bool) time.Duration {
	if inAFault {
		return missed
	}
	return min(missed, frozenDoubt)
}

// isAThreadInAPageFault tells a freeze from a lack of processors. Linux gives the system call of a thread that
// is blocked outside of one as -1: see proc_pid_syscall(5).
//
//go:nosplit
//go:norace
//go:nocheckptr
func isAThreadInAPageFault() (found bool) {
	o := &outsider
	for o.folder.open("/proc/self/task\x00"); o.folder.next(); {
		const suffix = "/syscall\x00"
		for i := 0; i < o.folder.digits+len(suffix); i++ {
			if i < o.folder.digits {
				o.path[i] = o.folder.entries[o.folder.name+i]
			} else {
				o.path[i] = suffix[i-o.folder.digits]
			}
		}
		if file := rawCall(unix.SYS_OPENAT, uintptr(o.folder.file), uintptr(unsafe.Pointer(&o.path)), unix.O_CLOEXEC, 0, 0); file >= 0 {
			read := rawCall(unix.SYS_READ, uintptr(file), uintptr(unsafe.Pointer(&o.text)), 2, 0, 0)
			found = found || read == 2 && o.text[0] == '-' && o.text[1] == '1'
			rawCall(unix.SYS_CLOSE, uintptr(file), 0, 0, 0, 0)
		}
	}
	return found
}

// closeConnections leaves each descriptor to its owner, and the listeners listening.
//
//go:nosplit
//go:norace
//go:nocheckptr
func closeConnections() {
	for outsider.folder.open("/proc/self/fd\x00"); outsider.folder.next(); {
		socket := uintptr(outsider.folder.number)
		if socketOption(socket, unix.SO_PROTOCOL) != unix.IPPROTO_TCP {
			continue
		}
		if socketOption(socket, unix.SO_ACCEPTCONN) == 0 {
			rawCall(unix.SYS_SHUTDOWN, socket, unix.SHUT_RDWR, 0, 0, 0)
			continue
		}
		for range unix.SOMAXCONN { // Go's listeners do not block.
			caller := rawCall(unix.SYS_ACCEPT4, socket, 0, 0, unix.SOCK_CLOEXEC, 0)
			if caller < 0 {
				break
			}
			rawCall(unix.SYS_CLOSE, uintptr(caller), 0, 0, 0, 0)
		}
	}
}

//go:nosplit
//go:norace
//go:nocheckptr
func socketOption(socket, name uintptr) int32 {
	o := &outsider
	o.option, o.length = -1, 4
	rawCall(unix.SYS_GETSOCKOPT, socket, unix.SOL_SOCKET, name, uintptr(unsafe.Pointer(&o.option)), uintptr(unsafe.Pointer(&o.length)))
	return o.option
}

// listing goes through those entries of a folder whose names are numbers.
type listing struct {
	file, at, end int
	// The present entry's name is at an offset in entries.
	name, digits, number int
	entries              [4096]byte
}

//go:nosplit
//go:norace
//go:nocheckptr
func (l *listing) open(path string) {
	l.at, l.end = 0, 0
	l.file = rawCall(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(unsafe.StringData(path))), unix.O_CLOEXEC, 0, 0)
}

// next closes the folder at its end.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (l *listing) next() bool {
	const mostDigits = 10
	for l.digits = 0; l.digits == 0; {
		if l.at >= l.end {
			l.at, l.end = 0, rawCall(unix.SYS_GETDENTS64, uintptr(l.file), uintptr(unsafe.Pointer(&l.entries)), uintptr(len(l.entries)), 0, 0)
		}
		if l.end <= 0 {
			rawCall(unix.SYS_CLOSE, uintptr(l.file), 0, 0, 0, 0)
			return false
		}
		l.name, l.number = l.at+int(unsafe.Offsetof(unix.Dirent{}.Name)), 0
		l.at += int(*(*uint16)(unsafe.Pointer(&l.entries[l.at+int(unsafe.Offsetof(unix.Dirent{}.Reclen))])))
		for ; l.digits < mostDigits && l.entries[l.name+l.digits]-'0' <= 9; l.digits++ {
			l.number = 10*l.number + int(l.entries[l.name+l.digits]-'0')
		}
	}
	return true
}

// rawCall returns -1 if the system call fails. It is safe only for addresses that are not on a stack or the heap.
//
//go:nosplit
//go:norace
func rawCall(number, a, b, c, d, e uintptr) int {
	result, _, _ := syscall.RawSyscall6(number, a, b, c, d, e, 0)
	return int(result)
}
