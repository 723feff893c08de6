package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
	"tieline/internal/protocol/publish/recovery"
)

// What-ifs go through the same phases as publishing runs, but get only the leader's spare time. They are
// taken up one at a time, their negotiations step outside its events, and they share one slow stream of
// checkpoints.
const (
	whatIfTickInterval = 500 * time.Millisecond
	// The pause between any two what-ifs' checkpoints, and that while a run publishes.
	whatIfWritePause         = 100 * time.Millisecond
	yieldingWhatIfWritePause = time.Second
	// whatIfBytesPerSecond lengthens it after a large checkpoint, which stays in every replica's memory for a while.
	whatIfBytesPerSecond = 1 << 20
	// A what-if's rounds are yieldingRound apart while a publishing run's are closer, unless it has under yieldsDownTo left.
	yieldingRound, yieldsDownTo = 2 * time.Second, 2 * time.Minute
	// turnRounds is more than most runs need. A what-if that has had so many goes behind those that
	// have not, so that a few that never converge cannot hold every worker.
	turnRounds = 150
	// leastUnseated what-ifs may always be taken up and wait for their seats. So many start at once on an idle service.
	leastUnseated = 6
	// unreadablePause is how long the what-ifs whose versions are in a failing archive stand aside after any of them
	// has tried it. They share it, or reads that hang would take turns and leave no time for the rest of the queue.
	unreadablePause = 2 * time.Second
)

func isWhatIf(r *run) bool { return r.Request.WhatIf }

// yields reports whether a what-if's new orders must wait. Only its solver's calls have a low priority. When those are quick,
// its messages and writes take most of the processors, and a publishing run that is not waiting for a solver needs the same ones.
func (l *Leader) yields(r *run) bool {
	hasJustOrdered := func(r *run) bool { return l.Host.Now().Sub(r.orderedAt) < yieldingRound }
	return isWhatIf(r) && hasJustOrdered(r) && l.left(r) > yieldsDownTo &&
		slices.ContainsFunc(l.runs, func(other *run) bool { return !isWhatIf(other) && hasJustOrdered(other) })
}

// rolledPast reports whether a version begins later than a what-if, or has gone back so far that it lacks the periods
// which the what-if keeps. The what-if then stays with the version that it was continuing, or with the latest when it
// was submitted, and has that as its base. It publishes nothing, so that undoes nothing.
func rolledPast(run *pb.Run, grid *pb.Grid, version publish.Base) bool {
	h := publish.HorizonOf(grid, run.Start)
	shift, _ := version.Shift(h)
	return run.Request.WhatIf && (shift < 0 || run.Request.FromPeriod > 0 && shift+int(run.Request.FromPeriod) > h.Periods)
}

// byTurn orders the agenda, and with it the what-ifs in every area's pool.
func byTurn(a, b *run) int {
	class := func(r *run) uint32 {
		switch {
		case r.phase == queued:
			return 1 << 31
		case r.lingers:
			return 1 << 30
		case isWhatIf(r):
			return 1 + r.progress.GetRound()/turnRounds
		}
		return 0
	}
	return cmp.Or(cmp.Compare(class(a), class(b)), a.Deadline.AsTime().Compare(b.Deadline.AsTime()))
}

// toReread returns the what-if that may try the archive again, if any. They take turns, since only one's file may be damaged.
func (l *Leader) toReread() (next *run) {
	if l.Host.Now().Before(l.nextReread) {
		return nil
	}
	for _, r := range l.runs {
		if r.phase == queued && !r.unreadableAt.IsZero() && (next == nil || r.unreadableAt.Before(next.unreadableAt)) {
			next = r
		}
	}
	return next
}

// wouldLackASeat reports whether a queued what-if would only hold memory, here and in every gateway. No area says how
// many workers it has. But a what-if that has got through a round has had a seat in all of them, so as many more are let in
// as have done that. Like TCP's slow start, this doubles their number in each round until the seats are full.
func (l *Leader) wouldLackASeat(next *run) bool {
	seated, aheadOfIt := 0, 0
	for _, r := range l.runs {
		switch {
		case !isWhatIf(r) || r.phase == queued:
		case r.phase != negotiating || r.lingers || r.progress.GetRound() > r.takenUpIn:
			seated++
		case r.takenUpIn < turnRounds && !r.Deadline.AsTime().After(next.Deadline.AsTime()):
			aheadOfIt++
		}
	}
	return aheadOfIt >= max(leastUnseated, seated)
}

