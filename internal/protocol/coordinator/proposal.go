package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// proposalStride gives each proposal a key of its own, even for the same flows, so that an area which is restored with
// the plan of a withdrawn one cannot take that for the version's. The count is put in the key's epoch, far above any
// true one.
const proposalStride = 1 << 40

// An area may take one part in tailShare of a run's remaining time to confirm the tail, and longestTail at most.
const (
	tailShare   = 3
	longestTail = 2 * time.Minute
)

// propose asks each area that has not yet done so to prepare its plan for the agreement.
func (l *Leader) propose(r *run, agreement *method.Agreement) {
	r.progress.Stage, r.progress.WaitingFor = pb.Progress_STAGE_PUBLISH, nil
	if r.phase == negotiating {
		r.enter(preparing)
		r.agreement = agreement
		past := l.pastOfProposal(r)
		key := &pb.PlanKey{
			Run: r.Id, Epoch: l.Epoch + r.proposals*proposalStride, BaseVersion: l.latest.Version.Number,
			StartUnixMs: r.horizon().StartUnixMS(), PeriodMs: r.horizon().Period.Milliseconds(), BackToVersion: r.Request.BackToVersion,
			Unscheduled: r.unscheduled(),
		}
		r.proposals++
		recorded, fitted := gridrules.WithKeptLimits(r.grid, int(r.Request.FromPeriod), past), gridrules.Fitted(r.grid, agreement)
		r.proposal = &records.Proposal{
			Key: key, Flows: agreement.Flows, Progress: proto.CloneOf(r.progress), FromPeriod: r.Request.FromPeriod,
			Basis: &records.Basis{
				Scenario: r.Request.Scenario, Grid: recorded, WarmStart: method.Backfill(fitted.WarmStart, l.inherited(r)), Loops: fitted.Loops,
				Prices:        borderPrices(r.grid, agreement.Prices, past.PricesIn(r.grid)),
				PhysicalFlows: physicalFlows(r.grid, agreement.PhysicalFlows, past.PhysicalFlowsIn(r.grid)),
				ShadowPrices:  shadowPrices(recorded, int(r.Request.FromPeriod), agreement.ShadowPrices, past.ShadowPricesIn(recorded)),
				Carried:       past.CarriedInto(r.horizon()),
			},
		}
		stateGap(r.proposal, agreement)
		l.stateHolding(r, r.proposal)
		r.proposal.Flows = publish.PricedFlows(r.proposal.Flows, r.proposal.Basis.Prices)
		l.addTail(r, r.proposal)
		r.keepAbsentFlows(r.proposal.Flows)
		if err := frozen.CheckFlows(r.grid, r.proposal.Flows, int(r.Request.FromPeriod)); err != nil {
			r.refuse(ledger.Refusal{Kind: pb.Run_REFUSAL_COORDINATOR_FAILED, Reason: err.Error()}) // It has a tie's flow.
			return
		}
		l.Ledger.Secret.Draft(r.proposal, l.Ledger.Service, l.latest.Version, l.Secret)
		r.votes = map[string]*pb.Report{}
		clear(r.orders)
	}
	for _, area := range gridrules.Without(r.grid.Areas, r.absent) {
		if _, prepared := r.votes[area]; prepared {
			continue
		}
		r.progress.WaitingFor = append(r.progress.WaitingFor, area)
		if !r.orders.awaits(area) {
			prepare := &pb.Prepare{Key: r.proposal.Key, State: agreement.States[area], TailPeriods: r.tailPeriods()}
			prepare.TailSeconds = min(l.leftToNegotiate(r)/tailShare, longestTail).Seconds()
			prepare.Flows, prepare.Salts = publish.SaltedFlowsOn(publish.TiesOf(area, r.grid), r.proposal.Flows, r.proposal.Salts)
			l.order(r, area, &pb.Order{Want: &pb.Order_Prepare{Prepare: prepare}})
		}
	}
	if len(r.progress.WaitingFor) == 0 {
		r.proposal.Basis.StandingVotes = l.standingVotes(r)
		r.enter(publishing)
	}
}

// count takes an area's vote on the proposal.
func (r *run) count(area string, report *pb.Report) {
	switch report.GetVote() {
	case pb.Vote_VOTE_PREPARED, pb.Vote_VOTE_STANDING, pb.Vote_VOTE_STANDING_WITH_TAIL:
		r.votes[area] = report
		delete(r.orders, area)
	case pb.Vote_VOTE_PLAN_LOST:
		r.withdraw()
		r.negotiation.Reopen()
	case pb.Vote_VOTE_FILES_REVISED:
		r.withdraw()
		r.filesRevised = true
	case pb.Vote_VOTE_PLAN_DIFFERS:
		r.refusePublicly(pb.Run_REFUSAL_AREA_FAILED, fmt.Sprintf("the plan that %s confirmed does not carry the agreed flows", area), area)
	}
}

