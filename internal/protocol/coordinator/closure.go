package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
)

// Gate closure: no version changes a period that begins sooner than the grid's gate closure after its decision. This file
// chooses a run's first open period, and Ledger.Publish has the last word. See journal/gate-closure.md.

// closedPeriods counts those that a version must keep if it is decided at a time.
func closedPeriods(h publish.Horizon, past publish.Base, decided time.Time) int {
	return begun(h, past, decided.Add(h.GateClosure))
}

// closedAt is closedPeriods for a reading of the clocks, which may be a little behind.
func closedAt(h publish.Horizon, past publish.Base, now time.Time) int {
	return closedPeriods(h, past, now.Add(publish.SkewAllowance))
}

// obeysGateClosure reports whether a run publishes, and has left it to the coordinator which periods it keeps.
func obeysGateClosure(run *pb.Run) bool {
	return (run.Slot != nil || run.FromPeriodChosen) && !run.Request.WhatIf
}

// firstOpenPeriod is that of a run which begins to negotiate at a time. A slot's run may use all of its slot.
func firstOpenPeriod(run *pb.Run, h publish.Horizon, past publish.Base, now time.Time) int {
	if run.Slot != nil {
		return closedPeriods(h, past, run.Slot.Closes.AsTime())
	}
	return closedAt(h, past, now)
}

// keepClosedPeriods completes a new run in a study with times, unless its request says which periods to keep.
func keepClosedPeriods(run *pb.Run, grid *pb.Grid, past publish.Base, now time.Time) error {
	h, request := publish.HorizonOf(grid, grid.Start), run.Request
	if !h.Timed() || request.WhatIf && h.PeriodAt(now.Add(publish.SkewAllowance+h.GateClosure)) >= h.Periods {
		return checkLapsed(run, h, past, now) // A what-if with no future can only be a study of the past.
	}
	if from := int(request.FromPeriod); from > 0 || request.RewritePast {
		if passed := begun(h, past, now.Add(-h.Period)); from < passed && !request.WhatIf {
			warn(run, "the run plans periods %d to %d anew, although they have passed", from, passed-1)
		}
		return checkLapsed(run, h, past, now)
	}
	from := firstOpenPeriod(run, h, past, now)
	if from == h.Periods {
		return fmt.Errorf("from_period: %s: move the horizon forward with a later start, "+
			"or give from_period (0 for all) to plan past hours again", allClosed(h, past))
	}
	run.Request, run.FromPeriodChosen = proto.CloneOf(request), true
	run.Request.FromPeriod = uint32(from)
	kept, err := gridAfter(grid, from, past)
	if err == nil {
		warnOfWaitingAreas(run, grid, kept)
	}
	return err
}

func warnOfWaitingAreas(run *pb.Run, submitted, kept *pb.Grid) {
	if waiting := without(submitted.Areas, kept.GetAreas()); len(waiting) > 0 {
		warn(run, "%q cannot join a run that keeps past periods: start the horizon at the next period whose gate is open", waiting)
	}
}

func allClosed(h publish.Horizon, past publish.Base) string {
	text := fmt.Sprintf("every period of version %d has begun", past.Version.Number)
	if h.GateClosure > 0 {
		text += fmt.Sprintf(", or begins within the gate closure of %v", h.GateClosure)
	}
	return text
}

// caughtUp chooses a run's horizon and its past again, if a version that overtook it has outdated them. A run that
// cannot follow that version in any way is returned as it is, to be refused.
func caughtUp(run *pb.Run, grid *pb.Grid, latest publish.Base, takenBack bool, now time.Time) *pb.Run {
	shift, _ := latest.Shift(publish.HorizonOf(grid, run.Start))
	askedForItsStart := run.Slot == nil && run.Request.Start != nil
	leftBehind := shift < 0 || takenBack
	if !leavesItsPastOpen(run) || leftBehind && askedForItsStart {
		return run
	}
	moved := proto.CloneOf(run)
	if leftBehind {
		moved.Start = publish.StartOf(latest.Version.Key)
	}
	from := uint32(firstOpenPeriod(run, publish.HorizonOf(grid, moved.Start), latest, now))
	if from >= grid.Periods || !leftBehind && from <= run.Request.FromPeriod {
		return run
	}
	if moved.Request.FromPeriod = from; run.Slot != nil {
		moved.Request.Start = moved.Start
	}
	warn(moved, "version %d was committed first, so the run now begins at %s and keeps %d periods",
		latest.Version.Number, moved.Start.AsTime().Format(time.RFC3339), from)
	return moved
}

