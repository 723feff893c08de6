package replica

import (
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// marker keeps this life's mark, by which the next can rejoin if only the process crashes: see rejoin.Mark.
type marker struct {
	mu   sync.Mutex
	mark rejoin.Mark
	file *disk.MarkFile // nil until etcd starts, and if no mark can be kept
}

const noMark = "this replica keeps no mark in memory, so after a crash it will wait for a leader or for all the others"

// beginMark precedes the start of etcd on this log.
func (r *Replica) beginMark(log disk.Log) {
	r.skipCallers(log.Last())
	file, err := r.dir.NewMark(r.life)
	if err != nil {
		r.log.Warn(noMark, "cause", err)
	}
	r.changeMark(func(mark *rejoin.Mark) {
		r.marker.file = file
		mark.Life, mark.Term, mark.Last, mark.Saving = r.life, log.Term, log.Last(), log.Last()
	})
}

// changeMark does not return while a mark that is out of date could be found.
func (r *Replica) changeMark(change func(*rejoin.Mark)) {
	m := &r.marker
	m.mu.Lock()
	defer m.mu.Unlock()
	if change(&m.mark); m.file == nil {
		return
	}
	if err := m.file.Write(m.mark); err != nil {
		if stays := m.discard(); stays != nil {
			r.fail(fmt.Errorf("its mark can be neither written nor removed: %w", errors.Join(err, stays)))
		}
		r.log.Warn(noMark, "cause", err)
	}
}

// endMark follows the stop of etcd.
func (r *Replica) endMark() error {
	r.marker.mu.Lock()
	defer r.marker.mu.Unlock()
	return r.marker.discard()
}

func (m *marker) discard() (err error) {
	if m.file != nil {
		err, m.file = m.file.Discard(), nil
	}
	return err
}

func (r *Replica) see(member string, sighting rejoin.Sighting) {
	r.changeMark(func(mark *rejoin.Mark) { mark.See(member, sighting) })
}

// logWatcher keeps the mark, and the count of callers, up with the log.
func (r *Replica) logWatcher() disk.LogWatcher {
	return disk.LogWatcher{
		Begin: r.delays.begin,
		Saving: func(entries []*raftpb.Entry) {
			for _, entry := range entries {
				r.countLoggedCaller(entry)
				r.loggedBytes.Add(int64(len(entry.GetData())))
			}
			r.changeMark(func(mark *rejoin.Mark) { mark.Saving = positionOf(entries[len(entries)-1]) })
		},
		Saved: func(term uint64) {
			r.changeMark(func(mark *rejoin.Mark) { mark.Term, mark.Last = max(mark.Term, term), mark.Saving })
		},
		Replacing: func(end rejoin.Position) {
			r.skipCallers(end)
			r.changeMark(func(mark *rejoin.Mark) { mark.Last, mark.Saving = end, end })
		},
	}
}