// admit takes up the next what-if in the queue, if there is room for it.
func (l *Leader) admit() {
	var next *run
	running, again := 0, l.toReread()
	for _, r := range l.runs {
		if isWhatIf(r) && r.phase != queued {
			running++
		} else if r.phase == queued && (r.unreadableAt.IsZero() || r == again) && (next == nil || byTurn(r, next) < 0) {
			next = r
		}
	}
	if next == nil || running >= l.Limits.OrDefaults().RunningWhatIfs || l.wouldLackASeat(next) {
		return
	}
	latest := l.latest
	l.admitting.Start(l.Host, 0, l.guarded(next, func(ctx context.Context) func() {
		works, err := l.Ledger.Resume(ctx, next.Id)
		outdated := func(by publish.Base) bool {
			return len(works) > 0 && rolledPast(works[0].Run, works[0].Grid, gridrules.Continued(works[0].BackTo, by))
		}
		var past publish.Base
		if len(works) > 0 {
			past = baseOfCheckpoint(ctx, l.Ledger, works[0], latest)
		}
		needsEarlier := err == nil && outdated(gridrules.Continued(past, latest))
		if needsEarlier {
			past, err = earlierBase(ctx, l.Ledger, works[0].GridReadAfter)
		}
		return func() {
			switch {
			case err != nil && needsEarlier:
				l.Log.Warn("cannot read the version that a what-if continues", "run", next.Id, "error", err)
				next.unreadableAt, l.nextReread = l.Host.Now(), l.Host.Now().Add(unreadablePause)
			case err != nil:
				l.Log.Warn("cannot read a what-if", "run", next.Id, "error", err)
			case len(works) == 0 || next.phase != queued: // The next refresh drops it.
			case outdated(gridrules.Continued(past, l.latest)) && l.latest.Version != latest.Version:
				l.admit()
			default:
				next.past, next.takenUpIn = past, max(1, next.progress.GetRound())
				l.takeUp(next, works[0])
				l.admit()
			}
		}
	}))
}

// baseOfCheckpoint returns the version on which a what-if has a checkpoint, or a zero one. A what-if publishes
// nothing, so it may stay with that version whatever has committed since. If that cannot be read, it begins again.
func baseOfCheckpoint(ctx context.Context, ledger ledger.Ledger, work *ledger.Work, latest publish.Base) publish.Base {
	switch {
	case work.Checkpoint == nil:
		return publish.Base{}
	case work.Checkpoint.BaseVersion == latest.Version.Number:
		return latest
	}
	base, err := earlierBase(ctx, ledger, work.Checkpoint.BaseVersion)
	if err != nil {
		return publish.Base{}
	}
	return base
}

// earlierBase reads a version for a what-if to continue. The queue does not wait for the archive: see LacksFlowsBefore.
func earlierBase(ctx context.Context, book ledger.Ledger, number uint64) (publish.Base, error) {
	base, err := book.Continuable(ctx, number)
	if errors.Is(err, ledger.ErrCarriedArchived) {
		return base, nil
	}
	return base, err
}

// saveWhatIf checkpoints the what-if that has gone without for longest.
func (l *Leader) saveWhatIf() {
	now := l.Host.Now()
	if now.Before(l.nextWhatIfWrite) {
		return
	}
	var next *run
	for _, r := range l.runs {
		due := isWhatIf(r) && r.unsaved && r.asksAreas() && !r.unsettled() && r.saving.Due(now)
		if due && (next == nil || r.saved.Before(next.saved)) {
			next = r
		}
	}
	if next == nil {
		return
	}
	pause, bytes := whatIfWritePause, 0
	if slices.ContainsFunc(l.runs, func(r *run) bool { return !isWhatIf(r) }) {
		pause = yieldingWhatIfWritePause
	}
	l.guard(next, func() { bytes = l.save(next, whatIfCheckpointInterval) })
	next.saved, l.nextWhatIfWrite = now, now.Add(max(pause, time.Duration(bytes)*time.Second/whatIfBytesPerSecond))
}

// recountQuotas adds to a restored ledger the what-ifs that the operators have used since its backup. A repeat adds none.
func recountQuotas(ctx context.Context, ledger ledger.Ledger, replies recovery.Recollections) error {
	charged := recovery.Charged(ledger.Secret, replies)
	for _, area := range slices.Sorted(maps.Keys(charged)) {
		used, missing := &records.WhatIfStarts{}, charged[area]
		if err := store.Read(ctx, ledger.Store, store.One(frontend.QuotaUsedPrefix+area, &used)); err != nil {
			return err
		}
		for _, counted := range used.UnixMs {
			if i := slices.Index(missing, counted); i >= 0 {
				missing = slices.Delete(missing, i, i+1)
			}
		}
		used.UnixMs = slices.Sorted(slices.Values(append(used.UnixMs, missing...)))
		change := store.Change{If: []store.Condition{store.Exists(store.RestoredKey)}, Put: []store.Entry{store.Record(frontend.QuotaUsedPrefix+area, used)}}
		if _, err := ledger.Store.Write(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

// briefOfOperators completes an area's brief for an operator's what-if. No other area learns the scenario's name, so
// the operator cannot call up its neighbours' private patches.
func (l *Leader) briefOfOperators(run *pb.Run, area string, brief *pb.Brief) {
	if run.OperatorOf != "" {
		brief.Charge = l.Ledger.Secret.Charge(run)
	}
	if run.OperatorOf == area {
		brief.NeedsPatch = run.PrivateScenario
	} else if run.OperatorOf != "" {
		brief.Scenario, brief.ForAnotherOperator = "", true
	}
}