// lateness is the part of a run that deals with being too late for its first period.
type lateness struct {
	// storedFrom is the stored run's first open period. A later one is stored with each checkpoint and proposal, and with the outcome.
	storedFrom uint32
	// lateAt is when the run last began again for being late, and expected is when it should then have been done. Both may be zero.
	lateAt, expected time.Time
}

// closes is the last time at which the run may be decided with its present first open period, or zero if any time will do.
func (l *Leader) closes(r *run) time.Time {
	h, from := r.horizon(), int(r.Request.FromPeriod)
	closes := h.Start.Add(time.Duration(from)*h.Period - h.GateClosure)
	if !obeysGateClosure(r.Run) || closedPeriods(h, l.pastOf(r), closes.Add(h.Period)) <= from {
		return time.Time{}
	}
	return closes
}

// followClosure begins a run again as soon as its first period has closed, since nothing that it agrees could be published.
func (l *Leader) followClosure(r *run) {
	closes, now := l.closes(r), l.timeOfDay()
	if !publish.IsTooLate(now, closes) || l.left(r) <= 0 || l.awaitsGrid(r) {
		return
	}
	if settler, canSettle := r.negotiation.(Settler); canSettle {
		settler.SettleForBest()
	}
	warmStart := l.inherited(r)
	agreement, _ := r.outcome()
	if agreement != nil && len(r.held) == 0 {
		warmStart = agreement.WarmStart
	}
	// A run that takes longer than a period would be late for ever. So each further attempt gets half as much time again.
	if waited := l.waitsInVain(r) || agreement != nil && r.phase == negotiating; !r.lateAt.IsZero() && !waited {
		r.expected = now.Add(min(closes.Sub(r.lateAt)*3/2, l.left(r)))
	}
	l.Log.Info("negotiating again, since the first period has closed", "run", r.Id, "period", r.Request.FromPeriod)
	r.withdraw()
	r.lateAt, r.inheritedDeadline, r.holding = now, time.Time{}, holding{}
	l.negotiate(r, warmStart)
}

// keepClosed moves a run's first open period on, before a negotiation.
func (l *Leader) keepClosed(r *run) error {
	h, past := r.horizon(), l.pastOf(r)
	if !obeysGateClosure(r.Run) || l.left(r) <= 0 { // What closes after the deadline is no reason for a refusal: the deadline is.
		return checkLapsed(r.Run, h, past, l.timeOfDay())
	}
	from := firstOpenPeriod(r.Run, h, past, l.timeOfDay())
	if from == h.Periods {
		return fmt.Errorf("%w: %s", errHorizonMoved, allClosed(h, past))
	}
	if !r.expected.IsZero() {
		from = max(from, min(closedAt(h, past, r.expected), h.Periods-1))
	}
	r.keep(uint32(from))
	return checkKeepsLatest(h, int(r.Request.FromPeriod), past, l.latest)
}

// checkKeepsLatest checks that a run's closed periods, which it takes from `past`, are also as the latest version has them.
// They need not be if the run goes back. The coordinator sees no plans, so only a period that was kept is known to be the same.
func checkKeepsLatest(h publish.Horizon, closed int, past, latest publish.Base) error {
	key := latest.Version.GetKey()
	if latest.Version.GetNumber() == past.Version.GetNumber() || publish.StartOf(key) == nil {
		return nil
	}
	shift, _ := latest.Shift(h)
	differs := -shift
	if cmp.Or(key.BackToVersion, key.BaseVersion) == past.Version.Number {
		differs += int(latest.Version.Origin.GetFromPeriod())
	}
	if differs = max(differs, 0); differs >= min(closed, h.Periods-shift) {
		return nil
	}
	return fmt.Errorf("back_to_version: version %d may differ from version %d in period %d, whose gate has closed: "+
		"if the operators have kept following version %[2]d, give from_period %[4]d", latest.Version.Number, past.Version.Number, differs, closed)
}

// keep has a run keep at least so many periods.
func (r *run) keep(periods uint32) {
	if periods > r.Request.FromPeriod {
		r.Request = proto.CloneOf(r.Request)
		r.Request.FromPeriod = periods
	}
}

// warnOfLateness adds to a run's record that it keeps more than it set out to.
func (r *run) warnOfLateness(record *pb.Run) {
	if from := record.Request.FromPeriod; from > r.storedFrom {
		warn(record, "the run was too late for period %d, so it keeps %d periods", r.storedFrom, from)
		warnOfWaitingAreas(record, r.submittedGrid, r.grid)
	}
}
