package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/machine"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/pool"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// mostWhatIfEffects keeps what-ifs from filling the store's queue ahead of a publishing run.
const mostWhatIfEffects = 3

// run is an open run in the leader's memory.
type run struct {
	id            string
	beganAsWhatIf bool
	// latest is the coordinator's latest order in any branch.
	latest   *pb.Instruction
	latestAt time.Time
	// branches has each that has had an order, by number.
	branches []*branch
	// pooled is the main branch's place in the pool, which stands for the run.
	pooled *pool.Branch

	// joined is set once the run's inputs are fixed and its results have been read.
	joined bool
	// inputsKey names the copy of the area's files that is known to be stored.
	inputsKey string
	// admitted is the last brief that passed the operator's acceptance, and the only one that workers
	// are given. answered is the run's entry in the list of answered runs, as it was last stored.
	admitted *pb.Brief
	answered *pb.AnsweredRun
	// consent is that of the admitted brief's files, and files is their digest.
	consent consent
	files   []byte
	// results has those that are kept, least recently used first.
	results []*records.Result

	// writing is set while an effect is out that changes any of those. A run has one at a time.
	writing bool
	over    bool
}

func (r *run) brief() *pb.Brief { return r.latest.GetOrder().GetBrief() }

// hasAdmitted takes over an equal brief, so that the next comparison with it costs nothing.
func (r *run) hasAdmitted(brief *pb.Brief) bool {
	if proto.Equal(brief, r.admitted) {
		r.admitted = brief
	}
	return brief == r.admitted
}

// advance does whatever the state of the run's branches calls for. Calling it again does no harm.
func (l *Leader) advance(r *run) {
	for _, b := range r.branches {
		order := b.order.GetOrder()
		switch {
		case b.busy || r.over:
		case b.finished != nil:
			l.keep(r, b)
		case !b.unanswered() || b.order.Epoch != l.epoch || l.epoch != l.storedEpoch:
		case !r.joined || r.inputsKey != participant.InputsKey(order.GetBrief()):
			l.join(r, b)
		case !r.hasAdmitted(order.Brief), b.admitted != b.order && !acceptance.KeepsItsLimits(r.answered, l.Host.Now()):
			l.admit(r, b)
		case b.unrecorded != nil:
			l.recordShortages(r, b)
		case order.GetPrepare() != nil:
			l.prepare(r, b)
		case order.GetHold() != nil:
			l.sayWhetherPlanStands(r, b)
		case order.GetTask() != nil:
			l.solve(r, b)
		}
	}
}

// effect does I/O for a run, which then advances, unless another with the same flag is out. After an
// error it waits for the next tick.
func (l *Leader) effect(r *run, busy *bool, work func(context.Context) (then func(), err error)) {
	whatIf := r.brief().GetWhatIf()
	if *busy || whatIf && !l.whatIfEffects.Enter(r) {
		return
	}
	*busy = true
	l.Host.Go(func(ctx context.Context) func() {
		var then func()
		var err error
		if cause := machine.Catch(func() { then, err = work(ctx) }); cause != nil {
			then = func() { l.declineForPanic(r, cause) }
		}
		return func() {
			*busy = false
			switch {
			case r.over:
			case err == nil:
				then()
			case errors.Is(err, publish.ErrRunOver):
				r.leave() // The next agenda ends it.
			case !errors.Is(err, publish.ErrBaseMoved): // A new order follows.
				l.Log.Warn("cannot carry out an order", "run", r.id, "error", err)
				l.doubtStorage()
			}
			if whatIf {
				l.whatIfEffects.Leave(l.advance)
			}
			if err == nil {
				l.advance(r)
			}
		}
	})
}

// declineForPanic has the run refused, so that a bug which its orders meet costs that run alone.
func (l *Leader) declineForPanic(r *run, cause error) {
	l.Log.Error("an instruction caused a panic", "run", r.id, "cause", cause)
	for _, b := range r.branches {
		b.finished, b.withdrawn = nil, b.withdrawn || b.order.Epoch != l.epoch
		l.stopSolving(b)
		l.respond(b, b.order, &pb.Report{Body: &pb.Report_Decline{Decline: &pb.Decline{}}})
	}
}

// leave forgets what was read for a run that the store no longer has.
func (r *run) leave() {
	r.joined, r.admitted = false, nil
	for _, b := range r.branches {
		b.finished = nil
	}
}

