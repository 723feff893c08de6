package rpc

import (
	"context"
	"errors"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/machine"
	"tieline/internal/store"
)

const presenceKey = "presence"

// Presence publishes who leads a group and who is in touch with that leader. It goes through the
// store, so that any replica can give the group's status.
type Presence struct {
	Host   machine.Host
	Store  store.Store
	Leader string
	Epoch  uint64

	written *records.Presence
	writing machine.Chore
}

// Update is an event. It writes the names if they have changed.
func (p *Presence) Update(names []string) {
	slices.Sort(names)
	if p.written != nil && slices.Equal(p.written.Names, names) {
		return
	}
	record := &records.Presence{Leader: p.Leader, Epoch: p.Epoch, Names: names}
	p.writing.Start(p.Host, 0, func(ctx context.Context) func() {
		if _, err := p.Store.Write(ctx, store.Change{Put: []store.Entry{store.Record(presenceKey, record)}}); err != nil {
			record = nil
		}
		return func() { p.written = record }
	})
}

// ReadPresence returns what the group's last leader wrote.
func ReadPresence(ctx context.Context, s store.Store) (*records.Presence, error) {
	var presence *records.Presence
	err := store.Read(ctx, s, store.One(presenceKey, &presence))
	if err == nil && presence == nil {
		err = errors.New("the group has no leader yet")
	}
	return presence, err
}
