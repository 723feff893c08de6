package replica

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"
	"unsafe"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"tieline/internal/platform/config"
	"tieline/internal/platform/identity"
	"tieline/internal/platform/replica/disk"
)

// Cramped shrinks the store and hurries its upkeep.
func Cramped(quotaBytes int64) Option {
	return func(s *settings) {
		s.quotaBytes, s.slackBytes, s.upkeepInterval = quotaBytes, 1<<20, 200*time.Millisecond
	}
}

// Hurried brings the next search for damage nearer.
func Hurried(s *settings) {
	s.upkeepInterval = time.Second
}

// Idle puts off the upkeep, and with it the search for damage, beyond the end of any test.
func Idle(s *settings) {
	s.upkeepInterval = 24 * time.Hour
}

// DatabaseBytes returns the size of the database, free pages included.
func (r *Replica) DatabaseBytes() int64 { return r.etcd.Load().server.Backend().Size() }

// Commit writes to the database's file what has been applied.
func (r *Replica) Commit() { r.etcd.Load().server.Backend().ForceCommit() }

// BetweenCommits calls a function while the database cannot move a record to another page.
func (r *Replica) BetweenCommits(call func() error) error {
	e := r.etcd.Load()
	if e == nil {
		return call() // Nothing commits before etcd has started.
	}
	batch := e.server.Backend().BatchTx()
	batch.LockOutsideApply()
	defer batch.Unlock()
	return call()
}

// Leader returns the member believed to lead.
func (r *Replica) Leader() (identity.Member, bool) {
	name, members := r.LeaderName(), r.node.Group()
	if i := slices.IndexFunc(members, func(m identity.Member) bool { return m.Name == name }); i >= 0 {
		return members[i], true
	}
	return identity.Member{}, false
}

// RaftTerm returns the term of the last entry that was applied.
func (r *Replica) RaftTerm() uint64 { return r.etcd.Load().server.Term() }

// AskToTakeOver makes the call that backs up a slow transfer, without the transfer.
func (r *Replica) AskToTakeOver(ctx context.Context, member string, raftTerm uint64) error {
	return r.peers.askToTakeOver(ctx, member, uint64(r.etcd.Load().server.MemberID()), raftTerm)
}

// SnapshotEvery has etcd move the beginning of its log on after so many entries.
func SnapshotEvery(entries uint64) Option { return func(s *settings) { s.snapshotEntries = entries } }

// AppliedIndex returns the index of the last entry that was applied.
func (r *Replica) AppliedIndex() uint64 { return r.etcd.Load().server.AppliedIndex() }

// AbortWith replaces the restart of a replica that has failed.
func AbortWith(abort func(cause error)) Option { return func(s *settings) { s.abort = abort } }

// Abort does what a replica with these options does when it fails.
func Abort(options ...Option) {
	var s settings
	for _, option := range options {
		option(&s)
	}
	s.abort(errors.New("no space left on device"))
}

// Complain tells a member that a copy of its state has arrived damaged.
func Complain(ctx context.Context, from *config.Node, member string) {
	newPeers(from).complain(ctx, member, disk.ErrUnusable)
}

// ReadStorageVersionAfter reads it as etcd does, in a goroutine of its own, from a database that nothing else uses.
func (r *Replica) ReadStorageVersionAfter(damage func() error) error {
	server := r.etcd.Load().server
	server.Backend().ForceCommit() // which empties its cache of buckets
	server.Backend().BatchTx().LockOutsideApply()
	err := damage()
	go server.StorageVersion()
	return err
}

// WithoutUpkeep keeps a replica from flushing by itself.
func WithoutUpkeep(s *settings) { s.upkeepInterval = time.Hour }

// CompactAll returns once all history has left the database file.
func (r *Replica) CompactAll(ctx context.Context) error {
	e := r.etcd.Load()
	_, err := e.client.Compact(ctx, e.server.KV().Rev(), clientv3.WithCompactPhysical())
	return err
}

// OpenAfter installs a stopped member's own state, calls a function, and returns what the guard then finds.
func OpenAfter(node *config.Node, meanwhile func()) (found error) {
	dir, err := disk.Open(node.DataDir, groupOf(node))
	if err != nil {
		panic(err)
	}
	defer dir.Close()
	image, err := dir.Inspect()
	if err != nil || dir.Install(image) != nil {
		panic("the state is not sound")
	}
	meanwhile()
	r := &Replica{node: node, group: groupOf(node), log: slog.New(slog.DiscardHandler)}
	r.settings = settings{quotaBytes: 1 << 30, abort: func(cause error) { found = cause }}
	e, err := r.startEtcd(0, func() {})
	if err != nil {
		panic(err)
	}
	e.stop()
	return found
}

// Reveal gives the replica that Start is making, even if that fails.
func Reveal(made **Replica) Option {
	return func(s *settings) {
		*made = (*Replica)(unsafe.Add(unsafe.Pointer(s), -int(unsafe.Offsetof(Replica{}.settings))))
	}
}

// WalkRecords goes down to the first record in a loop, where a look-up would recurse.
func (r *Replica) WalkRecords() error {
	tx := r.etcd.Load().server.Backend().ConcurrentReadTx()
	defer tx.RUnlock()
	return tx.UnsafeForEach(schema.Key, func(_, _ []byte) error { return nil })
}
