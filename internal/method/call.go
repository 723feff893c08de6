package method

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	// No honest answer holds a larger number, and sums of smaller ones cannot overflow.
	largestNumber = 1e18
	// Exports may pass a tie's limit by a solver's tolerance.
	limitSlackMW = 0.005
	// In the joint dispatch they have this much room as well.
	dispatchRoomMW = 0.5
	// An area whose solver fails this often in a row fails the run.
	mostFailures = 3
)

// Calls returns the open calls, by branch and then in the grid's order of areas.
func (r *Run) Calls() []Call {
	var calls []Call
	for _, b := range r.Branches {
		for i, name := range r.Names {
			if open := b.Calls[i]; open != nil {
				calls = append(calls, Call{CallName{name, b.Number, open.Round}, open.Task.task})
			}
		}
	}
	return calls
}

// Receive takes the answer to a call, `left` before the deadline. An answer that is out of turn,
// replayed, wrongly sized or not finite gives an error and changes nothing.
func (r *Run) Receive(name CallName, answer *pb.Answer, left time.Duration) error {
	b, a := r.find(name)
	if b == nil {
		return fmt.Errorf("round %d is not open for this area", name.Round)
	}
	open, answer := b.Calls[a.Index], r.atHeldFlows(a, answer)
	if err := b.Market.check(a, open.Task.task, answer); err != nil {
		return err
	}

	r.setClock(left)
	delete(b.Calls, a.Index)
	if b.Tracing != nil {
		b.Tracing.WaitedFor = name.Area
	}
	if r.noteSource(a, open.Task.task, answer, open.Left-left) {
		r.advance()
		return nil
	}
	if answer.GetStatus() != pb.Answer_STATUS_STATE_LOST && !answer.GetNoSolverCall() && !open.Task.task.GetAppraise().GetRecall() {
		r.Solves[a.Index]++
		// A side branch's call may have waited for a worker, and an offer is as much work as dozens of other calls.
		// An appraisal must not change the pace that the next run inherits.
		if b.isMain() && !behindTwin(answer) && open.Task.task.GetOffer() == nil && open.Task.task.GetAlternative() == nil && !tightens(open.Task.task) && !is[*appraising](b.Stage) {
			r.Budget.record(a.Index, open.Task.task, open.Left-left)
		}
	}
	r.noteForSteps(a, open.Task.task, answer)
	r.noteWork(b, a, open.Task.task, answer)
	b.receive(a, open, answer)
	r.advance()
	return nil
}

// receive hands an answer to whatever asked for it. The first few tasks are those that the run can do without, so no failure counts.
func (b *branch) receive(a *area, open *call, answer *pb.Answer) {
	r, task, status, name := b.run, open.Task.task, answer.GetStatus(), b.run.Names[a.Index]
	solved := status == pb.Answer_STATUS_SOLVED
	if awaitsChoice(task) {
		a = new(*a)
	}
	if solved && (len(answer.GetEndPrices()) > 0 || answer.GetPricesKeptBack()) {
		a.Stated = statement{answer.GetState(), b.Market.readEndPrices(a, answer), answer.GetPricesKeptBack()}
	}
	switch {
	case task.GetAppraise().GetRecall():
		r.Best.noteRecall(b.Market, a, answer)
	case appraises(task):
		b.Stage.learn(b, a, task, answer)
	case tightens(task):
		if solved && !answer.GetPlansOnly() {
			r.noteUnavoidable(a.Index, min(answer.GetResidual(), task.GetBound().GetAttainedResidual()))
		}
	case status == pb.Answer_STATUS_STATE_LOST:
		r.startOver()
	case task.ExpectedResidual != nil && !solved && status != pb.Answer_STATUS_NOT_CONFIRMED:
		b.Stage.learn(b, a, task, &pb.Answer{}) // Nothing else in it has been checked.
	case task.InBand && !solved && status != pb.Answer_STATUS_NOT_CONFIRMED:
		r.giveUpBand(b, a)
	case b.outbidding() && !solved:
		b.Certificate.Failed = true
	case status == pb.Answer_STATUS_PLANS_ONLY:
		r.noteRise(a, task, &pb.Answer{TypicalPrice: answer.GetTypicalPrice()}) // Nothing else in it has been checked.
		if b.noteKind(a, task, answer) {
			r.startOver()
		}
	case status == pb.Answer_STATUS_BAD_INPUT:
		r.Failure = &Failure{pb.Run_REFUSAL_BAD_INPUT, "the files of " + name + " are unusable", []string{name}}
	case status == pb.Answer_STATUS_INFEASIBLE:
		r.Failure = r.blame(a, task, &Failure{pb.Run_REFUSAL_NO_AGREEMENT, "no agreement exists: " + name + " has no schedule at any flows", []string{name}})
	case !solved && status != pb.Answer_STATUS_NOT_CONFIRMED:
		b.retry(a, open)
	case task.GetCheck() != nil:
		a.Lines.Overloaded = answer.GetShortfall()
	case task.GetCertify() != nil: // The area's plan stays as it is.
		b.Certificate.learn(a, answer)
	default:
		if a.State = answer.GetState(); task.GetPrice() != nil && !task.InBand || task.GetPlan() != nil {
			a.Alternatives, a.Descends = answer.GetAlternatives(), answer.GetDescends()
		}
		r.noteRise(a, task, answer)
		a.noteResidual(task, answer)
		b.noteKind(a, task, answer)
		b.learn(a, task, answer)
		b.noteBand(a, task, answer)
	}
}

