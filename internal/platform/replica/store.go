package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	servererrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/protocol/placement"
)

// callTimeout outlasts an election, and leaves a caller time to try elsewhere.
const callTimeout = 5 * time.Second

// mostAbandoned bounds the memory of the calls that pile up behind a disk that hangs.
const mostAbandoned = 10_000

// Read implements store.Store.
func (r *Replica) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	found := make([][]store.Entry, len(spans))
	err := r.call(ctx, func(ctx context.Context, e *etcd) error {
		// This is etcd's own linearizable read, taken apart so that one snapshot
		// can serve a span's keys and then only the values that are wanted.
		err := e.server.LinearizableReadNotify(ctx)
		for errors.Is(err, servererrors.ErrLeaderChanged) {
			err = e.server.LinearizableReadNotify(ctx)
		}
		if err != nil {
			return err
		}
		defer r.delays.begin(disk.Reading)()
		snapshot := e.server.KV().Read(mvcc.ConcurrentReadTxMode, traceutil.TODO())
		defer snapshot.End()
		if err := r.adoptStoredTrust(ctx, snapshot); err != nil {
			return err
		}
		for i, span := range spans {
			if found[i], err = readSpan(ctx, snapshot, span); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

func readSpan(ctx context.Context, snapshot mvcc.ReadView, span store.Span) ([]store.Entry, error) {
	start, end := []byte(span.Key), []byte(nil)
	if span.Prefix {
		end = []byte(clientv3.GetPrefixRangeEnd(span.Key))
	}
	if span.Last > 0 {
		keys, err := snapshot.Range(ctx, start, end, mvcc.RangeOptions{FastKeysOnly: true})
		if err != nil {
			return nil, err
		}
		if skipped := len(keys.KVs) - span.Last; skipped > 0 {
			start = keys.KVs[skipped].Key
		}
	}
	records, err := snapshot.Range(ctx, start, end, mvcc.RangeOptions{FastKeysOnly: span.KeysOnly})
	if err != nil {
		return nil, err
	}
	var entries []store.Entry
	for _, record := range records.KVs {
		entry := store.Entry{Key: string(record.Key), Revision: record.ModRevision}
		if !span.KeysOnly {
			entry.Value = disk.Contents(record.Value) // disk.Guard has checked it
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// readOwnCopy reads a value from this member's own copy of the store, which needs no majority.
func (r *Replica) readOwnCopy(ctx context.Context, key string) []byte {
	snapshot := r.etcd.Load().server.KV().Read(mvcc.SharedBufReadTxMode, traceutil.TODO())
	defer snapshot.End()
	if found, _ := readSpan(ctx, snapshot, store.Key(key)); len(found) > 0 {
		return found[0].Value
	}
	return nil
}

// Write implements store.Store. It works at any member and compares no epoch.
func (r *Replica) Write(ctx context.Context, change store.Change) (bool, error) {
	return r.write(ctx, nil, change)
}

// write returns store.ErrDeposed unless the fence holds.
func (r *Replica) write(ctx context.Context, fence []store.Condition, change store.Change) (bool, error) {
	if change.NewWork && r.Usage().Full() {
		return false, r.errFull()
	}
	var response *clientv3.TxnResponse
	err := r.call(ctx, func(ctx context.Context, e *etcd) (err error) {
		if len(change.Put) > 0 && len(e.server.Alarms()) > 0 {
			return r.errFull()
		}
		ctx, cancel := e.whileLeaderStays(ctx)
		defer cancel()
		response, err = e.client.Txn(ctx).
			If(comparisons(fence)...).
			Then(clientv3.OpTxn(comparisons(change.If), operations(change), nil)).
			Commit()
		return err
	})
	if err != nil {
		return false, err
	}
	if !response.Succeeded {
		return false, store.ErrDeposed
	}
	return response.Responses[0].GetResponseTxn().GetSucceeded(), nil
}

// comparisons use only those fields of a record that disk.Guard checks.
func comparisons(conditions []store.Condition) []clientv3.Cmp {
	all := make([]clientv3.Cmp, len(conditions))
	for i, c := range conditions {
		switch {
		case !c.Exists:
			all[i] = clientv3.Compare(clientv3.ModRevision(c.Key), "=", 0)
		case c.Value == nil:
			all[i] = clientv3.Compare(clientv3.ModRevision(c.Key), ">", 0)
		default:
			all[i] = clientv3.Compare(clientv3.Value(c.Key), "=", string(disk.Seal(c.Key, c.Value)))
		}
	}
	return all
}

func operations(change store.Change) []clientv3.Op {
	var all []clientv3.Op
	for _, span := range change.Delete {
		if span.Prefix {
			all = append(all, clientv3.OpDelete(span.Key, clientv3.WithPrefix()))
		} else {
			all = append(all, clientv3.OpDelete(span.Key))
		}
	}
	for _, entry := range change.Put {
		all = append(all, clientv3.OpPut(entry.Key, string(disk.Seal(entry.Key, entry.Value))))
	}
	return all
}

// call uses etcd only once it has caught up, and translates its errors.
func (r *Replica) call(ctx context.Context, use func(context.Context, *etcd) error) error {
	if err := r.Ready(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	defer context.AfterFunc(r.closed, cancel)()
	switch err := r.await(ctx, use); {
	case errors.Is(err, rpctypes.ErrNoSpace):
		// etcd says so too of a write that it has applied.
		return fmt.Errorf("%w: %v. This change may have been stored all the same", store.ErrUnavailable, r.errFull())
	case errors.Is(err, store.ErrFull):
		return err
	case errors.Is(err, rpctypes.ErrRequestTooLarge), errors.Is(err, rpctypes.ErrTooManyOps):
		return store.ErrTooLarge
	case err == nil:
		machine.Answered(ctx)
		return nil
	case errors.Is(err, rpctypes.ErrDuplicateKey), errors.Is(err, rpctypes.ErrEmptyKey):
		return err
	default:
		// Not wrapped: a time-out in here is not the caller's own.
		if what, waited := r.delays.waiting(); waited >= placement.DiskPatience/2 {
			return r.errWaiting(errHung(what))
		}
		return fmt.Errorf("%w: %s has no answer from a majority of its group: %v", store.ErrUnavailable, r.node.Name, err)
	}
}

// await returns when ctx ends even if use does not. etcd holds its locks while it waits for the disk, and
// they know of no time limit. What use writes to may be read only if await returns nil.
func (r *Replica) await(ctx context.Context, use func(context.Context, *etcd) error) error {
	if r.abandoned.Load() >= mostAbandoned {
		return errors.New("too many earlier calls have not ended")
	}
	result := make(chan error, 1)
	go func() {
		defer disk.Survive(r.fail)()
		r.calls.RLock()
		defer r.calls.RUnlock()
		if err := r.closed.Err(); err != nil {
			result <- err
			return
		}
		err := use(ctx, r.etcd.Load())
		if r.retired.Load() { // since the call began
			err = errRetired
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	r.abandoned.Add(1)
	go func() {
		<-result
		r.abandoned.Add(-1)
	}()
	return ctx.Err()
}

// Watch signals after writes under a prefix, until ctx ends. Signals merge and
// can be spurious, so watch first, then read, and read again at each signal.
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
			if !machine.Sleep(ctx, heartbeat) {
				return
			}
		}
	}()
	return signals
}
