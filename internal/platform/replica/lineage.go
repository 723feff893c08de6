package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/url"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
)

// lineageOf names one history of a store. A restore begins a generation with a number of its own, but every founding
// begins generation 1. It is empty until such a group has its identity.
func lineageOf(generation uint64, identity []byte) string {
	switch {
	case generation > 1:
		return fmt.Sprint("restored-", generation)
	case len(identity) == 0:
		return ""
	}
	return fmt.Sprintf("founded-%.8x", sha256.Sum256(append([]byte("tieline lineage\x00"), identity...)))
}

// Lineage is the same at all members that have the same history. It is empty until this one has caught up.
func (r *Replica) Lineage() string {
	if !isClosed(r.caughtUp) || r.closed.Err() != nil {
		return ""
	}
	return lineageOf(uint64(r.etcd.Load().server.Cluster().ID()), r.storedIdentity())
}

// OwnCount reads a store.Counter from this member's own copy of the store. It is 0 unless the member is ready.
func (r *Replica) OwnCount(key string) uint64 {
	r.calls.RLock()
	defer r.calls.RUnlock()
	var counter records.Counter
	if r.Ready() == nil {
		_ = proto.Unmarshal(r.readOwnCopy(context.Background(), key), &counter) // It has passed its checksum.
	}
	return counter.Value
}

// Members is a group as a command beside one of its replicas sees it.
type Members struct {
	peers   peers
	lineage string
}

// Lineage is that of the state which the command has copied.
func (m Members) Lineage() string { return m.lineage }

// Others lists them all, since the command is none of them.
func (m Members) Others() []string { return m.peers.all() }

// Ask is Replica.Ask.
func (m Members) Ask(ctx context.Context, member, question string, details url.Values) ([]byte, error) {
	return m.peers.question(ctx, member, question, details)
}
