package replica

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"tieline/internal/host/store"
	"tieline/internal/platform/config"
	"tieline/internal/platform/replica/disk"
)

// An identity is a party, and then what tells this group from that party's others: see rejoin.Unnamed.
const afterParty = " / "

func partyOf(node *config.Node) string {
	if node.Area == "" {
		return "the coordinator"
	}
	return "the gateway of " + node.Area
}

// checkParty refuses a state that was another party's. One that has no identity passes.
func checkParty(node *config.Node, identity []byte) error {
	if identity != nil && !strings.HasPrefix(string(identity), partyOf(node)+afterParty) {
		party, _, _ := strings.Cut(string(identity), afterParty)
		return fmt.Errorf("it belongs to another group: to %s, and this is %s", party, partyOf(node))
	}
	return nil
}

// naming returns what a claim must also write, to give the group an identity if it has none.
func (r *Replica) naming(stored []store.Entry) []store.Entry {
	if len(stored) > 0 {
		return nil
	}
	return []store.Entry{{Key: disk.IdentityKey, Value: []byte(partyOf(r.node) + afterParty + rand.Text())}}
}

// noteIdentity takes the identity from the state that this member holds, which may be blank.
func (r *Replica) noteIdentity(image disk.Image) (err error) {
	var identity []byte
	if image.Database != "" {
		identity, err = image.StoredIdentity()
	}
	r.identity.Store(&identity)
	return err
}

// storedIdentity returns what this member's database has under disk.IdentityKey, or nil.
func (r *Replica) storedIdentity() []byte {
	if known := r.identity.Load(); known != nil && *known != nil {
		return *known
	}
	if r.held.Load() != nil || r.etcd.Load() == nil {
		return nil
	}
	identity := r.readOwnCopy(context.Background(), disk.IdentityKey)
	r.identity.Store(&identity)
	return identity
}

// reportedIdentity is for a report. A member that is stopping must not read its database any more.
func (r *Replica) reportedIdentity(log disk.Log) string {
	if r.closed.Err() != nil {
		return ""
	}
	return log.Identity(r.storedIdentity())
}
