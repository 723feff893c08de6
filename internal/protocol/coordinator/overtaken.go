package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
)

// A publishing run is overtaken when another version commits while it is under way. That version may
// rest on newer files, and no version may rest on older ones than the version before it.
//
// So a run builds on a version only with files that were in force at some time after that version
// committed. The coordinator sees to that for the grid, and each gateway for its own area's files.
// A revision alone never disturbs a run, and no revision numbers need be compared.

const (
	// hardRunRounds is the number of rounds that a hard run needs. One that has had more may have no
	// schedule to find.
	hardRunRounds = 300
	// shortestInheritedDeadline is for a run that was overtaken by one which had only to keep the flows.
	shortestInheritedDeadline = 5 * time.Second
	// timeToPublish is what a run that has an agreement keeps for itself when it waits for a more urgent one.
	timeToPublish = 5 * time.Second
)

// overtaking is the part of a run that deals with being overtaken.
type overtaking struct {
	// gridReadAfter is the latest version that the run's grid is known to be new enough for.
	gridReadAfter uint64
	readingGrid   machine.Periodic
	// filesRevised is set while the negotiation rests on files that are known to be too old.
	filesRevised bool

	// firstBase is the latest version when this leader took the run up.
	firstBase    uint64
	renegotiated bool
	// inheritedDeadline, unless it is zero, is the deadline of the present negotiation alone.
	inheritedDeadline time.Time
}

// followBase moves a publishing run on to a version that overtook it.
func (l *Leader) followBase(r *run) {
	latest := l.latest.Version.Number
	if r.Request.WhatIf {
		return
	}
	if r.proposes() && r.proposal.Key.BaseVersion != latest {
		r.withdraw()
	}
	if l.awaitsGrid(r) {
		l.readGridAgain(r)
		return
	}
	if overtaken := r.filesRevised || r.base != latest && !l.holdsOnLatest(r); overtaken || l.missedInheritedDeadline(r) {
		warmStart := l.inherited(r)
		if agreement, _ := r.negotiation.Outcome(); agreement != nil {
			warmStart = agreement.WarmStart
		}
		r.inheritedDeadline = time.Time{}
		if overtaken && r.earlier.GetRound() > 0 {
			l.inheritDeadline(r)
		}
		l.Log.Info("negotiating again", "run", r.Id, "base_version", latest, "files_revised", r.filesRevised,
			"inherits_deadline", !r.inheritedDeadline.IsZero())
		r.withdraw()
		r.filesRevised, r.renegotiated = false, true
		l.negotiate(r, warmStart)
	}
}

// inheritDeadline gives the next negotiation of a run that is overtaken again only as much time as the
// run had which overtook it. Urgent runs cannot wait for it, so it must fit between two of them. The
// method then saves rounds just as it did for that run.
func (l *Leader) inheritDeadline(r *run) {
	allowed := max(l.lastCommitted.GetRequest().GetDeadline().AsDuration(), shortestInheritedDeadline)
	// If the negotiation fails, the run must have time for an ordinary one.
	if l.lastCommitted.GetVersion() == l.latest.Version.Number && 4*allowed < l.left(r) {
		r.inheritedDeadline = l.Host.Now().Add(allowed)
	}
}

func (l *Leader) missedInheritedDeadline(r *run) bool {
	if r.inheritedDeadline.IsZero() || l.leftToNegotiate(r) > 0 {
		return false
	}
	agreement, failure := r.negotiation.Outcome()
	return agreement == nil && failure == nil
}

// leftToNegotiate is the time that the run's negotiation is told that it has.
func (l *Leader) leftToNegotiate(r *run) time.Duration {
	if r.inheritedDeadline.IsZero() {
		return l.left(r)
	}
	return r.inheritedDeadline.Sub(l.Host.Now())
}

