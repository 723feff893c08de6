package replica

import (
	"context"
	"reflect"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// etcd keeps in memory whatever it has logged and not yet applied, without limit. So a member whose database hangs
// stops listening to the others once it has kept enough, and its clock stops, lest it campaign. To raft that is a lost
// link and a pause, which are always safe. It catches up as after any other, when the database has worked off the backlog.

// messageBytes is about what etcd keeps of a message besides its entries.
const messageBytes = 1 << 10

// backlog is a raft node that counts what it has received since the oldest entry that waits was committed.
type backlog struct {
	raft.Node
	server     *etcdserver.EtcdServer
	limitBytes int

	mu       sync.Mutex
	arrivals []arrival
	bytes    int
}

// arrival is what was received while the log was committed up to one index.
type arrival struct {
	committed uint64
	// applied is closed once that is applied. etcd's AppliedIndex would miss a snapshot.
	applied <-chan struct{}
	bytes   int
}

// boundBacklog must be called before the member can reach another.
func boundBacklog(server *etcdserver.EtcdServer, limitBytes int) {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("Node")
	node := (*raft.Node)(field.Addr().UnsafePointer())
	*node = &backlog{Node: *node, server: server, limitBytes: limitBytes}
}

func (b *backlog) Step(ctx context.Context, message *raftpb.Message) error {
	bytes := messageBytes
	for _, entry := range message.Entries {
		bytes += len(entry.Data)
	}
	if !b.admit(bytes) {
		return nil
	}
	return b.Node.Step(ctx, message)
}

func (b *backlog) Tick() {
	if b.admit(0) {
		b.Node.Tick()
	}
}

func (b *backlog) admit(bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	committed := b.server.CommittedIndex()
	if committed == 0 { // etcd may not have started
		return true
	}
	for len(b.arrivals) > 0 && isClosed(b.arrivals[0].applied) {
		b.bytes, b.arrivals = b.bytes-b.arrivals[0].bytes, b.arrivals[1:]
	}
	if b.bytes >= b.limitBytes {
		return false
	}
	if len(b.arrivals) == 0 || b.arrivals[len(b.arrivals)-1].committed != committed {
		b.arrivals = append(b.arrivals, arrival{committed: committed, applied: b.server.ApplyWait(committed)})
	}
	b.arrivals[len(b.arrivals)-1].bytes += bytes
	b.bytes += bytes
	return true
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
