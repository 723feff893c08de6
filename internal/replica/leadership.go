package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"tieline/internal/config"
	"tieline/internal/replica/store"
)

const epochKey = "replica/epoch"

// Term is one replica's time as leader. It is a store.Store whose every write
// compares the epoch, so a leader that was paused and replaced writes nothing.
type Term struct {
	store.Reader
	// Epoch is above that of every earlier term of the group.
	Epoch uint64

	replica *Replica
	fence   int64 // the revision that claimed the epoch
	ctx     context.Context
	end     context.CancelFunc
}

// Commit implements store.Store.
func (t *Term) Commit(ctx context.Context, txn store.Txn) (int64, error) {
	if t.ctx.Err() != nil {
		return 0, store.ErrDeposed
	}
	ctx, cancel := within(ctx, t.ctx)
	defer cancel()
	revision, err := t.replica.commit(ctx, t.fence, txn)
	if errors.Is(err, store.ErrDeposed) {
		t.end()
	}
	return revision, err
}

// RaiseEpoch ends the term, and makes the next one's epoch greater than above.
func (t *Term) RaiseEpoch(ctx context.Context, above uint64) error {
	defer t.end()
	_, err := t.Commit(ctx, putEpoch(max(t.Epoch, above)))
	return err
}

// Leader returns the member believed to lead. It is a hint for redirecting.
func (r *Replica) Leader() (config.Member, bool) {
	if e := r.etcd.Load(); e != nil {
		name := r.group.NameOf(e.server.Lead())
		if i := slices.IndexFunc(r.node.Members, func(m config.Member) bool { return m.Name == name }); i >= 0 {
			return r.node.Members[i], true
		}
	}
	return config.Member{}, false
}

// Lead calls lead once for each term of this replica, with a context that ends
// with the term, until ctx ends or the replica is closed. If lead returns
// early, the term ends and the replica claims another.
//
// Terms follow raft's leadership instead of a lease, which would add its own
// expiry to each election.
func (r *Replica) Lead(ctx context.Context, lead func(context.Context, *Term) error) {
	ctx, cancel := within(ctx, r.closed)
	defer cancel()
	e := r.awaitEtcd(ctx)
	for ctx.Err() == nil {
		elected := e.server.LeaderChangedNotify()
		if !e.leads() {
			select {
			case <-elected:
			case <-ctx.Done():
			}
			continue
		}
		if err := r.serveTerm(ctx, e, lead); err != nil && !errors.Is(err, context.Canceled) {
			r.log.Warn("leading failed", "cause", err)
		}
		sleep(ctx, heartbeat)
	}
}

func (r *Replica) serveTerm(ctx context.Context, e *etcd, lead func(context.Context, *Term) error) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	go func() {
		defer end()
		for e.leads() && sleep(ctx, heartbeat) { // etcd announces a new leader, but not the lack of one
		}
	}()
	epoch, fence, err := r.claimEpoch(ctx)
	if err != nil {
		return fmt.Errorf("claiming an epoch: %w", err)
	}
	go func() {
		defer end()
		r.awaitClaimAfter(ctx, fence)
	}()
	r.log.Info("term began", "epoch", epoch)
	defer r.log.Info("term ended", "epoch", epoch)
	return lead(ctx, &Term{Reader: r, Epoch: epoch, replica: r, fence: fence, ctx: ctx, end: end})
}

func (r *Replica) claimEpoch(ctx context.Context) (epoch uint64, fence int64, err error) {
	current, err := r.Get(ctx, epochKey)
	if err == nil && current.Exists() {
		epoch, err = strconv.ParseUint(string(current.Value), 10, 64)
	}
	if err != nil {
		return 0, 0, err
	}
	fence, err = r.commit(ctx, current.Revision, putEpoch(epoch+1))
	return epoch + 1, fence, err
}

// awaitClaimAfter notices the claim of a former leader that arrives late.
func (r *Replica) awaitClaimAfter(ctx context.Context, fence int64) {
	for changed := r.Watch(ctx, epochKey); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			if current, err := r.Get(ctx, epochKey); err == nil && current.Revision != fence {
				return
			}
		}
	}
}

func putEpoch(epoch uint64) store.Txn {
	return store.Txn{Put: map[string][]byte{epochKey: strconv.AppendUint(nil, epoch, 10)}}
}