// holdsOnLatest reports whether a negotiation on an earlier base is worth finishing. An agreement with no
// past holds on any base and need only be prepared again, unless its files have been revised. Any other
// agreement continues the wrong version, and must be negotiated again. So must one that lacks an area which
// has joined since, or that holds an area to the earlier base.
func (l *Leader) holdsOnLatest(r *run) bool {
	_, leadsIn := l.latest.Shift(r.horizon())
	// A run that was publishing just as this one began again must not cost it a whole negotiation more.
	justBegunAgain := r.renegotiated && r.ownRounds() <= 1
	return leadsIn && !r.followsOn() && !l.outgrown(r.grid) && !justBegunAgain && len(r.held) == 0
}

// ownRounds counts the rounds of the present negotiation.
func (r *run) ownRounds() int { return int(r.progress.GetRound()) - int(r.earlier.GetRound()) }

// awaitsGrid reports whether the run's grid may be older than the latest version's. Until that is
// settled, the run gives no new order and writes no checkpoint.
func (l *Leader) awaitsGrid(r *run) bool {
	return !isWhatIf(r) && r.gridReadAfter < l.latest.Version.Number
}

func (l *Leader) readGridAgain(r *run) {
	latest, now := l.latest, l.timeOfDay()
	r.readingGrid.Start(l.Host, 0, l.guarded(r, func(ctx context.Context) func() {
		work, err := frontend.Frontend{Ledger: l.Ledger}.UpdateGrid(ctx, r.Id, latest, now)
		return func() {
			switch {
			case r.phase == refusing || r.busy:
			case errors.Is(err, gridrules.ErrHorizonMoved):
				r.refusePublicly(pb.Run_REFUSAL_HORIZON_MOVED, err.Error())
			case errors.As(err, &machine.InputError{}):
				r.refusePublicly(pb.Run_REFUSAL_BAD_INPUT, err.Error())
			case err != nil:
				l.Log.Warn("cannot read the grid for an overtaken run", "run", r.Id, "error", err)
			case work != nil: // Otherwise it has been decided, and the next refresh drops it.
				r.filesRevised = r.filesRevised || !proto.Equal(work.Grid, r.submittedGrid) || work.Run.Request.FromPeriod != r.Request.FromPeriod
				r.submittedGrid, r.gridReadAfter, r.GridRevision = work.Grid, work.GridReadAfter, work.Run.GridRevision
				r.Request, r.Start, r.Warnings = work.Run.Request, work.Run.Start, work.Run.Warnings
				r.lateness = lateness{storedFrom: r.Request.FromPeriod}
				l.guard(r, func() { l.advance(r) })
			}
		}
	}))
}

// waitsItsTurn reports whether a run that has reached agreement waits for an earlier run, which a stream of
// quicker runs would otherwise overtake for ever. It waits for at most half of its time, which leaves it
// enough to negotiate again. The timetable's runs never wait for that reason.
func (l *Leader) waitsItsTurn(r *run) bool {
	if l.sparesMoreUrgentRun(r) {
		return true
	}
	if isWhatIf(r) || r.Slot != nil || r.phase != negotiating || 2*l.left(r) <= r.Request.Deadline.AsDuration() {
		return false
	}
	return slices.ContainsFunc(l.runs, func(other *run) bool { return other.Id < r.Id && l.isStarving(other) })
}

// sparesMoreUrgentRun reports whether a run holds its agreement back, since its version would make a run with an
// earlier deadline begin again. That lets the areas give it the other's pauses.
func (l *Leader) sparesMoreUrgentRun(r *run) bool {
	if isWhatIf(r) || r.phase != negotiating || r.rankedDeadline().Sub(l.timeOfDay()) <= timeToPublish {
		return false
	}
	return slices.ContainsFunc(l.runs, func(other *run) bool {
		isAhead := !isWhatIf(other) && other.rankedDeadline().Before(r.rankedDeadline()) && !l.givesWay(other)
		return isAhead && l.isHopeful(other) && (r.Start != nil || other.followsOn())
	})
}

func (l *Leader) isHopeful(r *run) bool {
	return r.phase != refusing && r.ownRounds() < hardRunRounds && !l.waitsInVain(r)
}

// isStarving reports whether a run has had to start again, and has been overtaken more than once.
func (l *Leader) isStarving(r *run) bool {
	return r.renegotiated && l.latest.Version.Number >= r.firstBase+2 && l.isHopeful(r)
}
