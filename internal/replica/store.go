package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tieline/internal/replica/disk"
	"tieline/internal/replica/store"
)

// callTimeout outlasts an election, and leaves a caller time to try elsewhere.
const callTimeout = 5 * time.Second

// Get implements store.Reader.
func (r *Replica) Get(ctx context.Context, key string) (store.Entry, error) {
	entries, err := r.read(ctx, key)
	if len(entries) == 0 {
		return store.Entry{Key: key}, err
	}
	return entries[0], nil
}

// List implements store.Reader.
func (r *Replica) List(ctx context.Context, prefix string) ([]store.Entry, error) {
	return r.read(ctx, prefix, clientv3.WithPrefix())
}

func (r *Replica) read(ctx context.Context, key string, options ...clientv3.OpOption) ([]store.Entry, error) {
	if err := r.Ready(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := r.etcd.Load().client
	response, err := client.Get(ctx, key, options...)
	for errors.Is(err, rpctypes.ErrLeaderChanged) {
		response, err = client.Get(ctx, key, options...)
	}
	if err != nil {
		return nil, r.explain(err)
	}
	entries := make([]store.Entry, len(response.Kvs))
	for i, record := range response.Kvs {
		entries[i] = store.Entry{Key: string(record.Key), Revision: record.ModRevision}
		if entries[i].Value, err = disk.Unseal(entries[i].Key, record.Value); err != nil {
			r.fail(err) // the next start finds the damage and replaces the database
		}
	}
	return entries, nil
}

// Watch implements store.Reader.
func (r *Replica) Watch(ctx context.Context, prefix string) <-chan struct{} {
	signals := make(chan struct{}, 1)
	go func() {
		ctx, cancel := within(ctx, r.closed)
		defer cancel()
		// etcd ends a watch that falls behind compaction. Each new one signals as
		// it begins, which covers the writes that came before.
		for e := r.awaitEtcd(ctx); e != nil; {
			for range e.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify()) {
				select {
				case signals <- struct{}{}:
				default:
				}
			}
			if !sleep(ctx, heartbeat) {
				return
			}
		}
	}()
	return signals
}

// commit applies txn if its conditions hold and the epoch was last written at
// the revision fence.
func (r *Replica) commit(ctx context.Context, fence int64, txn store.Txn) (int64, error) {
	if err := r.Ready(); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conditions := make([]clientv3.Cmp, 0, len(txn.If))
	for key, revision := range txn.If {
		conditions = append(conditions, unchanged(key, revision))
	}
	response, err := r.etcd.Load().client.Txn(ctx).
		If(unchanged(epochKey, fence)).
		Then(clientv3.OpTxn(conditions, writes(txn), nil)).
		Commit()
	switch {
	case err != nil:
		return 0, r.explain(err)
	case !response.Succeeded:
		return 0, store.ErrDeposed
	case !response.Responses[0].GetResponseTxn().GetSucceeded():
		return 0, store.ErrConflict
	}
	return response.Header.Revision, nil
}

func unchanged(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

func writes(txn store.Txn) []clientv3.Op {
	var ops []clientv3.Op
	for _, key := range txn.Delete {
		ops = append(ops, clientv3.OpDelete(key))
	}
	for _, prefix := range txn.DeletePrefix {
		ops = append(ops, clientv3.OpDelete(prefix, clientv3.WithPrefix()))
	}
	for key, value := range txn.Put {
		ops = append(ops, clientv3.OpPut(key, string(disk.Seal(key, value))))
	}
	return ops
}

// explain translates an error of etcd's.
func (r *Replica) explain(err error) error {
	switch {
	case errors.Is(err, rpctypes.ErrNoSpace):
		return store.ErrFull
	case errors.Is(err, rpctypes.ErrRequestTooLarge), errors.Is(err, rpctypes.ErrTooManyOps):
		return store.ErrTooLarge
	case errors.Is(err, rpctypes.ErrDuplicateKey), errors.Is(err, rpctypes.ErrEmptyKey):
		return err
	}
	return fmt.Errorf("%w: %s has no answer from a majority of its group: %w", store.ErrUnavailable, r.node.Name, err)
}
