package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// obeysGateClosure reports whether a run publishes, and has left it to the coordinator which periods it keeps.
func obeysGateClosure(run *pb.Run) bool {
	return (run.Slot != nil || run.FromPeriodChosen) && !run.Request.WhatIf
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
	later := closes.Add(h.Period)
	if now := l.timeOfDay(); now.After(later) { // In a study of the past, no gate closes on a period that no version has.
		later = now
	}
	if !obeysGateClosure(r.Run) || gridrules.ClosedPeriods(h, l.pastOf(r), later) <= from {
		return time.Time{}
	}
	return closes
}

// followClosure begins a run again as soon as its first period has closed, since nothing that it agrees could be published.
func (l *Leader) followClosure(r *run) {
	closes, now := l.closes(r), l.timeOfDay()
	if !ledger.IsTooLate(now, closes) || l.left(r) <= 0 || l.awaitsGrid(r) {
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
		return gridrules.CheckLapsed(r.Run, h, past, l.timeOfDay())
	}
	from := gridrules.FirstOpenPeriod(r.Run, h, past, l.timeOfDay())
	if from == h.Periods {
		return fmt.Errorf("%w: %s", gridrules.ErrHorizonMoved, gridrules.AllClosed(h, past))
	}
	if !r.expected.IsZero() {
		from = max(from, min(gridrules.ClosedAt(h, past, r.expected), h.Periods-1))
	}
	r.keep(uint32(from))
	closed, latest := int(r.Request.FromPeriod), l.latest.Version
	if key := latest.GetKey(); cmp.Or(key.GetBackToVersion(), key.GetBaseVersion()) != past.Version.GetNumber() {
		latest = &pb.Version{Number: latest.GetNumber(), Key: key} // What it has kept may be of another version.
	}
	return cmp.Or(checkKeeps(h, closed, past.Version, r.firstSince), checkKeeps(h, closed, past.Version, latest))
}

// checkKeeps checks that a run's closed periods, which it takes from `past`, are also as a later version, or nil, has them.
// They need not be if the run goes back. The coordinator sees no plans, so only a period that was kept is known to be the same.
func checkKeeps(h publish.Horizon, closed int, past, later *pb.Version) error {
	start := publish.StartOf(later.GetKey())
	if later.GetNumber() == past.GetNumber() || start == nil {
		return nil
	}
	begins := h.PeriodAt(start.AsTime())
	differs := max(begins+int(later.Origin.GetFromPeriod()), 0)
	if differs >= min(closed, begins+h.Periods) {
		return nil
	}
	return fmt.Errorf("back_to_version: version %d may differ from version %d in period %d, whose gate has closed: "+
		"if the operators have kept following version %[2]d, give from_period %[4]d", later.Number, past.Number, differs, closed)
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
		gridrules.Warn(record, "the run was too late for period %d, so it keeps %d periods", r.storedFrom, from)
		gridrules.WarnOfWaitingAreas(record, r.submittedGrid, r.grid)
	}
}
