package method

import (
	"fmt"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// No load may be shed for the sake of a store's final level. In a run that continues a version such a level has a price,
// and no one price suits every outlet and every neighbour. So in a grid with such levels, the first agreement is published only
// if no plan sheds. Otherwise two steps follow: with the levels free, and then with them priced and each area shedding no more than
// it did then. Nothing else is ever published, so a run that has no time for them is refused.
//
// An area asks for a step, and says nothing else. It finds its caps in its own state. journal/load-before-levels.md has the options
// and the measurements.

const (
	firstStep      = pb.Task_STEP_UNSPECIFIED
	pricedLevels   = pb.Task_STEP_PRICED_LEVELS
	freeLevels     = pb.Task_STEP_FREE_LEVELS
	cappedShedding = pb.Task_STEP_CAPPED_SHEDDING

	// The search with free levels makes do with this share of the time.
	freeStepShare = 0.4
	// A step is counted on only if there is time for so many rounds, and so many calls to a slow area.
	roundsAStep, slowCallsAStep = 40, 12
)

// steps is the part of a run's state that lasts from one of its negotiations to the next.
type steps struct {
	Now pb.Task_Step
	// Unsafe has, by area, the states of plans that shed, or that were made before it was asked to say so.
	Unsafe [][]uint64
	// Earlier is a checkpoint of the run as the step with priced levels ended.
	Earlier []byte
	// FreeStates are those of the plans with free levels, by area.
	FreeStates []uint64
	// FreeUntil is the time left at which the search with free levels ends.
	FreeUntil time.Duration
	// UsersTime is the user's limit on the search, or negative. It ends that search too.
	UsersTime time.Duration
}

// address has a task that would start with nothing start from the plan that gives the area's caps.
func (s *steps) address(area int, task *pb.Task) {
	if task.Step = s.Now; s.Now == cappedShedding && task.FromState == 0 {
		task.FromState = s.FreeStates[area]
	}
}

func (r *Run) noteForSteps(a *area, task *pb.Task, answer *pb.Answer) {
	s, wanted := &r.Steps, answer.GetWantedStep()
	if s.Now == firstStep && wanted != firstStep {
		s.Now = pricedLevels // The problem is the same, so the run goes on.
	}
	a.WantsFreeLevels = wanted == freeLevels || a.WantsFreeLevels && len(answer.GetExportsMw()) == 0
	hasPlan := answer.GetStatus() == pb.Answer_STATUS_SOLVED && (task.GetConfirm() != nil || task.GetKeep() != nil || task.GetPlan() != nil)
	// Every area has been heard before there is an agreement, so no later one can turn out to have levels.
	wasNotAsked := task.GetStep() == firstStep && wanted == firstStep && (s.Now == pricedLevels || r.Best == nil)
	if hasPlan && (wanted == freeLevels || wasNotAsked) {
		s.Unsafe[a.Index] = append(s.Unsafe[a.Index], answer.GetState())
	}
	if s.Now == cappedShedding && answer.GetStatus() == pb.Answer_STATUS_STATE_LOST && task.GetFromState() == s.FreeStates[a.Index] {
		r.enter(freeLevels) // The run is about to start over, and the caps are gone.
	}
}

func (s *steps) statesInUse(area int) []uint64 {
	if s.Now == cappedShedding {
		return []uint64{s.FreeStates[area]}
	}
	return nil
}

func (s *steps) isUnsafe(area int, state uint64) bool {
	return s.Now == pricedLevels && slices.Contains(s.Unsafe[area], state)
}

func (s *steps) mayShedForLevel(g *agreement) bool {
	for area, state := range g.States {
		if s.isUnsafe(area, state) {
			return true
		}
	}
	return false
}

// OwesSteps reports whether the run has yet to end the steps that keep load from being shed for a level.
func (r *Run) OwesSteps() bool {
	s := &r.Steps
	return s.Now == freeLevels || s.Now == cappedShedding && !r.hasAgreed() || r.Best != nil && s.mayShedForLevel(r.Best)
}

// staysSafe reports whether the run had better keep its best agreement than take up the steps for a cheaper one.
func (r *Run) staysSafe(found *agreement) bool {
	affordsSteps := r.Budget.affords(2*roundsAStep) && r.Budget.spare() > 2*slowCallsAStep*r.Budget.dearCall()
	return r.Best != nil && !affordsSteps && r.Steps.mayShedForLevel(found) && !r.Steps.mayShedForLevel(r.Best)
}

// yieldsToNextStep reports whether the search for a better agreement must end for the sake of the later steps.
func (r *Run) yieldsToNextStep() bool {
	b, s := r.Budget, &r.Steps
	isLate := s.Now == freeLevels && (b.Left < s.FreeUntil || 0 <= s.UsersTime && s.UsersTime <= b.elapsed())
	return r.hasAgreement() && (s.mayShedForLevel(r.Best) || isLate && r.converged())
}

// conclude takes up a negotiation whose branches have all ended.
func (r *Run) conclude(main *branch) {
	switch s := &r.Steps; {
	case r.Failure != nil:
	case s.Now == freeLevels && !r.converged(): // What that sheds would be no cap to trust.
		r.beginStep(freeLevels)
	case s.Now == freeLevels:
		s.FreeStates = r.Best.States
		r.beginStep(cappedShedding)
	case r.Best == nil || s.mayShedForLevel(r.Best):
		r.takeSteps()
	default:
		r.appraise(main)
	}
}

// pricesShed reports whether an area sheds even while pricing, so that an agreement with priced levels would be in vain.
func pricesShed(b *branch) bool {
	return b.run.Steps.Now == pricedLevels && !b.run.hasAgreement() && b.Market.some(func(a *area) bool { return a.WantsFreeLevels })
}

func leaveForSteps(b *branch) stage {
	m := b.Market
	b.run.Equilibrium, b.run.Best = &equilibrium{Market: m.copy(), Prices: m.prices(), ValueTraded: m.valueTraded()}, nil
	return endRun(b)
}

func (r *Run) takeSteps() {
	r.Best, r.Steps.Unsafe = nil, make([][]uint64, len(r.Names))
	r.Steps.Earlier = r.smallCheckpoint()
	r.beginStep(freeLevels)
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
	first, err := Restore(r.Steps.Earlier)
	if err != nil {
		panic(fmt.Sprintf("method: cannot read the run's own earlier step: %v", err))
	}
	if step == cappedShedding && r.Equilibrium.Market.largestPrice() > first.Equilibrium.Market.largestPrice() { // They have less far to climb.
		first.Equilibrium, first.Base.Warm = r.Equilibrium, r.Base.Warm
	}
	r.Steps.Now, r.Settings, r.Equilibrium, r.Base, r.Budget.FirstAgreement = step, first.Settings, first.Equilibrium, first.Base, 0
	r.Base.Fell, r.Base.Held, r.Base.Repaired, r.Base.Unchanged = false, false, false, false
	if s := &r.Settings.Improve; step == freeLevels {
		r.Steps.UsersTime = s.MostTime
		s.MostTime, s.WideGap, s.GoodEnoughMoney, r.Base.FlowsMW = -1, s.StandardGap, first.standardGap(), nil
		r.Steps.FreeUntil = r.Budget.Left - time.Duration(freeStepShare*float64(r.Budget.spare()))
	}
	r.link()
}