// learn leaves a plan to the plan stage, in whatever stage it was made. Only the task decides that, since an
// answer can change what kind of area this is. A probe only corrects a twin, and is nobody's plan.
func (b *branch) learn(a *area, task *pb.Task, answer *pb.Answer) {
	s := b.Stage
	if plan := task.GetPlan(); plan != nil && !plan.Probe {
		s = &planning{}
	}
	s.learn(b, a, task, answer)
}

// find returns the branch and the area that have the call open, or nil.
func (r *Run) find(name CallName) (*branch, *area) {
	index := slices.Index(r.Names, name.Area)
	for _, b := range r.Branches {
		if open := b.Calls[index]; b.Number == name.Branch && open != nil && open.Round == name.Round {
			return b, b.Market.Areas[index]
		}
	}
	return nil, nil
}

// retry asks for the same task again, in a round of its own.
func (b *branch) retry(a *area, failed *call) {
	if name := b.run.Names[a.Index]; failed.Failures+1 >= mostFailures {
		if b.run.hasAgreement() { // The area's gateway has the plan that it confirmed.
			endRun(b)
			return
		}
		b.run.Failure = b.run.blame(a, failed.Task.task, &Failure{pb.Run_REFUSAL_AREA_FAILED, "the solver of " + name + " keeps failing", []string{name}})
		return
	}
	b.beginRound(failed.Task.task)
	b.Calls[a.Index] = &call{Round: b.Round, Task: failed.Task, Left: b.run.Budget.Left, Failures: failed.Failures + 1}
}

