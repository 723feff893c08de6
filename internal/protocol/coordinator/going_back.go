package coordinator

import (
	"errors"

	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
)

// A horizon that was rolled by mistake cannot be undone by dropping versions, whose numbers never go
// backwards. Instead a run goes back to an earlier version. It commits the next version as any run
// does, on the files in force, but takes its horizon, its past and its units' state from that one.

// pastOf returns the version that a run continues.
func (l *Leader) pastOf(r *run) publish.Base {
	if l.staysBehind(r) {
		return r.past
	}
	return gridrules.Continued(r.backTo, l.latest)
}

// pastOfProposal returns the version whose kept periods a run's result has. A what-if does not follow one that overtakes it.
func (l *Leader) pastOfProposal(r *run) publish.Base {
	if r.Request.WhatIf && r.past.Version != nil {
		return r.past
	}
	return l.pastOf(r)
}

// staysBehind reports whether the horizon has rolled past a what-if that is under way.
func (l *Leader) staysBehind(r *run) bool {
	return r.past.Version != nil && rolledPast(r.Run, r.submittedGrid, gridrules.Continued(r.backTo, l.latest))
}

// errJoinedMeanwhile keeps a run that goes back from leaving out an area of the latest version.
var errJoinedMeanwhile = errors.New("back_to_version: an area has joined since the run was submitted")
