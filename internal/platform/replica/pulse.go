package replica

import (
	"context"
	"reflect"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tieline/internal/protocol/placement"
)

// pulses has, for each other member by its id, its answers to this one's heartbeats.
type pulses struct {
	mu sync.Mutex
	of map[uint64]placement.Pulse
}

func (p *pulses) heard(member uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.of == nil {
		p.of = map[uint64]placement.Pulse{}
	}
	p.of[member] = p.of[member].Heard(time.Now())
}

func (p *pulses) anyFalters() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pulse := range p.of {
		if pulse.Falters(time.Now()) {
			return true
		}
	}
	return false
}

// listeningNode is a raft node that notes the answers to its heartbeats.
type listeningNode struct {
	raft.Node
	pulses *pulses
}

func (n listeningNode) Step(ctx context.Context, message *raftpb.Message) error {
	if message.GetType() == raftpb.MsgHeartbeatResp {
		n.pulses.heard(message.GetFrom())
	}
	return n.Node.Step(ctx, message)
}

// hearHeartbeats must be called before the member starts.
func (r *Replica) hearHeartbeats(server *etcdserver.EtcdServer) {
	node := (*raft.Node)(reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("Node").Addr().UnsafePointer())
	*node = listeningNode{*node, &r.candidacy.pulses}
}
