package testbed

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"

	"tieline/tests/faults/record"
)

// behindProxy is how far a replica's ports move, to leave their places to its proxies.
const behindProxy = 1000

// Cluster is a cluster on this machine, whose nodes are our children and talk through proxies.
type Cluster struct {
	*Layout
	Network *Network

	daemon string
	exited func(record.Exit)
	// syncs is nil unless disks can hang.
	syncs *syncGate

	mu        sync.Mutex
	processes map[*Node]*process
}

// Options says which cluster to start.
type Options struct {
	Study, Dir string
	// Up holds further arguments for `tieline up`.
	Up []string
	// Patient leaves runs the default time to look for a cheaper agreement. Otherwise they have 3 s.
	Patient bool
	// HangingDisks makes HangDisks possible, at a small cost to every sync.
	HangingDisks bool
	// UnmountedArchive gives each replica a mount point of its own for its archive, with nothing mounted yet.
	UnmountedArchive bool
	// Daemon is the tielined to run, which may be one with a planted bug.
	Daemon string
	// Configure, unless nil, may change the file of each replica.
	Configure func(config map[string]any)
	// Exited is told of each node that ends by itself.
	Exited func(record.Exit)
}

// Start has `tieline up` found a cluster, stops it, and starts it again behind proxies.
func Start(o Options) (*Cluster, error) {
	args := append([]string{"up", o.Study, "--dir", o.Dir}, o.Up...)
	if !o.Patient {
		args = append(args, "--improve-for=3s")
	}
	up := Tieline(args...)
	if err := errors.Join(up, Tieline("down", "--dir", o.Dir)); err != nil {
		return nil, err
	}
	layout, err := Open(o.Dir)
	if err != nil {
		return nil, err
	}
	layout.Local = true
	c := &Cluster{
		Layout: layout, daemon: o.Daemon, exited: o.Exited, processes: map[*Node]*process{},
	}
	if o.HangingDisks {
		if c.syncs, err = newSyncGate(); err != nil {
			return nil, err
		}
	}
	c.Network = newNetwork(c.holderOf)
	for _, node := range c.Replicas() {
		err = errors.Join(err, c.interpose(node, o.Configure), node.SetClock(0))
		if o.UnmountedArchive {
			err = errors.Join(err, c.addMountPoint(node))
		}
	}
	if err = errors.Join(err, c.Revive(c.Nodes...)); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// interpose puts proxies at the addresses by which the others know the replica. The harness's own
// clients go round them, so that they still reach a replica that is cut off.
func (c *Cluster) interpose(node *Node, configure func(map[string]any)) error {
	var config map[string]any
	if err := ReadJSON(node.Config, &config); err != nil {
		return err
	}
	if configure != nil {
		configure(config)
	}
	listen := config["listen"].(map[string]any)
	for purpose, address := range listen {
		public, err := netip.ParseAddrPort(address.(string))
		if err != nil {
			return err
		}
		private := netip.AddrPortFrom(public.Addr(), public.Port()+behindProxy).String()
		listener, err := net.Listen("tcp", public.String())
		if err != nil {
			return err
		}
		c.Network.proxy(node, listener, private)
		listen[purpose] = private
	}
	text, err := json.Marshal(config)
	if err != nil {
		return err
	}
	c.connect(node, listen["api"].(string))
	return os.WriteFile(node.Config, text, 0o600)
}

// Close ends every process and proxy.
func (c *Cluster) Close() {
	c.Kill(c.Nodes...)
	c.Network.close()
}

// Tieline runs the command line.
func Tieline(args ...string) error {
	if output, err := exec.Command("tieline", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("tieline %v: %w\n%s", args, err, output)
	}
	return nil
}
