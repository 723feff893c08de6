package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

const claimKey = "replica/claim"

// Claim records who began the latest term. Its epoch is above all earlier ones.
type Claim struct {
	Epoch  uint64 `json:"epoch"`
	Leader string `json:"leader"`
}

func (c Claim) entry() store.Entry {
	value, _ := json.Marshal(c) // cannot fail
	return store.Entry{Key: claimKey, Value: value}
}

// stands holds while no later claim has been made.
func (c Claim) stands() []store.Condition {
	return []store.Condition{{Key: claimKey, Exists: c.Epoch != 0, Value: c.entry().Value}}
}

// Term is one replica's time as leader. It is a store.Store whose every read and
// write compares the epoch, so a leader that was paused and replaced can do neither.
type Term struct {
	Claim
	replica *Replica
	end     context.CancelFunc
}

// Read implements store.Store.
func (t *Term) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	claim, found, err := t.replica.readWithClaim(ctx, spans)
	if err == nil && claim != t.Claim {
		t.end()
		return nil, store.ErrDeposed
	}
	return found, err
}

// Write implements store.Store.
func (t *Term) Write(ctx context.Context, change store.Change) (bool, error) {
	done, err := t.replica.write(ctx, t.stands(), change)
	if errors.Is(err, store.ErrDeposed) {
		t.end()
	}
	return done, err
}

// Stir says that a run depends on the leader's links, or soon may. The group watches them closely for a while.
func (t *Term) Stir() { t.replica.candidacy.stirredAt.Store(new(time.Now())) }

// RaiseEpoch ends the term, and makes the next one's epoch greater than above.
func (t *Term) RaiseEpoch(ctx context.Context, above uint64) error {
	defer t.end()
	raised := Claim{Epoch: max(t.Epoch+1, above), Leader: t.Leader}
	_, err := t.Write(ctx, store.Change{Put: []store.Entry{raised.entry()}})
	return err
}

// LatestClaim reads the latest claim linearizably. It is zero before the first.
func (r *Replica) LatestClaim(ctx context.Context) (Claim, error) {
	claim, _, err := r.readWithClaim(ctx, nil)
	return claim, err
}

func (r *Replica) readWithClaim(ctx context.Context, spans []store.Span) (Claim, [][]store.Entry, error) {
	var claim Claim
	found, err := r.Read(ctx, append([]store.Span{store.Key(claimKey)}, spans...))
	if err == nil && len(found[0]) > 0 {
		err = json.Unmarshal(found[0][0].Value, &claim)
	}
	if err != nil {
		return Claim{}, nil, err
	}
	return claim, found[1:], nil
}

// Lead calls lead once for each term of this replica, with a context that ends
// with the term, until ctx ends or the replica is closed. If lead returns
// early, the term ends and the replica claims another. But if it returns a
// *machine.Stuck, Lead returns that: the replica must be closed and restarted.
//
// Terms follow raft's leadership instead of a lease, which would add its own
// expiry to each election.
func (r *Replica) Lead(ctx context.Context, lead func(context.Context, *Term) error) error {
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
		if r.Unfit() != nil { // keepPlacement hands over, if any member is fit
			machine.Sleep(ctx, machine.TickInterval)
			continue
		}
		if err := r.serveTerm(ctx, e, lead); errors.As(err, new(*machine.Stuck)) {
			return err
		} else if err != nil && ctx.Err() == nil && !errors.Is(err, context.Canceled) {
			r.log.Warn("leading failed", "cause", err)
		}
		machine.Sleep(ctx, machine.TickInterval)
	}
	return nil
}

func (r *Replica) serveTerm(ctx context.Context, e *etcd, lead func(context.Context, *Term) error) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	go e.cancelWhenDeposed(ctx, end, r.Unfit)
	claim, err := r.claim(ctx)
	if err != nil {
		return fmt.Errorf("claiming an epoch: %w", err)
	}
	term := &Term{Claim: claim, replica: r, end: end}
	go term.watchForRivals(ctx)
	r.log.Info("term began", "epoch", claim.Epoch)
	defer r.log.Info("term ended", "epoch", claim.Epoch)
	return lead(ctx, term)
}

func (r *Replica) claim(ctx context.Context) (Claim, error) {
	previous, found, err := r.readWithClaim(ctx, []store.Span{store.Key(store.IdentityKey)})
	if err != nil {
		return Claim{}, err
	}
	claim := Claim{Epoch: previous.Epoch + 1, Leader: r.node.Name}
	_, err = r.write(ctx, previous.stands(), store.Change{Put: append(r.naming(found[0]), claim.entry())})
	if err == nil {
		r.rememberIdentity(ctx)
	}
	return claim, err
}

// watchForRivals ends an idle term if a former leader's claim arrives late.
func (t *Term) watchForRivals(ctx context.Context) {
	for changed := t.replica.Watch(ctx, claimKey); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			_, _ = t.Read(ctx, nil) // which ends the term if it has been replaced
		}
	}
}
