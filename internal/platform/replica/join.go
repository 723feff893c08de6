package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"tieline/internal/host/machine"
	"tieline/internal/platform/release"
	"tieline/internal/platform/replica/disk"
	"tieline/internal/platform/replica/rejoin"
)

// The pause between attempts to join grows from the first to the second.
const (
	shortestPause = 50 * time.Millisecond
	longestPause  = 500 * time.Millisecond
)

// join starts etcd once package rejoin says that it may vote. It returns nil
// only if ctx ends first.
func (r *Replica) join(ctx context.Context) *etcd {
	if r.settings.failedBefore && !machine.Sleep(ctx, longestPause) { // a lasting fault must not spin
		return nil
	}
	evidence := rejoin.Evidence{Others: r.peers.others()}
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		e, err := r.tryToJoin(ctx, &evidence)
		if errors.Is(err, rejoin.ErrAskAgain) {
			e, err = r.tryToJoin(ctx, &evidence)
		}
		if err == nil || ctx.Err() != nil {
			return e
		}
		if !machine.Sleep(ctx, pause) {
			return nil
		}
	}
}

// tryToJoin adds a survey to the evidence, and joins if that is enough.
func (r *Replica) tryToJoin(ctx context.Context, evidence *rejoin.Evidence) (*etcd, error) {
	if r.held.Load() == nil {
		if err := r.inspectDisk(); err != nil {
			return nil, r.wait(err)
		}
		evidence.Mark = r.dir.TakeMark()
	}
	r.inspectAgain()
	if r.foreign != nil {
		return nil, r.wait(r.foreign)
	}
	own := *r.held.Load()
	evidence.Self, evidence.Stop, evidence.DiskOf = r.reportHeld(own), r.dir.RecordedStop(), r.dir.RecordedLife()
	survey, failedCalls := r.survey(ctx, *evidence)
	for name, report := range survey {
		r.see(name, rejoin.Sighting{Life: report.Life, Count: report.Callers})
	}
	evidence.Override = r.override.Load()
	evidence.Previous, evidence.Latest = evidence.Latest, survey
	plan, err := rejoin.Decide(*evidence)
	if err != nil {
		return nil, r.wait(cmp.Or(mismatchAmong(failedCalls), err), "failed_calls", fmt.Sprint(failedCalls))
	}
	image, err := r.obtain(ctx, plan, own)
	if err != nil {
		r.peers.complain(ctx, plan.Source, err)
		return nil, r.wait(fmt.Errorf("copying from %s: %w", plan.Source, err))
	}
	if err := r.keepIfReplaced(evidence.Self, own, plan); err != nil {
		return nil, r.wait(err)
	}
	r.log.Info("joining the group", "state_from", plan.Source,
		"had_entry", own.Log.Last().Index, "has_entry", image.Log.Last().Index, "override", evidence.Override)
	return r.installAndStart(ctx, plan.Source, image)
}

// keepIfReplaced keeps a state that is about to give way to another generation's, which may lack some of its writes.
func (r *Replica) keepIfReplaced(self rejoin.Report, own disk.Image, plan rejoin.Plan) error {
	if self.State == rejoin.Blank || self.Newborn() || self.Generation == plan.Generation {
		return nil
	}
	folder := disk.BeforeRestore(own.Log)
	if err := r.dir.Keep(folder); err != nil {
		return fmt.Errorf("keeping a copy of the store that a restore replaces: %w", err)
	}
	r.log.Warn("a restore replaces this replica's store, which may have later writes, so a copy of it is kept", "folder", folder)
	return nil
}

// mismatchAmong says who must upgrade, if members gave no report because they have another protocol.
func mismatchAmong(failedCalls []error) error {
	var mismatches []string
	for _, err := range failedCalls {
		if errors.Is(err, release.ErrTurnedAway) {
			mismatches = append(mismatches, err.Error())
		}
	}
	if len(mismatches) == 0 {
		return nil
	}
	slices.Sort(mismatches) // So that the same reason is logged only once.
	return errors.New(strings.Join(mismatches, "; "))
}

// survey gives the others only a moment more once a leader has answered or the witnesses have vouched for the disk, since a
// dead machine refuses no call, and the group may be waiting.
func (r *Replica) survey(ctx context.Context, evidence rejoin.Evidence) (rejoin.Survey, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return r.peers.survey(ctx, r.signed(reportPath), evidence.Others, func(survey rejoin.Survey) bool {
		if evidence.Vouched(survey) || survey.HasLeader() {
			time.AfterFunc(longestPause, cancel)
		}
		return survey.HasLeader() && !evidence.AwaitsWitness(survey)
	})
}

