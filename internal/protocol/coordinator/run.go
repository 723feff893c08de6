package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/method"
	"tieline/internal/protocol/coordinator/frontend"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/ledger"
)

// How often a run that is making progress is checkpointed. Nothing waits for a checkpoint, and the
// rounds after the last one cost no solves to repeat: the gateways remember their answers.
const (
	checkpointInterval       = 250 * time.Millisecond
	whatIfCheckpointInterval = 2 * time.Second
	// Larger checkpoints are written less often in proportion, since etcd holds its latest entries in memory.
	usualCheckpointBytes = 256 << 10
)

// run is an undecided run in the leader's memory.
type run struct {
	// Run is the record as it was read. Effects may read its id, but the rest can change: see gate_closure.go.
	*pb.Run
	phase phase
	// busy is set while an effect has the run: one that steps its negotiation, or records its outcome.
	busy bool
	// lingers is set while a what-if's step is long: see passLongStep.
	lingers bool
	// takenUpIn is the round in which this leader took up a what-if: see wouldLackASeat.
	takenUpIn uint32

	// submittedGrid is the scenario's grid, and grid the one being negotiated: see GridAfter.
	submittedGrid, grid *pb.Grid
	// longestStep is for the watchdog. It is set when the run is taken up, so effects may read it.
	longestStep time.Duration
	// suspected means that it may have made an earlier leader's memory run away: see step.
	suspected bool
	// past is the version that the negotiation continues, which for a what-if may no longer be the latest.
	past          publish.Base
	startingFlows []*pb.Flow
	// backTo is zero unless the run goes back to an earlier version: see pastOf.
	backTo publish.Base
	// firstSince is as in ledger.Work.
	firstSince *pb.Version
	// unreadableAt is when a queued what-if's version last could not be read, or zero: see unreadablePause.
	unreadableAt time.Time
	overtaking
	lateness
	holding
	consents
	// calls is kept only for a run that may hold an area.
	calls map[string]callTimes

	negotiation Negotiation
	// inbox has the answers for its next step, which is due at nextStep if none come.
	inbox    []arrival
	nextStep time.Time
	// base is the version that the negotiation started from.
	base uint64
	// earlier counts the rounds and solves of negotiations that were given up. The rounds of this
	// one are numbered from there, so that no round's name gets a second content.
	earlier  *pb.Progress
	progress *pb.Progress
	headway  headway
	// pagedLines is how much of the run's trace is known to be stored in pages.
	pagedLines uint32
	// nextRound is above every round that has been ordered.
	nextRound uint32
	orderedAt time.Time
	orders    orders

	// These count only while the run is preparing or publishing.
	agreement *method.Agreement
	proposal  *records.Proposal
	votes     map[string]*pb.Report
	// proposals counts those that this leader has made for the run.
	proposals uint64
	// refusal and refusedIn count only while it is refusing.
	refusal   ledger.Refusal
	refusedIn phase

	// unsaved is set if the run has moved on since its checkpoint, which for a what-if was begun at saved.
	unsaved bool
	saved   time.Time
	saving  machine.Periodic
	// checkpointFailing is set from a checkpoint that could not be stored until one is.
	checkpointFailing bool
	// disputedAt is the leader's sequence when the areas' clocks began to contradict the run's slot, or 0.
	disputedAt uint64
}

func newRun(record *pb.Run) *run {
	return &run{
		Run: record, phase: queued, lateness: lateness{storedFrom: record.Request.GetFromPeriod()},
		earlier: &pb.Progress{}, progress: record.Progress, orders: orders{},
	}
}

// guard handles an event for one run. A bug in its negotiation refuses that run and no other.
func (l *Leader) guard(r *run, event func()) {
	if l.panics(r, event) {
		r.refuseForPanic()
	}
}

func (l *Leader) panics(r *run, work func()) (panicked bool) {
	if l.Watch != nil {
		defer l.Watch(r.Id, r.longestStep)()
	}
	defer func() {
		if cause := recover(); cause != nil {
			l.Log.Error("a run panicked", "run", r.Id, "cause", cause, "stack", string(debug.Stack()))
			panicked = true
		}
	}()
	work()
	return false
}

