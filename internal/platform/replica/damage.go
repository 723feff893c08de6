package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// A replica that meets a damaged record while it reads or applies a write starts again at once, and
// copies the group's state: see disk.Guard. This file is about damage that nothing has needed yet.
// Such a replica still gives right answers, so it repairs itself only when the group can spare it.

// scrubBytes is how much of the database is read at each upkeep: 8 GiB in an hour and a half.
const scrubBytes = 16 << 20

// Damage returns what is known to be wrong with the disk of a running replica, or nil.
func (r *Replica) Damage() error {
	if damage := r.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

func (r *Replica) noteDamage(cause error) {
	if cause != nil && r.damage.CompareAndSwap(nil, &cause) {
		r.log.Error("this replica's disk is damaged. It will copy the group's state once a majority runs without it",
			"cause", cause)
	}
}

// checkUndamaged makes a damaged replica unfit to lead, since other members copy from the leader. If no
// other can lead, it still does.
func (r *Replica) checkUndamaged() error {
	damage := r.Damage()
	if damage == nil {
		return nil
	}
	for _, peer := range r.reachedPeers() {
		if peer.Unfit == "" {
			return fmt.Errorf("its disk is damaged: %w", damage)
		}
	}
	return nil
}

// keepRepaired starts the replica again when that is how it, or its group, recovers, until ctx ends.
func (r *Replica) keepRepaired(ctx context.Context, e *etcd) {
	for machine.AwaitBeat(ctx, r.settings.upkeepInterval/flushesPerUpkeep) {
		if r.retired.Load() {
			r.restartIfDiskAnswers()
			continue
		}
		damage, hung := r.Damage(), r.Hung()
		if hung == nil && (damage == nil || e.leads()) {
			continue
		}
		voting, readable := r.countOthers(ctx)
		majority := len(r.group.PeerURLs)/2 + 1
		// Members that have restarted wait for a report and a copy, which this one cannot give. Once it has retired or started
		// again it can, or reports a bad disk as blank. It loses nothing by that if no leader can be elected, and all are there to be asked.
		awaited := voting+1 < majority && readable >= majority && len(r.reachedPeers()) == len(r.Others())
		switch {
		case ctx.Err() != nil:
		case hung != nil:
			if awaited {
				r.retire(hung)
			}
		case awaited || voting >= majority:
			r.fail(damage)
		}
	}
}

// pageWalks are where bbolt follows the numbers in its pages without a bound.
var pageWalks = regexp.MustCompile(`go\.etcd\.io/bbolt(\.\(\*Cursor\)|/internal/freelist)\.`)

// outrunCycles starts the replica again before a damaged page that leads back to itself can exhaust the stack or the
// memory. That is no panic, so disk.Guard cannot catch it. See journal/bugs/kh1-cycle-of-pages.md.
func (r *Replica) outrunCycles(ctx context.Context) {
	if machine.AwaitRunaway(ctx, heartbeat, pageWalks) {
		r.fail(errors.New("using the database: its pages never end"))
	}
}

// countOthers returns how many of the other members vote, and how many have a readable disk.
func (r *Replica) countOthers(ctx context.Context) (voting, readable int) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	survey, _ := r.peers.survey(ctx, reportPath, r.peers.others(), nil)
	for _, report := range survey {
		if report.State == rejoin.Voting || report.State == rejoin.Leading {
			voting++
		}
		if report.State != rejoin.Blank {
			readable++
		}
	}
	return voting, readable
}

// complain tells a member that the state which it sent was damaged, if that is what err means.
func (p peers) complain(ctx context.Context, source string, err error) {
	if errors.Is(err, disk.ErrUnusable) {
		_ = p.ask(ctx, source, damagedPath, nil) // The next damaged copy brings another complaint.
	}
}

// serveDamaged does not believe a complaint, since it may be the other member's disk that spoils each copy. It
// ignores one until etcd runs: a waiting replica inspects its disk again anyway.
func (r *Replica) serveDamaged(http.ResponseWriter, *http.Request) error {
	if r.etcd.Load() != nil {
		r.suspected.Store(true)
	}
	return nil
}

// answerSuspicions checks the whole database when it is suspected, until ctx ends. However many complaints
// come, that takes at most a tenth of the time.
func (r *Replica) answerSuspicions(ctx context.Context, e *etcd) {
	for machine.AwaitBeat(ctx, r.settings.upkeepInterval/flushesPerUpkeep) && r.Damage() == nil {
		if !r.suspected.Swap(false) {
			continue
		}
		began := time.Now()
		_, database, err := r.snapshot(e)
		if err == nil {
			err = errors.Join(r.dir.CheckOwn(database), database.Close())
		}
		if errors.Is(err, disk.ErrUnusable) {
			r.noteDamage(err)
			return
		}
		r.log.Warn("a copy of this replica's database arrived damaged or not at all, but it has found no damage here", "error", err)
		machine.Sleep(ctx, max(r.settings.upkeepInterval/2, 9*time.Since(began)))
	}
}

// serveSnapshot passes a leader's database on to etcd only if it is sound.
func (r *Replica) serveSnapshot(w http.ResponseWriter, request *http.Request) error {
	e := r.etcd.Load()
	if e == nil {
		return errStarting
	}
	err := r.dir.CheckSnapshot(request.Body, func(body io.Reader) {
		request.Body = io.NopCloser(body)
		e.raft.ServeHTTP(w, request)
	})
	if leader := r.group.NameOf(e.server.Lead()); leader != "" {
		r.peers.complain(request.Context(), leader, err)
	}
	return err
}

// readLiveLog reads the log of a running etcd. One failure may be a race with etcd's own writes.
func (r *Replica) readLiveLog() (log disk.Log, err error) {
	for range 3 {
		if log, err = r.dir.ReadLog(); err == nil {
			return log, nil
		}
		time.Sleep(heartbeat)
	}
	r.noteDamage(fmt.Errorf("its log cannot be read: %w", err))
	return log, err
}
