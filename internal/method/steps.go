package method

import (
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// No load may be shed for the sake of a store's final level. In a run that continues a version such a level has a price,
// and no one price suits every outlet and every neighbour. So as soon as that may shed load, the run leaves its first step for
// two others: with the levels free, and then with them priced and each area shedding no more than it did then. If time is short or
// those fail, one step with shedding made dear finds an agreement that is safe, but may not be the cheapest.
// Nothing else is ever published: a run that can end neither way is refused.
//
// An area whose shedding may not show in its prices asks for the steps in every such run, and for any other its prices decide. So the
// coordinator is never told who sheds. Each area finds its caps in its own state. journal/shedding-across-borders.md and
// journal/a-safe-step-for-shedding.md have the options and the measurements.

const (
	firstStep      = pb.Task_STEP_UNSPECIFIED
	dearShedding   = pb.Task_STEP_DEAR_SHEDDING
	freeLevels     = pb.Task_STEP_FREE_LEVELS
	cappedShedding = pb.Task_STEP_CAPPED_SHEDDING

	// scarcityPerMWh is the price that border.proto gives, less the error that an end price may have.
	scarcityPerMWh = 900 * (1 - agreedShare)

	// These steps make do with such a share of the time, if others are to follow.
	dearStepShare, freeStepShare = 0.25, 0.4
	// A step is counted on only if there is time for so many rounds, and so many calls to a slow area.
	roundsAStep, slowCallsAStep = 40, 12
)

// steps is the part of a run's state that lasts from one of its negotiations to the next.
type steps struct {
	Now pb.Task_Step
	// ScarcityPrice is for a MW and a period.
	ScarcityPrice float64
	// Wanted has what each area has said. HasLevels says that some area has levels that may give way.
	Wanted    []pb.Answer_Steps
	HasLevels bool
	// Earlier is a checkpoint of the run as the latest step before that with free levels ended. It may have no agreement.
	Earlier     []byte
	EarlierStep pb.Task_Step
	// By area: the states of the plans to fall back on, which are those with dear shedding, and of those with free levels.
	EarlierStates, FreeStates []uint64
	// FreeUntil is the time left at which the step with free levels ends, or 0 until it has begun.
	// FreeAgreed is how long the run took to its first agreement in that step.
	FreeUntil, FreeAgreed time.Duration
	// UsersTime is the user's limit on the search, or negative. It ends that step too, but only once it has converged.
	UsersTime time.Duration
}

func newSteps(grid *pb.Grid) steps {
	return steps{ScarcityPrice: scarcityPerMWh * grid.GetPeriodMinutes() / 60, Wanted: make([]pb.Answer_Steps, len(grid.GetAreas()))}
}

// address has a task that would start with nothing start from the plan that gives the area's caps.
func (s *steps) address(area int, task *pb.Task) {
	if task.Step = s.Now; s.Now == cappedShedding && task.FromState == 0 {
		task.FromState = s.FreeStates[area]
	}
}

func (r *Run) noteForSteps(area int, task *pb.Task, answer *pb.Answer) {
	s := &r.Steps
	s.Wanted[area], s.HasLevels = max(s.Wanted[area], answer.GetSteps()), s.HasLevels || answer.GetHasLevels()
	if s.Now == cappedShedding && answer.GetStatus() == pb.Answer_STATUS_STATE_LOST && task.GetFromState() == s.FreeStates[area] {
		r.enter(freeLevels) // The run is about to start over, and the caps are gone.
	}
}

func (s *steps) statesInUse(area int) (states []uint64) {
	if s.canFallBack() {
		states = append(states, s.EarlierStates[area])
	}
	if s.Now == cappedShedding {
		states = append(states, s.FreeStates[area])
	}
	return states
}

func (s *steps) canFallBack() bool { return len(s.EarlierStates) > 0 }

// safeStepCameFirst holds while the two steps that may find a cheaper agreement are still to be tried.
func (s *steps) safeStepCameFirst() bool { return s.Now == dearShedding && s.FreeUntil == 0 }

// mayShedForLevel reports whether the first step's agreement is unsafe.
func (r *Run) mayShedForLevel() bool {
	return r.stepsAreCertain() || r.Equilibrium != nil && r.wantsSteps(r.Equilibrium.Market, func(a *area) bool {
		return slices.ContainsFunc(r.Best.EndPrices[a.Index].Flatten(), r.Steps.isScarce)
	})
}

func (s *steps) isScarce(price float64) bool { return price >= s.ScarcityPrice }

// stepsAreCertain holds if pricing has shown that already, so that the first step need not go on.
func (r *Run) stepsAreCertain() bool {
	return r.Equilibrium != nil && r.showsScarcity(r.Equilibrium.Market)
}

// showsScarcity goes by the multipliers. They miss load that is shed in place of a start, which only the end prices show.
func (r *Run) showsScarcity(m *market) bool {
	return r.wantsSteps(m, func(a *area) bool {
		onTies := a.Curve.Multipliers[:min(a.Ties, len(a.Curve.Multipliers))]
		return slices.ContainsFunc(onTies.Flatten(), func(paid float64) bool { return r.Steps.isScarce(-paid) })
	})
}

func (r *Run) wantsSteps(m *market, isScarce func(*area) bool) bool {
	return r.Steps.Now == firstStep && r.Steps.HasLevels && m.some(func(a *area) bool {
		wanted := r.Steps.Wanted[a.Index]
		return wanted > pb.Answer_STEPS_AT_SCARCITY || wanted == pb.Answer_STEPS_AT_SCARCITY && isScarce(a)
	})
}

func (r *Run) affordsTwoSteps() bool {
	return r.Budget.affords(2*roundsAStep) && r.Budget.spare() > 2*slowCallsAStep*r.Budget.dearCall()
}

// yieldsToNextStep reports whether the search for a better agreement must end for the sake of the later steps.
func (r *Run) yieldsToNextStep() bool {
	b, usersTime := r.Budget, r.Steps.UsersTime
	return r.hasAgreement() && (r.Steps.Now == freeLevels && (b.Left < r.Steps.FreeUntil || 0 <= usersTime && usersTime <= b.elapsed() && r.converged()) ||
		r.Steps.safeStepCameFirst() && (r.converged() || b.elapsed() > b.part(dearStepShare)) || r.stepsAreCertain())
}

// stepsLeftOut is empty unless the run has had to end with the safe step. It follows the word "because".
func (r *Run) stepsLeftOut() string {
	if r.Steps.Now == dearShedding {
		return "the run counted shedding as dearer than it is, so that none serves a store's final level, and could not finish at its true price"
	}
	return ""
}

// conclude takes up a negotiation whose branches have all ended.
func (r *Run) conclude(main *branch) {
	s := &r.Steps
	if s.Now != freeLevels { // Its prices are of no use.
		r.appraise(main)
	}
	switch failed := r.Failure != nil || r.Best == nil; {
	case len(r.Branches) > 0:
	case failed || s.Now == freeLevels && !r.converged(): // What that sheds would be no cap to trust.
		r.giveUpStep()
	case s.Now == freeLevels:
		s.FreeStates, s.FreeAgreed = r.Best.States, r.Budget.FirstAgreement
		r.beginStep(cappedShedding)
	case r.mayShedForLevel():
		r.goOnFrom(nil)
	case s.safeStepCameFirst() && r.Budget.spare() > 0:
		r.goOnFrom(r.Best.States)
	}
}

// goOnFrom begins the steps that follow this one. The states are those of its agreement, if that is safe to fall back on.
func (r *Run) goOnFrom(states []uint64) {
	s := &r.Steps
	s.Earlier, s.EarlierStates = nil, nil
	s.Earlier, s.EarlierStates = r.smallCheckpoint(), states
	s.EarlierStep = s.Now
	if s.Now == firstStep && !r.affordsTwoSteps() {
		r.beginStep(dearShedding)
	} else {
		r.beginStep(freeLevels)
	}
}

// giveUpStep turns to the safe step if that is still to be tried, and otherwise to its agreement.
func (r *Run) giveUpStep() {
	switch s := &r.Steps; {
	case s.Now == firstStep:
	case s.Now != dearShedding && s.EarlierStep == firstStep:
		r.Failure = nil
		r.beginStep(dearShedding)
	case s.canFallBack():
		r.fallBack()
	}
}

// leaveVainStep ends a step that has no agreement, and would find one that is unsafe or too late.
func (r *Run) leaveVainStep() {
	s, left := &r.Steps, r.Budget.Left
	isLate := s.Now == freeLevels && left < s.FreeUntil || s.Now == cappedShedding && left < s.FreeUntil/2 && r.Budget.spare() > 2*s.FreeAgreed
	switch {
	case r.Failure != nil || r.hasAgreed():
	case isLate && s.EarlierStep == firstStep:
		r.beginStep(dearShedding)
	case r.showsScarcity(r.Branches[0].Market) && !r.affordsTwoSteps():
		s.Now, r.Equilibrium = dearShedding, nil // Pricing goes on from where it is.
		r.reprice()
		r.advance()
	case r.stepsAreCertain() && r.Equilibrium.Converged:
		stopAll(r.Branches)
		r.Branches, r.Best = nil, nil
		r.goOnFrom(nil)
	}
}

func (r *Run) beginStep(step pb.Task_Step) {
	r.enter(step)
	r.startOver()
	r.Repricing = true
	r.advance()
}

// enter goes back to the earlier step's prices. Whatever a poor agreement with free levels sheds would be allowed in the
// last step. So it must converge whatever the user's limits on the search, and has no preference for the base version's
// flows. Its own prices may be nearly zero, and are no measure of its gap.
func (r *Run) enter(step pb.Task_Step) {
	first := r.Steps.earlier()
	r.Steps.Now, r.Settings, r.Equilibrium, r.Base, r.Budget.FirstAgreement = step, first.Settings, first.Equilibrium, first.Base, 0
	r.Base.Fell, r.Base.Held, r.Base.Repaired = false, false, false
	if s := &r.Settings.Improve; step == freeLevels {
		r.Steps.UsersTime = s.MostTime
		s.MostTime, s.WideGap, s.GoodEnoughMoney, r.Base.FlowsMW = -1, s.StandardGap, first.standardGap(), nil
		r.Steps.FreeUntil = r.Budget.Left - time.Duration(freeStepShare*float64(r.Budget.spare()))
	}
	r.link()
}

// abandonLateSteps keeps the reserve of time for publishing the earlier agreement, unless a better one is ready.
func (r *Run) abandonLateSteps() {
	if !r.Steps.canFallBack() || len(r.Branches) == 0 || r.Budget.spare() > 0 {
		return
	}
	if isReady := !r.isAmidSteps() && !r.Withholds(); !isReady {
		r.fallBack()
	}
}

// fallBack ends the run on the earlier agreement, but for the record of what has been done since.
func (r *Run) fallBack() {
	stopAll(r.Branches)
	first := r.Steps.earlier()
	first.trace, first.Round, first.Solves, first.Twins, first.Budget = r.trace, r.Round, r.Solves, r.Twins, r.Budget
	*r = *first
	r.link()
}

func (s *steps) earlier() *Run {
	r, err := Restore(s.Earlier)
	if err != nil {
		panic(fmt.Sprintf("method: cannot read the run's own earlier step: %v", err))
	}
	return r
}
