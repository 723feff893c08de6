// Package presence says who is in touch with a group's leader: areas, or workers. That goes through
// the store, so that any replica can give the group's status.
package presence

import (
	"context"
	"errors"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/replica"
)

const key = "presence"

// Register is one leader's list.
type Register struct {
	Host  machine.Host
	Store store.Store
	Epoch uint64

	written *records.Presence
	writing machine.Periodic
}

// Update is an event. It writes the names if they have changed.
func (p *Register) Update(names []string) {
	slices.Sort(names)
	if p.written != nil && slices.Equal(p.written.Names, names) {
		return
	}
	record := &records.Presence{Epoch: p.Epoch, Names: names}
	p.writing.Start(p.Host, 0, func(ctx context.Context) func() {
		if _, err := p.Store.Write(ctx, store.Change{Put: []store.Entry{store.Record(key, record)}}); err != nil {
			record = nil
		}
		return func() { p.written = record }
	})
}

// Status returns who leads a replica's group, and who is in touch with that leader. `reconciled` is
// the replica's store as clients see it.
func Status(ctx context.Context, r *replica.Replica, reconciled store.Store) (replica.Claim, []string, error) {
	if err := r.Hung(); err != nil {
		return replica.Claim{}, nil, err
	}
	var presence *records.Presence
	if err := store.Read(ctx, reconciled, store.One(key, &presence)); err != nil {
		return replica.Claim{}, nil, err
	}
	claim, err := r.LatestClaim(ctx)
	if err == nil && (presence == nil || presence.Epoch != claim.Epoch || claim.Leader != r.LeaderName()) {
		err = errors.New("the group is changing its leader")
	}
	// A leader that has become unfit leaves its last list behind, if no replica can take over.
	if unfit := r.LeaderUnfit(); unfit != nil {
		err = unfit
	}
	return claim, presence.GetNames(), err
}