// guarded does the same for a run's effect.
func (l *Leader) guarded(r *run, effect machine.Effect) machine.Effect {
	return machine.Guarded(effect, func(cause error) {
		l.Log.Error("a run panicked", "run", r.Id, "cause", cause)
		r.refuseForPanic()
	})
}

func (r *run) refuseForPanic() {
	r.refusePublicly(pb.Run_REFUSAL_COORDINATOR_FAILED, "the coordinator met an internal error, which its log describes")
}

// left is the time that the run still has to get its proposal on disk.
func (l *Leader) left(r *run) time.Duration {
	return r.Deadline.AsTime().Sub(l.timeOfDay()) - ledger.SkewAllowance
}

// takeUp ends a run's time in the queue.
func (l *Leader) takeUp(r *run, work *ledger.Work) {
	r.enter(negotiating)
	r.submittedGrid, r.grid, r.backTo, r.firstSince = work.Grid, work.Grid, work.BackTo, work.FirstSince
	r.gridReadAfter, r.firstBase = work.GridReadAfter, l.latest.Version.Number
	r.longestStep = method.LongestStep(work.Grid, max(r.Deadline.AsTime().Sub(r.Submitted.AsTime()), 0))
	r.pagedLines, r.suspected = work.Checkpoint.GetPagedLines(), work.Suspected
	l.Log.Info("taking up a run", "run", r.Id, "round", r.progress.GetRound())
	l.guard(r, func() { l.resume(r, work) })
}

// resume starts a run, or continues from where an earlier leader left it.
func (l *Leader) resume(r *run, work *ledger.Work) {
	if work.GridUnconfirmed {
		r.refusePublicly(pb.Run_REFUSAL_FILES_UNCONFIRMED, awaitsConfirmation("the coordinator", "a dispatcher"))
	} else if work.Checkpoint.GetBaseVersion() < work.GridChangedAfter || !l.restore(r, work.Checkpoint) {
		l.negotiate(r, l.inherited(r))
	}
	if r.proposal = work.Proposal; r.proposal != nil && r.phase == negotiating && max(r.proposal.FromPeriod, r.storedFrom) == r.Request.FromPeriod {
		r.enter(publishing)
	}
	l.advance(r)
}

// restore continues from a checkpoint, if there is one that can be used.
func (l *Leader) restore(r *run, checkpoint *records.Checkpoint) bool {
	base := gridrules.Continued(r.past, l.latest) // Only a what-if has a past yet: see baseOfCheckpoint.
	r.base = r.past.Version.GetNumber()           // If it must begin again after a roll, it stays with that version too.
	if checkpoint == nil || (r.followsOn() || l.outgrown(r.submittedGrid)) && checkpoint.BaseVersion != base.Version.Number {
		return false
	}
	r.keep(checkpoint.FromPeriod)
	past := gridrules.Continued(r.backTo, base)
	if past.LacksFlowsBefore(r.horizon(), int(r.Request.FromPeriod)) {
		return false
	}
	negotiation, err := l.Method.Restore(checkpoint.Negotiation)
	if err == nil {
		r.grid, err = gridrules.GridAfter(r.submittedGrid, int(r.Request.FromPeriod), past)
	}
	if err != nil {
		l.Log.Warn("cannot resume from the checkpoint", "run", r.Id, "error", err)
		return false
	}
	r.negotiation, r.base, r.earlier = negotiation, checkpoint.BaseVersion, checkpoint.Earlier
	r.held, r.absent, r.repriced = checkpoint.Held, checkpoint.Absent, checkpoint.Repriced
	r.past = past
	r.startingFlows = r.past.StartingFlows(r.grid.Ties, r.horizon(), int(r.Request.FromPeriod))
	return true
}