// check trusts nothing about an answer.
func (m *market) check(a *area, task *pb.Task, answer *pb.Answer) error {
	switch answer.GetStatus() {
	case pb.Answer_STATUS_BAD_INPUT, pb.Answer_STATUS_SOLVER_FAILED, pb.Answer_STATUS_STATE_LOST,
		pb.Answer_STATUS_INFEASIBLE, pb.Answer_STATUS_HAS_TWIN, pb.Answer_STATUS_TWIN_FAILED:
		return nil
	case pb.Answer_STATUS_PLANS_ONLY:
		if task.GetPlan() != nil || task.GetConfirm() != nil || task.GetBound() != nil || task.GetCertify() != nil || task.GetAlternative() != nil {
			return errors.New("status: every area can answer this task")
		}
		return checkNumbers("typical_price", []float64{answer.GetTypicalPrice()}, 1, true)
	case pb.Answer_STATUS_NO_ALTERNATIVE:
		if task.ExpectedResidual == nil {
			return errors.New("status: the task asked for no alternative")
		}
		return nil
	case pb.Answer_STATUS_SOLVED:
	case pb.Answer_STATUS_NOT_CONFIRMED:
		if task.GetConfirm() == nil && task.GetKeep() == nil && task.GetPlan() == nil {
			return errors.New("status: the task asked for no confirmation")
		}
	default:
		return errors.New("status: unknown")
	}

	periods, marketFlows := m.coupling.Periods, len(a.Ends)-a.Ties
	size, kind, thevenin := len(a.Ends)*periods, KindOf(task), marketFlows*marketFlows
	if len(answer.GetThevenin()) > thevenin { // Its lines go in or out of service.
		thevenin *= periods
	}
	hasExports := !slices.Contains([]string{"bound", "certify", "survey", "check", "offer", "appraise"}, kind)
	if entries := len(answer.GetShortfall()); entries != 0 && entries != periods {
		return fmt.Errorf("shortfall: has %d entries for %d periods", entries, periods)
	}
	if answer.GetResidual() < 0 && !answer.GetPlansOnly() {
		return errors.New("residual: is negative")
	}
	knownPrices := slices.DeleteFunc(slices.Clone(answer.GetEndPrices()), math.IsNaN) // The area need not know them all.
	unknown := make([]float64, len(answer.GetEndPrices())-len(knownPrices))
	if err := errors.Join(
		checkNumbers("end_prices", append(knownPrices, unknown...), size, len(answer.GetEndPrices()) > 0),
		checkNumbers("exports_mw", answer.GetExportsMw(), size, hasExports),
		checkNumbers("relaxed_exports_mw", answer.GetRelaxedExportsMw(), size, kind == "plan" || task.GetKeep().GetTerms() != nil),
		checkNumbers("multipliers", answer.GetMultipliers(), size, hasExports && kind != "alternative" && !awaitsChoice(task)),
		checkNumbers("thevenin", answer.GetThevenin(), thevenin, kind == "survey" && len(answer.GetThevenin()) > 0),
		checkNumbers("offered_mw", answer.GetOfferedMw(), len(task.GetOffer().GetShifts()), len(answer.GetOfferedMw()) > 0),
		checkNumbers("residual_change", []float64{answer.GetResidualChange()}, 1, true),
		checkNumbers("least_change", []float64{answer.GetLeastChange()}, 1, true),
		checkNumbers("residual", []float64{answer.GetResidual()}, 1, true),
		checkNumbers("typical_price", []float64{answer.GetTypicalPrice()}, 1, true),
		checkNumbers("base_mva", []float64{answer.GetBaseMva()}, 1, true),
		checkNumbers("excess_mw", []float64{answer.GetExcessMw()}, 1, true),
	); err != nil {
		return err
	}
	if kind == "dispatch" {
		return m.checkLimits(a, answer.GetExportsMw(), limitSlackMW+dispatchRoomMW)
	}
	return cmp.Or(m.checkLimits(a, answer.GetExportsMw(), limitSlackMW), m.checkLimits(a, answer.GetRelaxedExportsMw(), limitSlackMW))
}

// checkLimits lets a market flow pass its nominal limit by what the area's ties carry. Early in a run, an honest
// area may pass far more than any real flow between ties that have no limit.
func (m *market) checkLimits(a *area, exportsMW []float64, roomMW float64) error {
	periods, onTiesMW := m.coupling.Periods, make([]float64, m.coupling.Periods)
	for n, export := range exportsMW {
		end, t := a.Ends[n/periods], n%periods
		tie, flow, slackMW := m.coupling.Ties[end.Tie], end.Sign*export, roomMW
		if tie.Market { // These rows follow those of the ties.
			slackMW += onTiesMW[t]
		} else {
			onTiesMW[t] += math.Abs(flow)
		}
		if flow < tie.LowMW[t]-slackMW || flow > tie.HighMW[t]+slackMW {
			return fmt.Errorf("exports_mw: beyond the limit of %s", tie.Name)
		}
	}
	return nil
}

func checkNumbers(field string, values []float64, size int, due bool) error {
	if !due {
		size = 0
	}
	if len(values) != size {
		return fmt.Errorf("%s: has %d numbers instead of %d", field, len(values), size)
	}
	if slices.ContainsFunc(values, func(v float64) bool { return !(math.Abs(v) < largestNumber) }) {
		return fmt.Errorf("%s: is not finite", field)
	}
	return nil
}
