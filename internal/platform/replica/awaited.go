package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
	"tieline/internal/protocol/placement"
)

// Members that have restarted without a leader wait for every other's report, and for a copy of the latest state. This
// file is how a replica whose disk hangs gives those. It cannot start again to do so: the kernel neither replaces nor
// ends a process while one of its threads waits for a disk.

var errRetired = errors.New("its disk has hung, and it will start again once that answers")

// retire has a running replica answer the other members from its files, and answer nobody else any more. If it
// led, it may yet count an acknowledgement that a restarted member has forgotten, and must tell no one of that write.
func (r *Replica) retire(cause error) {
	if !r.retired.Swap(true) {
		r.log.Error("the other replicas have restarted and wait for this one, which will start again once its disk answers", "cause", cause)
	}
}

// restartIfDiskAnswers ends a retirement.
func (r *Replica) restartIfDiskAnswers() {
	if _, waited := r.delays.waiting(); waited < placement.DiskPatience/2 {
		r.fail(errRetired)
	}
}

// isUnreadable reports whether a single step in reading the replica's files has taken so long that its disk counts as
// lost. A large store takes many steps, each of them short.
func (r *Replica) isUnreadable() bool {
	_, waited := r.delays.waiting(disk.ReadingFiles)
	return waited >= r.settings.lostAfter && (r.etcd.Load() == nil || r.retired.Load())
}

// inspectTimed reads the files through before an inspection, and again while that lasts. The inspection's own reads cannot
// be timed, but whatever keeps one of them waiting does the same to the next pass.
func (r *Replica) inspectTimed(dir *disk.Dir) (disk.Image, error) {
	dir.ReadThrough(r.delays.begin)
	ctx, cancel := context.WithCancel(context.Background())
	var passes sync.WaitGroup
	defer passes.Wait()
	defer cancel()
	passes.Go(func() {
		for machine.Sleep(ctx, r.settings.lostAfter) {
			dir.ReadThrough(r.delays.begin)
		}
	})
	return dir.Inspect()
}

// watchOpening covers the time from a member's choice of a state until it votes, in which it can give no report or copy.
// etcd's work then cannot be timed in steps, so it gets time in proportion to the database. The function that this returns
// must be called before the member votes. If another member has been told that the disk is lost, the choice is out of date,
// and the replica starts again.
func (r *Replica) watchOpening(databaseBytes int64) (opened func()) {
	const bytesAtWorst = 256 << 20 // that are opened in that time
	patience := r.settings.openedWithin * time.Duration(1+databaseBytes/bytesAtWorst)
	ctx, cancel := context.WithCancel(context.Background())
	verdict := make(chan error, 1)
	go func() {
		defer close(verdict)
		for waited := time.Duration(0); waited < patience; waited += heartbeat {
			if !machine.AwaitBeat(ctx, heartbeat) {
				return
			}
		}
		r.opening.Store(overdue)
		verdict <- r.wait(errHung("the opening of its database"))
	}()
	return func() {
		cancel()
		if err := <-verdict; err != nil && !r.opening.CompareAndSwap(overdue, timely) {
			r.fail(slowOpening{err, r.settings.openedWithin})
		}
	}
}

// How the opening of the database stands.
const (
	timely int32 = iota
	overdue
	disowned // another member has been told that the disk is lost
)

// disownIfOverdue says whether the disk is to be reported as lost.
func (r *Replica) disownIfOverdue() bool {
	return r.opening.CompareAndSwap(overdue, disowned) || r.opening.Load() == disowned
}

// slowOpening gives the process's successor twice the time, or a disk that is merely slow might never be opened.
type slowOpening struct {
	error
	allowed time.Duration
}

// reportLost has a life of its own, since a waiting member's report stays the same for a life, and the disk may come back.
func (r *Replica) reportLost() rejoin.Report {
	return rejoin.Report{Member: r.node.Name, Life: r.life + "-lost", State: rejoin.Blank}
}

// reportRetired uses none of etcd's locks.
func (r *Replica) reportRetired() rejoin.Report {
	log, err := r.readLogTimed()
	if err != nil || r.Damage() != nil {
		return r.reportLost()
	}
	var identity string // which says that it cannot tell
	if known := r.identity.Load(); known != nil {
		identity = string(*known)
	}
	return rejoin.Report{
		Member: r.node.Name, Life: r.life, State: rejoin.Voting, Identity: identity,
		Generation: log.Generation, Term: log.Term, Last: log.Last(),
	}
}

// sendRetired writes nothing to the disk. It sends what a power cut would leave there.
func (r *Replica) sendRetired(send func(disk.Log, io.WriterTo) error, e *etcd) error {
	log, err := r.readLogTimed()
	if err != nil {
		return fmt.Errorf("reading its log: %w", err)
	}
	return send(log, disk.Timed(disk.LastCommit(e.server), r.delays.begin))
}

func (r *Replica) readLogTimed() (disk.Log, error) {
	defer r.delays.begin(disk.ReadingFiles)()
	return r.readLiveLog()
}