// negotiate starts a negotiation from the latest version, in place of any earlier one.
func (l *Leader) negotiate(r *run, warmStart []byte) {
	closedErr := l.keepClosed(r)
	from, past := int(r.Request.FromPeriod), l.pastOf(r)
	if past.LacksFlowsBefore(r.horizon(), from) && slices.ContainsFunc(r.submittedGrid.Ties, gridrules.HasRamp) { // A guess could break a ramp.
		r.refusePublicly(pb.Run_REFUSAL_COORDINATOR_FAILED, fmt.Sprintf("%v: mount it, keep a period, or roll the horizon", ledger.ErrCarriedArchived))
		return
	}
	grid, err := gridrules.GridAfter(r.submittedGrid, from, past)
	if err == nil && !isWhatIf(r) && l.outgrown(grid) { // Only a version must have every area.
		err = errJoinedMeanwhile
	}
	if err == nil {
		err = closedErr
	}
	if err == nil {
		err = gridrules.JudgeRamps(r.Run, grid, r.submittedGrid, past)
	}
	if l.awaitsGrid(r) && (errors.Is(err, gridrules.ErrHorizonMoved) && gridrules.LeavesItsPastOpen(r.Run) || errors.Is(err, gridrules.ErrBeyondRamp)) {
		// It may catch up when its grid is read again, and until then this negotiation gives no order.
		r.negotiation, r.filesRevised = l.Method.New(method.Problem{Grid: r.submittedGrid}), true
		return
	} else if errors.Is(err, gridrules.ErrHorizonMoved) {
		r.refusePublicly(pb.Run_REFUSAL_HORIZON_MOVED, err.Error())
		return
	} else if errors.Is(err, gridrules.ErrBeyondRamp) {
		r.refuse(ledger.Refusal{Kind: pb.Run_REFUSAL_NO_AGREEMENT, Reason: err.Error()}) // It has a tie's flow.
		return
	} else if err != nil {
		r.refusePublicly(pb.Run_REFUSAL_BAD_INPUT, err.Error())
		return
	}
	r.earlier = &pb.Progress{Round: max(r.progress.GetRound(), r.nextRound), Solves: r.progress.GetSolves()}
	if r.base != l.latest.Version.Number && !l.staysBehind(r) {
		r.base, r.holding = l.latest.Version.Number, holding{}
	}
	r.grid, r.unsaved, r.headway = grid, true, headway{}
	r.past, r.startingFlows = past, past.StartingFlows(grid.Ties, r.horizon(), from)
	clear(r.orders)
	l.freezeAbsent(r)
	r.negotiation = l.Method.New(method.Problem{
		Grid: r.withHeldFlows(), Held: r.held, Loops: past.Basis.GetLoops(), FromPeriod: from, Base: keptFlows(past, r.grid, from), WarmStart: warmStart, Settings: l.settingsFor(r),
	})
}

func (l *Leader) tick(r *run) {
	if r.phase != negotiating {
		l.advance(r)
	} else if !l.Host.Now().Before(r.nextStep) {
		l.step(r)
	}
}

// receive takes an area's reply to its open order.
func (l *Leader) receive(r *run, area string, open *pb.Instruction, report *pb.Report) {
	order := open.GetOrder()
	r.unsaved = true
	switch {
	case report.GetDecline() != nil:
		l.takeDecline(r, area, order.Brief, report.GetDecline())
	case order.GetTask() != nil && report.GetAnswer() != nil:
		r.orders.remove(area, open)
		r.noteConsent(area, report.GetAnswer())
		call := method.CallName{Area: area, Branch: order.Branch, Round: order.Round - r.earlier.GetRound()}
		r.inbox = append(r.inbox, arrival{call, report.GetAnswer(), l.leftToNegotiate(r)})
		l.step(r)
		return
	case r.isAboutHolding(area, open, report.GetVote()):
		r.countHoldVote(area, open, report)
	case order.GetPrepare() != nil:
		r.count(area, report)
	}
	l.advance(r)
}

