package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// patience is enough to fetch every file of the largest case.
const patience = 30 * time.Minute

// group is the coordinator's replicas, each of which is a child of this process.
type group struct {
	members      []*member
	current      order
	acknowledged atomic.Uint64
	recording    sync.Mutex
}

type member struct {
	group                 *group
	name, config, dataDir string

	process *exec.Cmd
	orders  io.Writer
	started time.Time
	ended   chan struct{}
	latest  atomic.Pointer[status]
}

func openGroup(dir string) (*group, error) {
	var cluster struct {
		Nodes []struct {
			Name, Role, Config string
			DataDir            string `json:"data_dir"`
		}
	}
	if err := readJSON(filepath.Join(dir, "cluster.json"), &cluster); err != nil {
		return nil, err
	}
	g := &group{}
	for _, node := range cluster.Nodes {
		if node.Role == "coordinator" {
			g.members = append(g.members, &member{group: g, name: node.Name, config: node.Config, dataDir: node.DataDir})
		}
	}
	if len(g.members) < 3 {
		return nil, fmt.Errorf("%s has fewer than three replicas in a group", dir)
	}
	var acknowledged uint64
	_ = readJSON(*record, &acknowledged) // There is none at first.
	g.acknowledged.Store(acknowledged)
	return g, nil
}

func (g *group) order(o order) {
	g.current = o
	for _, m := range g.members {
		_ = json.NewEncoder(m.orders).Encode(o) // failure reports one that has ended.
	}
}

func (g *group) noteAcknowledged(number uint64) {
	g.recording.Lock()
	defer g.recording.Unlock()
	if number > g.acknowledged.Load() {
		if g.acknowledged.Store(number); *record != "" && os.WriteFile(*record+".new", fmt.Append(nil, number), 0o600) == nil {
			_ = os.Rename(*record+".new", *record) // An older number only checks less.
		}
	}
}

func (g *group) failure() error {
	for _, m := range g.members {
		select {
		case <-m.ended:
			return fmt.Errorf("%s has ended by itself: see %s.age.log", m.name, m.config)
		default:
		}
	}
	return nil
}

func (g *group) await(reached func(status) bool) (err error) {
	for _, m := range g.members {
		if err = m.await(reached); err != nil {
			break
		}
	}
	return err
}

func (g *group) awaitWhole() error { return g.await(func(s status) bool { return s.Ready && s.Whole }) }

func (g *group) stop() {
	for _, m := range g.members {
		if m.process != nil {
			m.stop(syscall.SIGTERM)
		}
	}
}

func (m *member) status() status { return *m.latest.Load() }

func (m *member) await(reached func(status) bool) error {
	for deadline := time.Now().Add(patience); !reached(m.status()); time.Sleep(5 * time.Millisecond) {
		if err := m.group.failure(); err != nil {
			return err
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%s is stuck at %+v", m.name, m.status())
		}
	}
	return nil
}

func (m *member) start() error {
	log, err := os.OpenFile(m.config+".age.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	process := exec.Command("/proc/self/exe", append(os.Args[1:], "-serve", m.config)...)
	process.Stderr = log
	orders, inErr := process.StdinPipe() // The child ends when that closes.
	reports, outErr := process.StdoutPipe()
	m.started = time.Now()
	if err := errors.Join(inErr, outErr, process.Start()); err != nil {
		return err
	}
	m.process, m.orders, m.ended = process, orders, make(chan struct{})
	m.latest.Store(&status{})
	go func(ended chan struct{}) {
		defer close(ended)
		for lines := json.NewDecoder(reports); ; {
			var s status
			if lines.Decode(&s) != nil {
				break
			}
			m.latest.Store(&s)
			m.group.noteAcknowledged(s.Acknowledged)
		}
		_ = process.Wait() // Its log says why it has ended.
	}(m.ended)
	return json.NewEncoder(orders).Encode(m.group.current)
}

func (m *member) stop(signal syscall.Signal) {
	_ = m.process.Process.Signal(signal) // It may have ended already.
	<-m.ended
}

func (m *member) restart(signal syscall.Signal, meanwhile func() error) error {
	if m.stop(signal); meanwhile != nil {
		if err := meanwhile(); err != nil {
			return err
		}
	}
	return m.start()
}
