package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"tieline/tests/faults/record"
)

// Stranger is an area that the coordinator of a spread cluster has admitted, but that is in no grid.
const Stranger = "stranger"

// StartHost starts one machine's share of a cluster that spread.py has laid out, and founds its replicas
// if this is their first start. It has no proxies, so its links can be injured only from outside.
func StartHost(dir, host, daemon string, exited func(record.Exit)) (*Cluster, error) {
	layout, err := Open(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Layout: layout, daemon: daemon, exited: exited, processes: map[*Node]*process{}}
	c.Network = newNetwork(c.holderOf)
	own := c.Where(func(n *Node) bool { return n.Host == host })
	if len(own) == 0 {
		return nil, fmt.Errorf("%s has no node on %q", dir, host)
	}
	for _, node := range own {
		if !node.IsWorker() {
			err = errors.Join(err, c.foundOnce(node), node.SetClock(0))
		}
	}
	return c, errors.Join(err, c.Revive(own...))
}

// foundOnce leaves a mark beside the node's file, because a disk that has been lost must not be founded again.
func (c *Cluster) foundOnce(node *Node) error {
	mark := filepath.Join(filepath.Dir(node.Config), "founded")
	if _, err := os.Stat(mark); err == nil {
		return nil
	}
	if output, err := exec.Command(c.daemon, "init", node.Config).CombinedOutput(); err != nil {
		return fmt.Errorf("%s init: %w\n%s", c.daemon, err, output)
	}
	return os.WriteFile(mark, nil, 0o600)
}