// advance does whatever the run's phase calls for. Each part may change the phase for the next.
// Calling it again does no harm.
func (l *Leader) advance(r *run) {
	if r.phase == over || r.unsettled() {
		return
	}
	if r.asksAreas() || r.phase == publishing {
		l.followBase(r)
	}
	if r.asksAreas() || r.phase == publishing {
		l.followClosure(r)
	}
	l.followConsents(r)
	if !l.awaitsGrid(r) {
		l.reviewHolding(r)
	}
	if r.asksAreas() && !l.awaitsGrid(r) {
		l.askAreas(r)
		l.noteMismatches(r)
	}
	if r.phase != refusing && !l.timeOfDay().Before(r.Deadline.AsTime()) {
		r.refuse(frontend.MissedDeadline(r.progress, withheld(r.negotiation), r.stuck))
	}
	if l.isUntimely(r) && r.phase == publishing {
		return
	}
	switch r.phase {
	case refusing:
		l.refuse(r)
	case publishing:
		l.publish(r)
	case negotiating, preparing:
		if !isWhatIf(r) && !l.awaitsGrid(r) { // See saveWhatIf.
			l.save(r, checkpointInterval)
		}
	}
}

// askAreas orders what the negotiation wants or, once it has reached agreement, the plans.
func (l *Leader) askAreas(r *run) {
	agreement, failure := r.outcome()
	progress := r.total(r.negotiation.Progress())
	progress.History, progress.Stuck, progress.StuckTold = r.progress.GetHistory(), r.stuck.Full, r.stuck.Told()
	r.unsaved = r.unsaved || r.stuck.Full != r.progress.GetStuck()
	for _, sample := range r.negotiation.TakeTrace() {
		sample.Round += r.earlier.GetRound()
		sample.ElapsedS = float32(l.timeOfDay().Sub(r.Submitted.AsTime()).Seconds())
		progress.History = extend(progress.History, sample, r.pagedLines)
	}
	r.progress = progress
	r.headway.note(progress)
	switch {
	case failure != nil && !r.awaitsHoldVote(failure):
		r.refuseFor(failure)
	case agreement != nil && (l.waitsItsTurn(r) || l.awaitsMidnight(r)):
		r.withdraw()
	case agreement != nil:
		l.propose(r, agreement)
	default:
		l.orderTasks(r)
	}
}

// outcome is the negotiation's. An agreement is dear to put together, and the areas' votes may take long.
func (r *run) outcome() (*method.Agreement, *method.Failure) {
	if r.phase == preparing {
		return r.agreement, nil
	}
	return r.negotiation.Outcome()
}

// total adds the earlier negotiations' rounds and solves to those of this one.
func (r *run) total(current *pb.Progress) *pb.Progress {
	total := proto.CloneOf(current)
	total.Round += r.earlier.GetRound()
	total.Solves = make(map[string]uint32, len(r.grid.Areas))
	maps.Copy(total.Solves, r.earlier.GetSolves())
	for area, solves := range current.Solves {
		total.Solves[area] += solves
	}
	return total
}

// save checkpoints the run if it has moved on and a checkpoint is due. It returns how much it is writing.
func (l *Leader) save(r *run, interval time.Duration) (bytes int) {
	if !r.unsaved || !r.saving.Due(l.Host.Now()) {
		return 0
	}
	checkpoint := &records.Checkpoint{BaseVersion: r.base, Negotiation: r.negotiation.Checkpoint(), Earlier: r.earlier, FromPeriod: r.Request.FromPeriod}
	checkpoint.Held, checkpoint.Absent, checkpoint.Repriced = r.held, r.absent, r.repriced
	interval = max(interval, interval*time.Duration(len(checkpoint.Negotiation))/usualCheckpointBytes)
	progress, page := r.progress, nextPage(r.progress.GetHistory(), r.pagedLines)
	checkpoint.PagedLines, r.unsaved = max(r.pagedLines, lastLine(page)), false
	failedBefore := r.checkpointFailing
	r.saving.Start(l.Host, interval, l.guarded(r, func(ctx context.Context) func() {
		err := l.Ledger.Save(ctx, r.Id, checkpoint, progress, page)
		if err != nil {
			l.Log.Warn("cannot save a checkpoint", "run", r.Id, "error", err)
			if failedBefore { // One failure is usual in a failover.
				_ = l.Ledger.NoteUnsaved(ctx, r.Id) // The next failure tries again.
			}
			return func() { r.unsaved, r.checkpointFailing = true, true }
		}
		return func() { r.pagedLines, r.checkpointFailing = checkpoint.PagedLines, false }
	}))
	return len(checkpoint.Negotiation)
}