// respond sends a reply, unless its order has been replaced or its epoch is over.
func (l *Leader) respond(b *branch, order *pb.Instruction, reply *pb.Report) {
	if order == b.order && order.Epoch == l.epoch {
		reply.Epoch, reply.Sequence = order.Epoch, order.Sequence
		b.reply = reply
		l.Send(reply)
	}
}

func (l *Leader) join(r *run, b *branch) {
	instruction, brief := b.order, b.order.GetOrder().Brief
	decline := func(cause pb.Decline_Cause) func() {
		return func() {
			l.respond(b, instruction, &pb.Report{Body: &pb.Report_Decline{Decline: &pb.Decline{Cause: cause}}})
		}
	}
	// Even a what-if would use consents that may have been withdrawn since a backup. It is spared the read once that is settled.
	confirmed := brief.GetWhatIf() && l.confirmation.given
	l.effect(r, &r.writing, func(ctx context.Context) (func(), error) {
		if !confirmed {
			if unconfirmed, err := publish.FilesUnconfirmed(ctx, l.Area.Store); err != nil || unconfirmed {
				return decline(pb.Decline_CAUSE_FILES_UNCONFIRMED), err
			}
		}
		results, err := joinRun(ctx, l.Area, instruction.GetOrder())
		if errors.Is(err, store.ErrFull) {
			return decline(pb.Decline_CAUSE_STORE_FULL), nil
		}
		return func() {
			r.joined, r.inputsKey, r.results = true, participant.InputsKey(brief), results
		}, err
	})
}

// jobID names a job by its content, so that the name outlives a leader of either group. The time
// allowed is left out: a new coordinator that repeats a round has less of it.
func jobID(order *pb.Order, files []byte) string {
	task := proto.CloneOf(order.GetTask())
	task.SearchSeconds = 0
	sum := sha256.Sum256(store.Record("", task).Value)
	return fmt.Sprintf("%s/%x", InputsName(order.Brief, files), sum[:12])
}

// InputsName is the name under which a worker keeps a run's model. It covers the whole brief, or else a coordinator
// could show a narrower one to be admitted, and be answered from the model of limits that have been withdrawn.
// It covers the digest of the files too, since a restored gateway may copy other ones for the same brief.
func InputsName(brief *pb.Brief, files []byte) string {
	return fmt.Sprintf("%s/%d-%.12x", brief.Run, brief.BaseVersion, sha256.Sum256(slices.Concat(store.Record("", brief).Value, files)))
}

// jobOf names what the workers are offered. Two branches may have the same task, and each has it solved.
func jobOf(result *records.Result) string { return fmt.Sprintf("%s/%d", result.Job, result.Branch) }

// solve answers a task from the stored results, or has a worker solve it.
func (l *Leader) solve(r *run, b *branch) {
	instruction, order := b.order, b.order.GetOrder()
	if b.solving != nil && b.solving.Epoch == instruction.Epoch && b.solving.Round == order.Round {
		return
	}
	if objection := acceptance.CheckTask(l.Name, order.Brief, order.GetTask()); objection != nil {
		l.declineTask(r, b, objection)
		return
	}
	wanted := &records.Result{
		Job: jobID(order, r.files), Epoch: instruction.Epoch, Branch: order.Branch, Round: order.Round, BaseVersion: order.Brief.BaseVersion,
	}
	if result := r.resultFor(wanted); result != nil {
		// A job of an earlier epoch stays: a new coordinator that is repeating old rounds will soon want it.
		if b.solving.GetEpoch() == instruction.Epoch {
			l.stopSolving(b)
		}
		l.sendAnswer(r, b, result.Answer)
		return
	}
	from := order.GetTask().FromState
	holder := slices.IndexFunc(r.branches, func(other *branch) bool { return other.lastState.id == from })
	switch {
	case order.GetTask().GetAppraise().GetRecall() && r.indexOf(from) >= 0:
		l.stopSolving(b)
		l.sendAnswer(r, b, acceptance.Recalled(r.results[r.indexOf(from)].Answer))
	case acceptance.IsAlternative(order.GetTask()) && r.answered.GetAlternatives() >= acceptance.MostAlternatives:
		l.stopSolving(b)
		l.sendAnswer(r, b, &pb.Answer{Status: pb.Answer_STATUS_NO_ALTERNATIVE})
	case b.solving.GetJob() == wanted.Job:
		b.solving = wanted
	case from == 0:
		l.offer(r, b, wanted, nil)
	case holder >= 0:
		l.offer(r, b, wanted, r.branches[holder].lastState.state)
	default:
		l.fetchState(r, b, from)
	}
}

