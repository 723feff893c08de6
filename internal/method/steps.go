package method

import (
	"fmt"
	"math"
	"slices"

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

func (s *steps) note(area int, task *pb.Task, answer *pb.Answer) {
	s.Wanted[area], s.HasLevels = max(s.Wanted[area], answer.GetSteps()), s.HasLevels || answer.GetHasLevels()
	if s.Now == cappedShedding && answer.GetStatus() == pb.Answer_STATUS_STATE_LOST && task.GetFromState() == s.FreeStates[area] {
		s.Now = freeLevels // The run is about to start over, and the caps are gone.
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
	return r.Steps.Now == firstStep && r.Steps.HasLevels && slices.ContainsFunc(r.Equilibrium.Market.Areas, func(a *area) bool {
		wanted := r.Steps.Wanted[a.Index]
		return wanted == pb.Answer_STEPS_ALWAYS || wanted == pb.Answer_STEPS_AT_SCARCITY && r.isScarce(a)
	})
}

// isScarce takes pricing's own price for an end price that is not known.
func (r *Run) isScarce(a *area) bool {
	for i, row := range r.Best.EndPrices[a.Index] {
		for t, price := range row {
			if math.IsNaN(price) {
				price = -a.Curve.Multipliers[i][t]
			}
			if price >= r.Steps.ScarcityPrice {
				return true
			}
		}
	}
	return false
}

// stepsLeftOut is empty unless the run ends on a first agreement that needs the others. It follows the word "because".
func (r *Run) stepsLeftOut() string {
	if !r.needsSteps() {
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
	case s.Now == freeLevels: // The first step's prices are nearer to the last one's.
		s.FreeStates, r.Equilibrium = r.Best.States, s.first().Equilibrium
		r.beginStep(cappedShedding)
	case r.needsSteps() && r.Budget.spare() > 0:
		s.First, s.FirstStates = r.smallCheckpoint(), r.Best.States
		r.beginStep(freeLevels)
	}
}

// beginStep lets the base version's flows be considered afresh, since they may suit this problem and not the one before.
func (r *Run) beginStep(step pb.Task_Step) {
	r.Steps.Now, r.Budget.FirstAgreement = step, 0
	r.Base.Fell, r.Base.Held, r.Base.Repaired = false, false, false
	r.link()
	r.startOver()
	r.Repricing = true
	r.advance()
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
