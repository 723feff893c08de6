package method

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// No load may be shed for the sake of a store's final level. In a run that continues a version such a level has a price,
// and no one price suits every outlet and every neighbour. So as soon as that may shed load, the run leaves its first step for
// two others: with the levels free, and then with them priced and each area shedding no more than it did then. If time is short or
// those fail, one step with shedding made dear finds an agreement that is safe, but may not be the cheapest.
//
// That is decided by the end prices and by what the areas' files are like, so the coordinator never learns who sheds. Each
// area finds its caps in its own state. journal/shedding-across-borders.md has the options and the measurements.

const (
	firstStep      = pb.Task_STEP_UNSPECIFIED
	dearShedding   = pb.Task_STEP_DEAR_SHEDDING
	freeLevels     = pb.Task_STEP_FREE_LEVELS
	cappedShedding = pb.Task_STEP_CAPPED_SHEDDING

	// scarcityPerMWh is the price that border.proto gives, less the error that an end price may have.
	scarcityPerMWh = 900 * (1 - agreedShare)
	// highInTypicalPrices is what an import must be worth before it is suspected of relieving shed load behind a line.
	highInTypicalPrices = 3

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
	// BasePrice is the base version's typical price, or 0. Scarcity in most periods raises the run's own, and would hide behind it.
	BasePrice float64
	// Wanted has what each area has said. HasLevels says that some area has levels that may give way.
	Wanted    []pb.Answer_Steps
	HasLevels bool
	// Earlier is a checkpoint of the run as the latest step before that with free levels ended. It may have no agreement.
	Earlier     []byte
	EarlierStep pb.Task_Step
	// By area: the states of that agreement's plans, and of those with free levels.
	EarlierStates, FreeStates []uint64
	// FreeUntil is the time left at which the step with free levels ends, or 0 until it has begun. CutShort says that it had not converged by then.
	// FreeAgreed is how long the run took to its first agreement in that step.
	FreeUntil, FreeAgreed time.Duration
	CutShort              bool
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

// needsSteps reports whether further steps should follow this one's agreement.
func (r *Run) needsSteps() bool {
	if r.Steps.Now != firstStep {
		return r.Steps.Now == dearShedding && r.Steps.FreeUntil == 0
	}
	return r.stepsAreCertain() || r.Equilibrium != nil && r.wantsSteps(r.Equilibrium.Market, func(a *area) bool {
		least := r.tellingPrice(r.Equilibrium.Market, a)
		return slices.ContainsFunc(r.Best.EndPrices[a.Index].Flatten(), func(price float64) bool { return price >= least })
	})
}

// tellingPrice is the least end price that may come from shed load in the area.
func (r *Run) tellingPrice(m *market, a *area) float64 {
	if r.Steps.Wanted[a.Index] == pb.Answer_STEPS_AT_HIGH_PRICES && m.TypicalPrice > 0 {
		return min(r.Steps.ScarcityPrice, highInTypicalPrices*min(m.TypicalPrice, cmp.Or(r.Steps.BasePrice, m.TypicalPrice)))
	}
	return r.Steps.ScarcityPrice
}

// stepsAreCertain holds if pricing has shown that already, so that the first step need not go on.
func (r *Run) stepsAreCertain() bool {
	return r.Equilibrium != nil && r.showsScarcity(r.Equilibrium.Market)
}

// showsScarcity trusts multipliers less than end prices, which they are far from where a tie is full. But an engine may state none.
func (r *Run) showsScarcity(m *market) bool {
	return r.wantsSteps(m, func(a *area) bool {
		least, onTies := r.Steps.ScarcityPrice, a.Curve.Multipliers[:min(a.Ties, len(a.Curve.Multipliers))]
		if a.IntegerOnly {
			least = r.tellingPrice(m, a)
		}
		return slices.ContainsFunc(onTies.Flatten(), func(paid float64) bool { return -paid >= least })
	})
}

func (r *Run) wantsSteps(m *market, isScarce func(*area) bool) bool {
	return r.Steps.Now == firstStep && r.Steps.HasLevels && m.some(func(a *area) bool {
		wanted := r.Steps.Wanted[a.Index]
		return wanted == pb.Answer_STEPS_ALWAYS || wanted != pb.Answer_STEPS_UNSPECIFIED && isScarce(a)
	})
}

func (r *Run) affordsTwoSteps() bool {
	return r.Budget.affords(2*roundsAStep) && r.Budget.spare() > 2*slowCallsAStep*r.Budget.dearCall()
}

// yieldsToNextStep reports whether the search for a better agreement must end for the sake of the later steps.
func (r *Run) yieldsToNextStep() bool {
	b := r.Budget
	return r.hasAgreement() && (r.Steps.Now == freeLevels && b.Left < r.Steps.FreeUntil ||
		r.Steps.Now == dearShedding && r.needsSteps() && (r.converged() || b.elapsed() > b.part(dearStepShare)) || r.stepsAreCertain())
}

// stepsLeftOut is empty unless the run has had to do without a step that it needs, or part of one. It follows the word "because".
func (r *Run) stepsLeftOut() string {
	switch {
	case r.Steps.Now == dearShedding:
		return "the run counted shedding as dearer than it is, so that none serves a store's final level, and could not finish at its true price"
	case r.needsSteps() || r.Steps.CutShort:
		return "the run could not finish checking that no load is shed for the sake of a store's final level"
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
	case failed:
		r.giveUpStep()
	case s.Now == freeLevels:
		s.FreeStates, s.CutShort, s.FreeAgreed = r.Best.States, !r.converged(), r.Budget.FirstAgreement
		r.beginStep(cappedShedding)
	case r.needsSteps() && r.Budget.spare() > 0:
		r.goOnFrom(r.Best.States)
	}
}

// goOnFrom begins the steps that follow this one, whose agreement has those states, if it has one.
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

// giveUpStep turns to the safe step if that is still to be tried, and otherwise to any earlier agreement.
func (r *Run) giveUpStep() {
	switch s := &r.Steps; {
	case s.Now == firstStep:
	case s.Now != dearShedding && s.EarlierStep == firstStep && r.Budget.spare() > 0:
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
// last step. So the user's limits on the search do not hold for it, and nor does the preference for the base version's
// flows. Its own prices may be nearly zero, and are no measure of its gap.
func (r *Run) enter(step pb.Task_Step) {
	first := r.Steps.earlier()
	r.Steps.Now, r.Settings, r.Equilibrium, r.Base, r.Budget.FirstAgreement = step, first.Settings, first.Equilibrium, first.Base, 0
	r.Base.Fell, r.Base.Held, r.Base.Repaired = false, false, false
	if s := &r.Settings.Improve; step == freeLevels {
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
