package replica

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/protocol/placement"
)

// Raft does not replace a leader whose disk hangs: if it hangs in a flush the heartbeats go on, and if it hangs in the
// log the leader never hears that it has been replaced. So a replica that its disk keeps waiting counts itself as down,
// but only while another could do better. Nothing that decides this uses the disk, or a lock that is held across a use.

const (
	// hungAfter is when a replica reports its disk, even if no other could do better.
	hungAfter = 10 * time.Second
	// probeInterval is how often a replica with nothing to write tests its disk.
	probeInterval = time.Second
)

// watchDatabase times the writes to the database as a reader meets them, until ctx ends.
func (r *Replica) watchDatabase(ctx context.Context, e *etcd) {
	for machine.AwaitBeat(ctx, heartbeat) {
		end := r.delays.begin(disk.WritingDatabase)
		disk.AwaitDatabase(e.server)
		end()
	}
}

// probeDisk ignores an error, which the next real write will meet and act on.
func (r *Replica) probeDisk() {
	defer r.delays.begin(disk.Probing)()
	_ = r.dir.Probe()
}

// outpaced returns an error while the disk keeps this replica waiting, and another member that is fit to lead has a prompt one.
// So it does while it also reaches no majority, and once it has retired.
func (r *Replica) outpaced() error {
	what, waited := r.delays.waiting()
	if r.retired.Load() {
		return errHung(cmp.Or(what, "a write"))
	}
	if waited < placement.DiskPatience {
		return nil
	}
	reached := r.reachedPeers()
	if members := len(r.Others()) + 1; 2*(len(reached)+1) <= members { // Raft would have it step down, were that not stuck too.
		return errHung(what)
	}
	for _, peer := range reached {
		if peer.Outpaces(waited) {
			return errHung(what)
		}
	}
	return nil
}

// Hung returns an error while the replica's disk hangs, whether or not the group can do without it.
func (r *Replica) Hung() error {
	if what, waited := r.delays.waiting(); waited >= hungAfter {
		return errHung(what)
	}
	return r.outpaced()
}

func errHung(what string) error { return fmt.Errorf("its disk hangs in %s", what) }

// watchForHangs is the clock of r.delays, and logs the beginning and the end of each hang, until ctx ends.
func (r *Replica) watchForHangs(ctx context.Context) {
	for hung := false; machine.AwaitBeat(ctx, heartbeat); {
		r.delays.beat()
		err := r.Hung()
		if err != nil && !hung {
			r.log.Error("this replica's disk hangs", "cause", err)
		} else if err == nil && hung {
			r.log.Info("this replica's disk answers again")
		}
		hung = err != nil
	}
}
