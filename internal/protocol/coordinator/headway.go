package coordinator

import (
	"slices"

	pb "tieline/internal/gen/tieline/v1"
)

// A run that has no schedule cannot always be told from a hard one, and would use up the time of the runs behind
// it. So one that makes no headway leaves each of them the second half of its own time. The coordinator decides
// this, so that every area ranks the runs alike.

// stalledRounds is how many rounds a run may take without headway. It need not be many, since a run loses
// nothing by it unless another is waiting, and is short of time.
const stalledRounds = 10

// headway marks the last round in which a negotiation reached a new stage, or halved its mismatch.
type headway struct {
	round uint32
	stage pb.Progress_Stage
	warm  bool
	// The mismatch is halved from mismatchMW. It may widen at first, but one that swings makes no headway.
	mismatchMW, widestMW float64
}

func (h *headway) note(progress *pb.Progress) {
	mismatchMW := progress.MismatchMw
	switch {
	case progress.Stage > h.stage || progress.Warm != h.warm:
		*h = headway{progress.Round, progress.Stage, progress.Warm, mismatchMW, mismatchMW}
	case mismatchMW > h.widestMW:
		h.mismatchMW, h.widestMW = mismatchMW, mismatchMW
	case mismatchMW < h.mismatchMW/2:
		h.round, h.mismatchMW = progress.Round, mismatchMW
	}
}

// stalled reports whether a run is getting no nearer to an agreement. One that is only looking for a better
// agreement may count too, since it needs no worker to publish the one that it has.
func (r *run) stalled() bool {
	return r.phase == negotiating && r.headway.stage != 0 && r.progress.GetRound() >= r.headway.round+stalledRounds
}

// givesWay reports whether a publishing run goes behind the others for now. A slot's run keeps the second half of its slot,
// unless the slots cannot be met.
func (l *Leader) givesWay(r *run) bool {
	now := l.timeOfDay()
	isKeptWaiting := func(later *run) bool {
		halfway := later.Submitted.AsTime().Add(later.Deadline.AsTime().Sub(later.Submitted.AsTime()) / 2)
		return later != r && !isWhatIf(later) && !later.rankedDeadline().Before(r.rankedDeadline()) && now.After(halfway)
	}
	return l.leavesItsSlot(r) || !isWhatIf(r) && now.Before(r.rankedDeadline()) && r.stalled() && slices.ContainsFunc(l.runs, isKeptWaiting)
}
