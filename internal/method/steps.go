package method

import (
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// No load may be shed for the sake of a store's final level. In a run that continues a version such a level has a price,
// and no one price suits every outlet and every neighbour. So where the first agreement may shed load, the run negotiates
// twice more: with the levels free, and then with them priced and each area shedding no more than it did then.
//
// That is decided by the end prices and by what the areas' files are like, so the coordinator never learns who sheds. Each
// area finds its caps in its own state. journal/shedding-across-borders.md has the options and the measurements.

const (
	firstStep      = pb.Task_STEP_UNSPECIFIED
	freeLevels     = pb.Task_STEP_FREE_LEVELS
	cappedShedding = pb.Task_STEP_CAPPED_SHEDDING

	// scarcityPerMWh is the price that border.proto gives, less the error that an end price may have.
	scarcityPerMWh = 900 * (1 - agreedShare)

	// Once it has an agreement, each of the first two steps makes do with such a share of the time that is left to the steps.
	firstStepShare, freeStepShare = 0.25, 0.4
)

// steps is the part of a run's state that lasts from one of its negotiations to the next.
type steps struct {
	Now pb.Task_Step
	// ScarcityPrice is for a MW and a period.
	ScarcityPrice float64
	// Wanted has what each area has said. HasLevels says that some area has levels that may give way.
	Wanted    []pb.Answer_Steps
	HasLevels bool
	// First is a checkpoint of the run as its first step ended. That is published if the last cannot be.
	First []byte
	// By area: the states of the plans with which the first two steps ended.
	FirstStates, FreeStates []uint64
	// FreeUntil is the time left at which the step with free levels ends. CutShort says that it had not converged by then.
	FreeUntil time.Duration
	CutShort  bool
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
	if s.Now != firstStep {
		states = append(states, s.FirstStates[area])
	}
	if s.Now == cappedShedding {
		states = append(states, s.FreeStates[area])
	}
	return states
}

// needsSteps reports whether the agreement of a first step may shed load for a level.
func (r *Run) needsSteps() bool {
	return r.stepsAreCertain() || r.wantsSteps(func(a *area) bool {
		return slices.ContainsFunc(r.Best.EndPrices[a.Index].Flatten(), func(price float64) bool { return price >= r.Steps.ScarcityPrice })
	})
}

// stepsAreCertain holds if pricing has shown that already, so that a better first agreement would be of no use.
func (r *Run) stepsAreCertain() bool {
	return r.wantsSteps(func(a *area) bool {
		return slices.ContainsFunc(a.Curve.Multipliers[:a.Ties].Flatten(), func(paid float64) bool { return -paid >= r.Steps.ScarcityPrice })
	})
}

func (r *Run) wantsSteps(isScarce func(*area) bool) bool {
	return r.Steps.Now == firstStep && r.Steps.HasLevels && r.Equilibrium.Market.some(func(a *area) bool {
		wanted := r.Steps.Wanted[a.Index]
		return wanted == pb.Answer_STEPS_ALWAYS || wanted == pb.Answer_STEPS_AT_SCARCITY && isScarce(a)
	})
}

// yieldsToNextStep reports whether the search for a better agreement must end for the sake of the later steps.
func (r *Run) yieldsToNextStep() bool {
	b := r.Budget
	return r.hasAgreement() && (r.Steps.Now == freeLevels && b.Left < r.Steps.FreeUntil ||
		r.stepsAreCertain() && (r.converged() || b.elapsed() > b.part(firstStepShare)))
}

// stepsLeftOut is empty unless the run has had to do without a step that it needs, or part of one. It follows the word "because".
func (r *Run) stepsLeftOut() string {
	if !r.needsSteps() && !r.Steps.CutShort {
		return ""
	}
	return "the run could not finish checking that no load is shed for the sake of a store's final level"
}

// conclude takes up a negotiation whose branches have all ended.
func (r *Run) conclude(main *branch) {
	s := &r.Steps
	if s.Now != freeLevels { // Its prices are of no use.
		r.appraise(main)
	}
	switch failed := r.Failure != nil || r.Best == nil; {
	case len(r.Branches) > 0 || failed && s.Now == firstStep:
	case failed:
		r.returnToFirstStep()
	case s.Now == freeLevels:
		s.FreeStates, s.CutShort = r.Best.States, !r.converged()
		r.beginStep(cappedShedding)
	case r.needsSteps() && r.Budget.spare() > 0:
		s.First, s.FirstStates = r.smallCheckpoint(), r.Best.States
		r.beginStep(freeLevels)
	}
}

func (r *Run) beginStep(step pb.Task_Step) {
	r.enter(step)
	r.startOver()
	r.Repricing = true
	r.advance()
}

// enter goes back to the first step's prices. Whatever a poor agreement with free levels sheds would be allowed in the
// last step. So the user's limits on the search do not hold for it, and nor does the preference for the base version's
// flows. Its own prices may be nearly zero, and are no measure of its gap.
func (r *Run) enter(step pb.Task_Step) {
	first := r.Steps.first()
	r.Steps.Now, r.Settings, r.Equilibrium, r.Base, r.Budget.FirstAgreement = step, first.Settings, first.Equilibrium, first.Base, 0
	r.Base.Fell, r.Base.Held, r.Base.Repaired = false, false, false
	if s := &r.Settings.Improve; step == freeLevels {
		s.MostTime, s.WideGap, s.GoodEnoughMoney, r.Base.FlowsMW = -1, s.StandardGap, first.standardGap(), nil
		r.Steps.FreeUntil = r.Budget.Left - time.Duration(freeStepShare*float64(r.Budget.spare()))
	}
	r.link()
}

// abandonLateSteps keeps the reserve of time for publishing the first agreement, unless the last is ready.
func (r *Run) abandonLateSteps() {
	if r.Steps.Now == firstStep || len(r.Branches) == 0 || r.Budget.spare() > 0 {
		return
	}
	if isReady := r.Steps.Now == cappedShedding && r.hasAgreed() && !r.Withholds(); !isReady {
		r.returnToFirstStep()
	}
}

// returnToFirstStep ends the run as that step did, but for the record of what has been done since.
func (r *Run) returnToFirstStep() {
	stopAll(r.Branches)
	first := r.Steps.first()
	first.trace, first.Round, first.Solves, first.Twins, first.Budget = r.trace, r.Round, r.Solves, r.Twins, r.Budget
	*r = *first
	r.link()
}

func (s *steps) first() *Run {
	r, err := Restore(s.First)
	if err != nil {
		panic(fmt.Sprintf("method: cannot read the run's own first step: %v", err))
	}
	return r
}