func (l *Leader) publish(r *run) {
	record, proposal, closes := proto.CloneOf(r.Run), r.proposal, l.closes(r)
	r.warnOfLateness(record)
	if !obeysGateClosure(record) {
		gridrules.WarnOfClosedPeriods(record, r.horizon(), l.pastOfProposal(r), l.timeOfDay())
	}
	gridrules.WarnOfDroppedScenario(record, l.latest) // Another run may have committed since this one was accepted.
	if absent := were(proposal.Key.Absent, "absent"); absent != nil && record.Request.Scenario != "" {
		gridrules.Warn(record, "%s, so the run has used standing plans, which need not take scenario %q into account", absent[0], record.Request.Scenario)
	} else if dropped := l.pastOfProposal(r).Basis.GetScenario(); absent != nil && dropped != "" {
		gridrules.Warn(record, "%s, so the run has used standing plans, which may still follow scenario %q", absent[0], dropped)
	}
	l.decide(r, func(ctx context.Context) (*records.Run, error) {
		return l.Ledger.Publish(ctx, record, proposal, closes, l.Clock)
	})
}

func (l *Leader) refuse(r *run) {
	record, refusal := proto.CloneOf(r.Run), r.refusal
	if record.Progress = proto.CloneOf(r.progress); record.Progress != nil {
		record.Progress.Stuck, record.Progress.StuckTold = "", nil
	}
	now := l.Clock
	if refusal.Kind == pb.Run_REFUSAL_DEADLINE {
		now = notBefore(r.Deadline.AsTime(), now)
	}
	l.decide(r, func(ctx context.Context) (*records.Run, error) {
		return l.Ledger.Refuse(ctx, record, refusal, now)
	})
}

// decide tries to record an outcome. If it cannot tell whether it has, the next tick tries again,
// and the ledger then returns whatever was recorded first.
func (l *Leader) decide(r *run, record func(context.Context) (*records.Run, error)) {
	r.busy = true
	failed := func(cause error) {
		l.Log.Error("a run panicked", "run", r.Id, "cause", cause)
		r.busy, r.progress = false, &pb.Progress{} // The refusal must not rest on what could not be recorded.
		r.refuseForPanic()
	}
	l.Host.Go(machine.Guarded(func(ctx context.Context) func() {
		outcome, err := record(ctx)
		return func() {
			r.busy = false
			switch {
			case err == nil:
				l.conclude(r, outcome)
			case errors.Is(err, publish.ErrBaseMoved):
				l.Refresh()
			case errors.Is(err, publish.ErrVoteFell):
				r.withdraw()
				l.Refresh() // This finds the revocation.
			case errors.Is(err, ledger.ErrGateClosed):
				l.Refresh() // This corrects timeOfDay, by which the run begins again.
			case errors.Is(err, errNotDue):
				r.retractRefusal()
				l.Refresh() // This corrects timeOfDay.
			default:
				l.warn("cannot record an outcome", err, "run", r.Id)
			}
		}
	}, failed))
}

// conclude tells the areas a run's outcome, and forgets the run.
func (l *Leader) conclude(r *run, outcome *records.Run) {
	l.Log.Info("decided", "run", r.Id, "outcome", outcome.Run.Outcome, "latest_version", outcome.Run.LatestVersion,
		"reason", outcome.Run.Reason)
	for _, warning := range outcome.Run.Warnings {
		l.Log.Warn("a run has a warning", "run", r.Id, "warning", warning)
	}
	if l.Decided != nil {
		l.Decided(outcome.Run)
	}
	l.countLateSlots(r, outcome.Run)
	grid, committed := r.grid, publish.Base{}
	if p := r.proposal; outcome.Run.Version != 0 && p != nil && proto.Equal(p.Key, outcome.Key) {
		grid, committed, l.lastCommitted = p.Basis.Grid, l.Ledger.Secret.Certified(outcome.Run, p), outcome.Run
		if p.Basis.Carried == nil { // The ledger has to complete it.
			l.Refresh()
		} else {
			l.learn(committed)
		}
	}
	for _, area := range grid.GetAreas() { // A queued run has none.
		news := ledger.News(outcome, committed, area)
		l.instruct(area, &pb.Instruction{Body: &pb.Instruction_Decisions{Decisions: news}})
	}
	l.drop(func(other *run) bool { return other == r })
	for _, other := range l.runs {
		if !isWhatIf(other) {
			l.guard(other, func() { l.advance(other) })
		}
	}
	l.admit()
	l.announce()
}
