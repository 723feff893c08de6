package replica

import (
	"context"
	"slices"
	"time"

	"tieline/internal/platform/identity"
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

// DatabaseBytes returns the size of the database, free pages included.
func (r *Replica) DatabaseBytes() int64 { return r.etcd.Load().server.Backend().Size() }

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
