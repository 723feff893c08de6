package coordinator

import (
	"fmt"
	"slices"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method"
	"tieline/internal/protocol/publish/ledger"
)

// A phase says what the leader is doing about a run. Publishing runs and what-ifs go through the same ones.
type phase string

const (
	// The run has no grid and no negotiation yet. Only a what-if stays here.
	queued phase = "queued"
	// The areas answer the negotiation's calls.
	negotiating phase = "negotiating"
	// The run has a proposal, and the areas are storing their plans for it.
	preparing phase = "preparing"
	// Every area has prepared, and the leader is recording the outcome.
	publishing phase = "publishing"
	// The run has a refusal, which the leader is recording.
	refusing phase = "refusing"
	// The leader has dropped the run. An effect that ends afterwards must leave it alone.
	over phase = "over"
)

// nextPhases has the ways forward and back. Besides these, a run can be refused or dropped in any phase.
var nextPhases = map[phase][]phase{
	queued: {negotiating},
	// A new leader skips preparing if its predecessor had stored the proposal.
	negotiating: {preparing, publishing},
	// A run goes back if an area has lost its plan, or another version has overtaken it.
	preparing:  {publishing, negotiating},
	publishing: {negotiating},
}

func (r *run) enter(next phase) {
	if !slices.Contains(nextPhases[r.phase], next) {
		panic(fmt.Sprintf("a run that is %s cannot go on to %s", r.phase, next))
	}
	r.phase = next
}

// asksAreas reports whether the run is in a phase that gives orders.
func (r *run) asksAreas() bool { return r.phase == negotiating || r.phase == preparing }

// proposes reports whether the run is in a phase that rests on its proposal.
func (r *run) proposes() bool { return r.phase == preparing || r.phase == publishing }

// withdraw takes back the run's orders, and its proposal if it has one.
func (r *run) withdraw() {
	if r.proposes() {
		r.enter(negotiating)
	}
	clear(r.orders)
}

// refusePublicly is for a reason that every party may read.
func (r *run) refusePublicly(kind pb.Run_Refusal, reason string, areas ...string) {
	r.refuse(ledger.PublicRefusal(kind, reason, areas...))
}

// refuseFor passes on why a negotiation has failed. That an area is out of order is public, and its files are its own matter.
func (r *run) refuseFor(failure *method.Failure) {
	switch {
	case failure.Refusal == pb.Run_REFUSAL_AREA_FAILED || failure.Refusal == pb.Run_REFUSAL_COORDINATOR_FAILED:
		r.refusePublicly(failure.Refusal, failure.Reason, failure.Areas...)
	case failure.Refusal == pb.Run_REFUSAL_BAD_INPUT && len(failure.Areas) == 1:
		r.refuse(ledger.AreasRefusal(failure.Refusal, failure.Areas, map[string]string{failure.Areas[0]: failure.Reason}))
	default:
		r.refuse(ledger.Refusal{Kind: failure.Refusal, Reason: failure.Reason, Areas: failure.Areas})
	}
}

func (r *run) refuse(refusal ledger.Refusal) {
	if r.phase != refusing && r.phase != over {
		r.phase, r.refusedIn = refusing, r.phase
	}
	r.refusal = refusal
	clear(r.orders)
}

// retractRefusal lets a run go on whose deadline the group's clocks show not to have passed after all.
func (r *run) retractRefusal() {
	if r.phase == refusing && r.refusal.Kind == pb.Run_REFUSAL_DEADLINE {
		r.phase = r.refusedIn
	}
}
