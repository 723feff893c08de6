package coordinator

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// Clients read a run's progress from the store. Each checkpoint brings it up to date, but those of a large run are rare,
// and may fail. So progress that has fallen this far behind is stored by itself.
const (
	progressLag       = 2 * time.Second
	whatIfProgressLag = 10 * time.Second
)

// reporting is the part of a run that keeps its stored progress fresh.
type reporting struct {
	// reported is the progress that the store has, and reportedAt is when that was last known to be the run's.
	reported   *pb.Progress
	reportedAt time.Time
	// storing is set during a write of either kind, so that an earlier progress never replaces a later one.
	storing bool
	// checkpointFailing is set from a checkpoint that could not be stored until one is.
	checkpointFailing bool
}

// beginStoring returns what to call with the outcome of a checkpoint's write, which has the run's present progress.
func (r *run) beginStoring(now time.Time) func(error) {
	stored := r.beginReporting(now, proto.CloneOf(r.progress))
	return func(err error) {
		r.checkpointFailing = err != nil
		stored(err)
	}
}

func (r *run) beginReporting(now time.Time, progress *pb.Progress) func(error) {
	r.storing = true
	return func(err error) {
		if r.storing = false; err == nil {
			r.reported, r.reportedAt = progress, now
		}
	}
}

// toReport returns a copy of the run's progress, which also says whether its checkpoints fail.
func (r *run) toReport() *pb.Progress {
	progress := cmp.Or(proto.CloneOf(r.progress), &pb.Progress{})
	progress.CheckpointFailing = r.checkpointFailing
	return progress
}

// reportProgress stores the progress of one run that needs it. A publishing run goes first.
func (l *Leader) reportProgress() {
	now := l.Host.Now()
	var next *run
	for _, r := range l.runs {
		lag := progressLag
		if isWhatIf(r) {
			lag = whatIfProgressLag
		}
		switch {
		case !r.asksAreas() || r.storing:
		case r.reportedAt.IsZero():
			r.reportedAt = now
		case now.Sub(r.reportedAt) < lag:
		case proto.Equal(r.toReport(), r.reported):
			r.reportedAt = now
		case next == nil || isWhatIf(next) && (!isWhatIf(r) || r.reportedAt.Before(next.reportedAt)):
			next = r
		}
	}
	if next == nil {
		return
	}
	id, progress := next.Id, next.toReport()
	stored := next.beginReporting(now, progress)
	next.reportedAt = now // A write that fails is not repeated at once.
	l.Host.Go(l.guarded(next, func(ctx context.Context) func() {
		err := l.Ledger.SaveProgress(ctx, id, progress)
		return func() { stored(err) }
	}))
}
