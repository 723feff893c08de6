package testbed

import (
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tieline/tests/faults/record"
)

type process struct {
	*os.Process
	killed atomic.Bool
	gone   chan struct{}
}

// Revive starts those of the nodes that are down, with the command that they always have.
func (c *Cluster) Revive(nodes ...*Node) error {
	for _, node := range nodes {
		if c.process(node) != nil {
			continue
		}
		if err := c.launch(node); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) launch(node *Node) error {
	log, err := os.OpenFile(node.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	command := exec.Command(c.daemon, "serve", node.Config)
	if node.IsWorker() {
		command = exec.Command("tieline", "worker", node.Config)
	}
	command.Env = append(os.Environ(), skewVariable+"="+node.skewFile())
	// Hiding the file makes the node log through a pipe, which RefuseWrites leaves open.
	output := struct{ io.Writer }{log}
	command.Stdout, command.Stderr = output, output
	command.WaitDelay = time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	fmt.Fprintln(log, "--- started by the fault harness at", record.Now())

	c.mu.Lock()
	defer c.mu.Unlock()
	start := (*exec.Cmd).Start
	if c.syncs != nil && !node.IsWorker() {
		start = c.syncs.start
	}
	if err := start(command); err != nil {
		log.Close()
		return err
	}
	p := &process{Process: command.Process, gone: make(chan struct{})}
	c.processes[node] = p
	go func() {
		defer close(p.gone)
		defer log.Close()
		status := command.Wait()
		if !p.killed.Load() {
			c.exited(record.Exit{At: record.Now(), Node: node.Name, Status: fmt.Sprint(status)})
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.processes, node)
	}()
	return nil
}

func (c *Cluster) process(node *Node) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[node]
}

func (c *Cluster) running(nodes []*Node) []*process {
	var running []*process
	for _, node := range nodes {
		if p := c.process(node); p != nil {
			running = append(running, p)
		}
	}
	return running
}

// Kill sends SIGKILL to the nodes at once, and returns when they are gone.
func (c *Cluster) Kill(nodes ...*Node) { c.end(nodes, syscall.SIGKILL) }

// Stop is Kill with SIGTERM, which lets a node stop in order.
func (c *Cluster) Stop(nodes ...*Node) { c.end(nodes, syscall.SIGTERM) }

func (c *Cluster) end(nodes []*Node, signal syscall.Signal) {
	running := c.running(nodes)
	for _, p := range running {
		p.killed.Store(true)
		p.Signal(signal)
	}
	for _, p := range running {
		<-p.gone
	}
}

// Pause sends SIGSTOP to the nodes, and returns when all their threads have stopped.
func (c *Cluster) Pause(nodes ...*Node) {
	for _, p := range c.running(nodes) {
		for p.Signal(syscall.SIGSTOP) == nil && !p.stopped() {
			time.Sleep(time.Millisecond)
		}
	}
}

func (p *process) stopped() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", p.Pid))
	for _, thread := range threads {
		if stat, err := os.ReadFile(thread); err == nil && !strings.Contains(string(stat), ") T ") {
			return false
		}
	}
	return true
}

// Resume wakes paused nodes.
func (c *Cluster) Resume(nodes ...*Node) {
	for _, p := range c.running(nodes) {
		p.Signal(syscall.SIGCONT)
	}
}

// RefuseWrites makes every write to a file fail in the nodes, as on a full disk but with no need
// for root to mount one. It returns the function that makes room again.
func (c *Cluster) RefuseWrites(nodes ...*Node) (undo func()) {
	limit := func(bytes uint64) {
		for _, p := range c.running(nodes) {
			unix.Prlimit(p.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil)
		}
	}
	limit(0)
	return func() { limit(unix.RLIM_INFINITY) }
}

// holderOf finds the node that has a socket open. It is nil for anybody else's socket.
func (c *Cluster) holderOf(inode uint32) *Node {
	c.mu.Lock()
	processes := maps.Clone(c.processes)
	c.mu.Unlock()
	socket := fmt.Sprintf("socket:[%d]", inode)
	for node, p := range processes {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.Pid))
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(descriptor); target == socket {
				return node
			}
		}
	}
	return nil
}