// resultFor returns the result of the same round, or a solution of the same task for an earlier
// epoch. A task that comes again in the same epoch is solved again, as its sender intends.
func (r *run) resultFor(wanted *records.Result) *records.Result {
	for _, result := range slices.Backward(r.results) {
		same := result.Epoch == wanted.Epoch && result.Branch == wanted.Branch && result.Round == wanted.Round
		reusable := result.Epoch < wanted.Epoch && result.Answer.Status == pb.Answer_STATUS_SOLVED
		if result.Job == wanted.Job && (same || reusable) {
			return result
		}
	}
	return nil
}

func (l *Leader) offer(r *run, b *branch, wanted *records.Result, state []byte) {
	order := b.order.GetOrder()
	if i := r.indexOf(order.GetTask().FromState); i >= 0 {
		used := r.results[i]
		r.results = append(slices.Delete(r.results, i, i+1), used)
	}
	b.solving = wanted
	l.pool.Offer(b.pooled, &pb.Job{Id: jobOf(wanted), Run: r.id, Inputs: InputsName(order.Brief, r.files), Task: order.GetTask(), State: state})
	l.pool.Dispatch()
}

func (r *run) indexOf(state uint64) int {
	return slices.IndexFunc(r.results, func(result *records.Result) bool { return result.Answer.State == state })
}

// fetchState asks the store even for a state that this leader has never heard of. Only a leader
// that has not been replaced gets a reply, and so only such a one can call a state lost.
func (l *Leader) fetchState(r *run, b *branch, id uint64) {
	instruction := b.order
	l.stopSolving(b)
	l.effect(r, &b.busy, func(ctx context.Context) (func(), error) {
		var state []byte
		var found bool
		err := store.Read(ctx, l.Area.Store, store.Has(stateKey(r.id, id), &found), store.Bytes(stateKey(r.id, id), &state))
		if found {
			return func() { b.lastState = namedState{id, state} }, err
		}
		lost := &pb.Report{Body: &pb.Report_Answer{Answer: &pb.Answer{Status: pb.Answer_STATUS_STATE_LOST}}}
		return func() { l.respond(b, instruction, lost) }, err
	})
}

// finish takes a worker's result for the job on offer.
func (l *Leader) finish(r *run, b *branch, request *pb.FinishJobRequest) {
	result := b.solving
	result.Answer, result.HasPlan = knownFields(request.Answer), len(request.PlanJson) > 0
	result.Answer.State = l.Random() | 1 // Never 0. A counter or a hash would leak information.
	b.finished = &outcome{result: result, state: request.State, planJSON: request.PlanJson, failure: request.Failure}
	b.solving = nil
	l.advance(r)
}

// knownFields copies an answer without the fields that the border's schema lacks. Protobuf would
// otherwise carry across whatever a worker put there.
func knownFields(answer *pb.Answer) *pb.Answer {
	known := &pb.Answer{}
	if answer != nil {
		known = proto.CloneOf(answer)
	}
	known.ProtoReflect().SetUnknown(nil)
	return known
}

// keep stores a result. The answer crosses afterwards, so any later leader can honour its state.
func (l *Leader) keep(r *run, b *branch) {
	if r.writing {
		return
	}
	finished, expired := b.finished, expiredResults(r.results, b.number(), r.statesInUse())
	answered := acceptance.WithAnswer(r.answered, finished.result.Answer)
	if acceptance.IsAlternative(b.order.GetOrder().GetTask()) || finished.result.Answer.ResidualChange != nil && !r.consent.offers {
		answered.Alternatives++ // The order may since have been replaced.
	}
	l.effect(r, &r.writing, func(ctx context.Context) (func(), error) {
		err := finished.save(ctx, l.Area.Store, r.id, expired, acceptance.Entry(answered))
		return func() {
			r.results = slices.DeleteFunc(r.results, func(result *records.Result) bool { return slices.Contains(expired, result) })
			r.results, r.answered = append(r.results, finished.result), answered
			b.finished, b.lastState = nil, namedState{finished.result.Answer.State, finished.state}
		}, err
	})
}
