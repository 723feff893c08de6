package testbed

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncGate makes a disk hang, with no need for root. Its children run under a seccomp filter that
// hands it each fsync and fdatasync, and it lets the call go on at once or when the disk is back.
// It lasts as long as this process.
type syncGate struct {
	listener uintptr
	// starts go to the one thread that has the filter, since a child inherits it from its parent thread.
	starts  chan *exec.Cmd
	started chan error

	mu sync.Mutex
	// hung has a channel for each process whose disk hangs, which is closed when it is back.
	hung map[int]chan struct{}
}

// The kernel's seccomp_notif and seccomp_notif_resp.
type (
	heldCall struct {
		id     uint64
		thread uint32
		_      [68]byte
	}
	verdict struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

func newSyncGate() (*syncGate, error) {
	g := &syncGate{starts: make(chan *exec.Cmd), started: make(chan error), hung: map[int]chan struct{}{}}
	go func() {
		runtime.LockOSThread()
		err := g.filterThisThread()
		if g.started <- err; err != nil {
			return
		}
		go g.serve()
		for command := range g.starts {
			g.started <- command.Start()
		}
	}()
	return g, <-g.started
}

func (g *syncGate) filterThisThread() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the call
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("a disk can be made to hang only with seccomp's notifications, from Linux 5.5: %w", errno)
	}
	g.listener = listener
	return nil
}

// start must not be called by two goroutines at once.
func (g *syncGate) start(command *exec.Cmd) error {
	g.starts <- command
	return <-g.started
}

func (g *syncGate) serve() {
	for {
		var call heldCall
		// Either request fails if a signal has interrupted the call, which is then made again.
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, g.listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue
		}
		go func() {
			if back := g.diskOf(call.thread); back != nil {
				<-back
			}
			goOn := verdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			unix.Syscall(unix.SYS_IOCTL, g.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&goOn)))
		}()
	}
}

// diskOf is nil unless the thread's disk hangs.
func (g *syncGate) diskOf(thread uint32) chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	for pid, back := range g.hung {
		if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%d", pid, thread)); err == nil {
			return back
		}
	}
	return nil
}

// HangDisks keeps every sync of the nodes from returning, until undo is called.
func (c *Cluster) HangDisks(nodes ...*Node) (undo func(), err error) {
	g := c.syncs
	if g == nil {
		return nil, fmt.Errorf("the disks of %v can hang only with --hanging-disks", Names(nodes))
	}
	running, back := c.running(nodes), make(chan struct{})
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range running {
		g.hung[p.Pid] = back
	}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, p := range running {
			delete(g.hung, p.Pid)
		}
		close(back)
	}, nil
}
