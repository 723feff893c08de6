package rpc

import (
	"context"
	"errors"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/machine"
	"tieline/internal/replica"
	"tieline/internal/store"
)

const presenceKey = "presence"

// Presence publishes who is in touch with a leader. It goes through the store, so that any replica
// can give the group's status.
type Presence struct {
	Host  machine.Host
	Store store.Store
	Epoch uint64

	written *records.Presence
	writing machine.Chore
}

// Update is an event. It writes the names if they have changed.
func (p *Presence) Update(names []string) {
	slices.Sort(names)
	if p.written != nil && slices.Equal(p.written.Names, names) {
		return
	}
	record := &records.Presence{Epoch: p.Epoch, Names: names}
	p.writing.Start(p.Host, 0, func(ctx context.Context) func() {
		if _, err := p.Store.Write(ctx, store.Change{Put: []store.Entry{store.Record(presenceKey, record)}}); err != nil {
			record = nil
		}
		return func() { p.written = record }
	})
}

// Status returns who leads a replica's group, and who is in touch with that leader. `reconciled` is
// the replica's store as clients see it.
func Status(ctx context.Context, r *replica.Replica, reconciled store.Store) (replica.Claim, []string, error) {
	var presence *records.Presence
	if err := store.Read(ctx, reconciled, store.One(presenceKey, &presence)); err != nil {
		return replica.Claim{}, nil, err
	}
	claim, err := r.LatestClaim(ctx)
	if err == nil && (presence == nil || presence.Epoch != claim.Epoch) {
		err = errors.New("the group is changing its leader")
	}
	return claim, presence.GetNames(), err
}
