package method

import (
	"cmp"
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
)

// A stage is one part of the method. Its type holds all the state that only it needs.
type stage interface {
	name() stageName
	// step opens the next round and returns pending, or returns the event that ends the stage. It is
	// called whenever no call is open.
	step(b *branch) event
	// learn takes in an answer to one of the stage's own calls.
	learn(b *branch, a *area, task *pb.Task, answer *pb.Answer)
}

type stageName int

const (
	anyStage      stageName = iota
	surveyStage             // learn the reactances that the loop law needs
	quoteStage              // find the money scale
	keepStage               // see whether the base version is still good enough
	priceStage              // find prices at which the areas' convex relaxations agree
	planStage               // have the slow areas solve their whole problems
	probeStage              // have engines correct their approximate twins
	fixStage                // fix the units on or off, a few at a time
	tradeStage              // have areas choose their unit commitments in turn, against the others' offers
	settleStage             // bring the flows together with every unit fixed
	confirmStage            // close what is left, and have each area validate its plan
	appraiseStage           // have each area state the marginal costs of its plan, once the others have ended the run
)

type event int

const (
	pending    event = iota // the stage goes on
	started                 // the run is new, or has started over
	finished                // the stage has done what it is for
	needsPlans              // the slow areas must be heard, or the base version's flows need new plans
	slowed                  // an area has turned slow
	declined                // no area makes an offer
	strained                // an area has closed a mismatch dearly, and a slow one may do it for less
	stuck                   // these unit commitments cannot be brought to agree
)

// A transition leads to a new stage, or ends the branch if `to` returns nil.
type transition struct {
	from stageName
	on   event
	when func(*branch) bool
	to   func(*branch) stage
}

// transitions is the whole course of a run. The first row that fits is taken.
var transitions = []transition{
	{anyStage, started, needsSurvey, startSurveying},
	{anyStage, started, knowsNoPrices, startQuoting},
	{anyStage, started, opensWithBase, startKeeping},
	{anyStage, started, always, startPricing},

	{quoteStage, finished, always, startPricing},

	{keepStage, finished, keptCheaply, endRun},
	{keepStage, finished, always, negotiate},
	{keepStage, needsPlans, twinsAreUntried, negotiate},
	{keepStage, needsPlans, always, startHolding},
	{keepStage, stuck, always, negotiate},

	{priceStage, needsPlans, always, startPlanning},
	{priceStage, finished, needsProbe, startProbing},
	{priceStage, finished, baseMayStand, startKeeping},
	{priceStage, finished, always, startAttempt},

	{planStage, finished, always, startPricing},

	{probeStage, finished, always, startPricing},

	{fixStage, slowed, (*branch).isMain, interruptAttempt},
	{fixStage, slowed, always, endBranch},
	{fixStage, finished, always, startSettling},

	{tradeStage, declined, always, startDiving},
	{tradeStage, finished, always, confirmTrades},

	{settleStage, finished, always, startConfirming},

	{confirmStage, finished, keptCheaply, endRun},
	{confirmStage, finished, holding, negotiate},
	{confirmStage, finished, firmTargetsWereDear, priceWithoutTwins},
	{confirmStage, finished, onlyTwins, endRun},
	{confirmStage, finished, worthSettlingAgain, startSettlingAgain},
	{confirmStage, finished, goodEnough, endRun},
	{confirmStage, finished, worthAnotherAttempt, startMoreAttempts},
	{confirmStage, finished, always, endBranch},
	{confirmStage, strained, always, startRelieving},
	{confirmStage, stuck, holding, negotiate},
	{confirmStage, stuck, twinsHaveFailed, priceWithoutTwins},
	{confirmStage, stuck, mayRepairBase, startRepairing},

	{anyStage, stuck, worthAnotherAttempt, startMoreAttempts},
	{anyStage, stuck, always, endBranch},

	{appraiseStage, finished, always, endRun},
}

func always(*branch) bool { return true }

// endBranch ends the run too if this is its main branch, since the others may be waiting for a worker.
func endBranch(b *branch) stage {
	if b.isMain() {
		return endRun(b)
	}
	return nil
}

func endRun(b *branch) stage {
	stopAll(b.run.Branches)
	return nil
}

// next returns the stage that follows an event, or nil if the branch is over.
func next(b *branch, e event) stage {
	for _, row := range transitions {
		if row.on == e && (row.from == anyStage || row.from == b.Stage.name()) && row.when(b) {
			return row.to(b)
		}
	}
	panic(fmt.Sprintf("method: stage %d has no transition for event %d", b.Stage.name(), e))
}

// public is the stage as a client is told it.
func (s stageName) public() pb.Progress_Stage {
	return cmp.Or(map[stageName]pb.Progress_Stage{
		fixStage: pb.Progress_STAGE_FIX, tradeStage: pb.Progress_STAGE_FIX, settleStage: pb.Progress_STAGE_SETTLE,
		confirmStage: pb.Progress_STAGE_CONFIRM, appraiseStage: pb.Progress_STAGE_CONFIRM,
	}[s], pb.Progress_STAGE_PRICE)
}

// publicStage returns to pricing only if the run has had to start over. So holding the base version's flows
// counts as pricing, and taking up the prices again after an attempt counts as committing.
func (r *Run) publicStage() pb.Progress_Stage {
	main := r.Branches[0]
	switch stage := main.Stage.name().public(); {
	case stage != pb.Progress_STAGE_PRICE && !holding(main):
		return stage
	case r.Attempts > 0 || r.Repricing:
		return pb.Progress_STAGE_FIX
	}
	return pb.Progress_STAGE_PRICE
}
