package disk

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"tieline/internal/platform/replica/rejoin"
)

func init() {
	// etcd reserves two segments at all times; at its 64 MB, a cluster of 39
	// replicas on one machine would take 5 GB before its first write.
	wal.SegmentSizeBytes = 8 << 20
}

// Log is the part of a raft log that follows Base. A group's membership never
// changes, so it holds only ordinary entries.
type Log struct {
	Generation uint64 // also etcd's cluster ID, which keeps generations from talking
	Term       uint64 // the member's current term
	Base       rejoin.Position
	Entries    []Entry
	Label      string // only in a backup, whose maker chooses it
	vote       uint64 // no part of a transfer
}

// Entry is an entry of a Log.
type Entry struct {
	Term uint64
	Data []byte
}

// Vote returns the ID of the member that has its vote in Term, or 0, if the log was read from its own disk.
func (l Log) Vote() uint64 { return l.vote }

// Last returns the position of the last entry.
func (l Log) Last() rejoin.Position { return l.position(len(l.Entries)) }

// position returns where the log stands after its first n entries.
func (l Log) position(n int) rejoin.Position {
	if n == 0 {
		return l.Base
	}
	return rejoin.Position{Term: l.Entries[n-1].Term, Index: l.Base.Index + uint64(n)}
}

// continuing returns what remains of the log for a database that has applied p.
func (l Log) continuing(p rejoin.Position) (Log, error) {
	if p.Index < l.Base.Index {
		return Log{}, fmt.Errorf("%w: its database ends at entry %d but its log begins after %d", ErrUnusable, p.Index, l.Base.Index)
	}
	if n := p.Index - l.Base.Index; n <= uint64(len(l.Entries)) && l.position(int(n)) == p {
		l.Base, l.Entries = p, l.Entries[n:]
		return l, nil
	}
	// etcd may apply a committed entry before it has saved it to its own log.
	return Log{Generation: l.Generation, Term: max(l.Term, p.Term), Base: p}, nil
}

// readLog reads etcd's write-ahead log from its newest snapshot. It may be in use.
func readLog(dir string) (log Log, err error) {
	defer func() {
		if cause := recover(); cause != nil { // as etcd's reader reports a record that it cannot decode
			err = fmt.Errorf("%v", cause)
		}
	}()
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return Log{}, err
	}
	if len(snapshots) == 0 {
		return Log{}, errors.New("the log has no starting point")
	}
	start := snapshots[len(snapshots)-1]
	file, err := wal.OpenForRead(zap.NewNop(), dir, start)
	if err != nil {
		return Log{}, err
	}
	defer file.Close()
	header, state, entries, err := file.ReadAll()
	if err != nil {
		return Log{}, err
	}
	var metadata etcdserverpb.Metadata
	if err := proto.Unmarshal(header, &metadata); err != nil {
		return Log{}, err
	}
	log = Log{Generation: metadata.GetClusterID(), Base: rejoin.Position{Term: start.GetTerm(), Index: start.GetIndex()}}
	for _, entry := range entries {
		if entry.GetTerm() < log.Last().Term {
			break // the tail of a deposed leader, overwritten from before the start
		}
		log.Entries = append(log.Entries, Entry{Term: entry.GetTerm(), Data: entry.GetData()})
	}
	if log.Term = max(state.GetTerm(), log.Last().Term); log.Term == state.GetTerm() {
		log.vote = state.GetVote()
	}
	return log, nil
}

// writeLog creates a write-ahead log in which the member has voted for itself,
// so that it cannot vote in this term for a second time.
func writeLog(dir string, log Log, group Group) error {
	self := memberID(group.Self)
	header, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &self, ClusterID: &log.Generation})
	if err != nil {
		return err
	}
	// A child that is forked while the file is open shares its lock until it has exec'd, which on a
	// busy machine can be after etcd has tried to take it.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	file, err := wal.Create(zap.NewNop(), dir, header)
	if file == nil { // etcd 3.7.4 loses the error of its last sync.
		return cmp.Or(err, errors.New("the log's folder could not be synced"))
	}
	entries := make([]*raftpb.Entry, len(log.Entries))
	for i, entry := range log.Entries {
		entries[i] = &raftpb.Entry{Term: &entry.Term, Index: new(log.position(i + 1).Index), Data: entry.Data}
	}
	voters := &raftpb.ConfState{Voters: group.ids()}
	err = file.SaveSnapshot(&walpb.Snapshot{Term: &log.Base.Term, Index: &log.Base.Index, ConfState: voters})
	if err == nil {
		err = file.Save(&raftpb.HardState{Term: &log.Term, Vote: &self, Commit: &log.Base.Index}, entries)
	}
	return errors.Join(err, file.Close())
}