func (r *Replica) inspectDisk() error {
	end := r.delays.begin(disk.ReadingFiles)
	dir, err := disk.Open(r.node.DataDir, r.group)
	end()
	r.unopened.Store(isFaultOfDisk(err))
	if err != nil {
		return err
	}
	image, err := r.inspectTimed(dir)
	if err == nil {
		err = r.keepIfOld(dir, image)
	}
	if errors.Is(err, disk.ErrUnusable) {
		r.log.Warn("this replica needs the group's state", "cause", err)
	} else if err != nil {
		return errors.Join(err, dir.Close())
	}
	stored, err := image.StoredIdentity()
	var landmarks *rejoin.Landmarks
	if err == nil {
		landmarks, err = image.Landmarks()
	}
	if err != nil {
		return errors.Join(err, dir.Close())
	}
	r.identity.Store(&stored)
	r.landmarks.Store(landmarks)
	r.dir, r.inspected, r.foreign = dir, time.Now(), checkOwnDisk(r.node, image, stored)
	r.held.Store(&image)
	return nil
}

// isFaultOfDisk tells a disk that is as good as lost from a good one that this process cannot use just now.
func isFaultOfDisk(err error) bool {
	return err != nil && !slices.ContainsFunc([]error{disk.ErrInUse, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM},
		func(passing error) bool { return errors.Is(err, passing) })
}

// inspectAgain keeps a long wait from ending with a database that was damaged meanwhile, and from lasting
// once a disk that could not be read is sound again. The replica then starts again, because other members rely on
// its report staying the same for its whole life.
func (r *Replica) inspectAgain() {
	if time.Since(r.inspected) < r.settings.upkeepInterval {
		return
	}
	_, err := r.inspectTimed(r.dir)
	if blank := r.held.Load().Database == ""; blank && err == nil {
		r.fail(errors.New("its disk can be read again"))
	} else if !blank && errors.Is(err, disk.ErrUnusable) {
		r.fail(err)
	}
	r.inspected = time.Now()
}

// obtain returns the state that the plan calls for. Another member's log comes
// with its database: a copy of ours that was taken while it was in use can lack
// records and yet pass inspection.
func (r *Replica) obtain(ctx context.Context, plan rejoin.Plan, image disk.Image) (disk.Image, error) {
	if plan.Source != r.node.Name {
		transfer, err := r.peers.post(ctx, plan.Source, transferPath)
		if err != nil {
			return disk.Image{}, err
		}
		defer transfer.Close()
		if image, err = r.dir.Receive(transfer); err != nil {
			return disk.Image{}, err
		}
	}
	if image.Log.Generation != plan.Generation || image.Log.Last().Compare(plan.Last) < 0 {
		return disk.Image{}, errors.New("its log has gone back since it reported")
	}
	image.Log.Term = max(image.Log.Term, plan.Term)
	return image, nil
}

// installAndStart leaves the held state alone, for others to copy, until its replacement is ready.
func (r *Replica) installAndStart(ctx context.Context, source string, image disk.Image) (*etcd, error) {
	database, err := os.Stat(image.Database)
	if err == nil {
		err = r.dir.Prepare(image)
	}
	var landmarks *rejoin.Landmarks
	if err == nil {
		landmarks, err = image.Landmarks()
	}
	if errors.Is(err, disk.ErrUnusable) && source == r.node.Name {
		r.fail(err) // as in inspectAgain
	} else if err != nil {
		r.peers.complain(ctx, source, err)
		return nil, r.wait(fmt.Errorf("writing to the data directory: %w", err))
	}
	r.files.Lock()
	defer r.files.Unlock()
	opened := r.watchOpening(database.Size())
	_ = adopt(r.node, image) // A note that stays is replaced, or else shows at the next start.
	if err := r.dir.Switch(); err != nil {
		r.fail(err)
	}
	// From here etcd may change the disk at any time, so the held image would be a false report. The replica
	// gives no reports until etcd is running.
	r.held.Store(nil)
	r.identity.Store(nil)
	r.landmarks.Store(landmarks)
	r.beginMark(image.Log)
	e, err := r.startEtcd(database.Size(), opened)
	if err != nil {
		r.fail(err)
	}
	r.etcd.Store(e)
	return e, nil
}
