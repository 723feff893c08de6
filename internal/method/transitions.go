package method

import (
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
)

// A stage is one part of the method. Its type holds all the state that only it needs.
type stage interface {
	// step opens the next round and returns pending, or returns the event that ends the stage. It is
	// called whenever no call is open.
	step(b *branch) event
	// learn takes in an answer to one of the stage's own calls.
	learn(b *branch, a *area, task *pb.Task, answer *pb.Answer)
}

// is reports whether a stage is of some type.
func is[T stage](s stage) bool {
	_, same := s.(T)
	return same
}

func anyStage(stage) bool { return true }

// confirms holds for the stages that end in an agreement.
func confirms(s stage) bool {
	return is[*confirming](s) || is[*closing](s) || is[*twinClosing](s) || is[*scouting](s) || agreedByFirming(s)
}

type event int

const (
	pending    event = iota // the stage goes on
	idle                    // it has nothing to do until another branch has
	started                 // the run is new, or has started over
	finished                // the stage has done what it is for
	needsPlans              // the slow areas must be heard, or the base version's flows need new plans
	slowed                  // an area has turned slow
	declined                // no area makes an offer
	strained                // an area has closed a mismatch dearly, and a slow one may do it for less
	overtaken               // the side branches' proof has taken the place of pricing
	unclosed                // walls and bids have not brought the flows together
	sheds                   // load may be shed for a final level
	stuck                   // these unit commitments cannot be brought to agree
)

// A transition leads to a new stage, or ends the branch if `to` returns nil.
type transition struct {
	from func(stage) bool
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

	{is[*quoting], finished, always, startPricing},

	{is[*keeping], finished, keptCheaply, endRun},
	{is[*keeping], finished, always, negotiate},
	{is[*keeping], needsPlans, twinsAreUntried, negotiate},
	{is[*keeping], needsPlans, always, startHolding},
	{is[*keeping], stuck, always, negotiate},

	{is[*pricing], sheds, always, leaveForSteps},
	{is[*pricing], needsPlans, worthAnchoring, startAnchoring},
	{is[*pricing], needsPlans, always, startPlanning},
	{is[*pricing], finished, needsProbe, startProbing},
	{is[*pricing], finished, baseMayStand, startKeeping},
	{is[*pricing], finished, always, startAttempt},

	{is[*planning], finished, always, startPricing},

	{is[*probing], finished, always, startPricing},

	{is[*fixing], needsPlans, always, planAgain},
	{is[*fixing], slowed, (*branch).isMain, interruptAttempt},
	{is[*fixing], slowed, always, endBranch},
	{is[*fixing], finished, (*branch).descends, descendFromDive},
	{is[*fixing], finished, always, startSettling},

	{is[*descending], finished, always, startFirming},

	{is[*trading], declined, always, startDiving},
	{is[*trading], finished, always, startConfirming}, // Offers respect the units' limits to the MW, which settling does not.

	{is[*settling], finished, needsFirming, startFirming},
	{is[*settling], finished, always, startConfirming},
	{leftOpenByFirming, finished, always, startConfirming},

	{is[*closing], unclosed, always, startPumping},

	{confirms, finished, keptCheaply, endRun},
	{confirms, finished, holding, negotiate},
	{confirms, finished, firmTargetsWereDear, priceWithoutTwins},
	{confirms, finished, worthSettlingAgain, startSettlingAgain},
	{confirms, finished, goodEnough, endRun},
	{confirms, finished, worthAProof, startProving},
	{confirms, finished, worthAnotherAttempt, startMoreAttempts},
	{confirms, finished, always, endBranch},
	{confirms, strained, always, startRelieving},
	{confirms, stuck, holding, negotiate},
	{confirms, stuck, worthAProof, startProving},
	{confirms, stuck, twinsHaveFailed, priceWithoutTwins},
	{confirms, stuck, mayRepairBase, startRepairing},

	{is[*anchoring], finished, hasDearCalls, planBesideProof},
	{is[*anchoring], finished, always, startProving},
	{anyStage, overtaken, always, leavePricingForProof},

	{is[*proving], finished, provenGoodEnough, endRun},
	{is[*proving], finished, worthAnotherAttempt, afterProving},
	{is[*proving], finished, always, endBranch},

	{anyStage, stuck, worthAnotherAttempt, startMoreAttempts},
	{anyStage, stuck, always, endBranch},

	{is[*appraising], finished, always, endRun},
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
		if row.on == e && row.from(b.Stage) && row.when(b) {
			return row.to(b)
		}
	}
	panic(fmt.Sprintf("method: stage %T has no transition for event %d", b.Stage, e))
}

// public is a stage as a client is told it.
func public(s stage) pb.Progress_Stage {
	switch s.(type) {
	case *fixing, *descending, *trading:
		return pb.Progress_STAGE_FIX
	case *settling, *firming:
		return pb.Progress_STAGE_SETTLE
	case *confirming, *closing, *twinClosing, *scouting, *proving, *appraising:
		return pb.Progress_STAGE_CONFIRM
	}
	return pb.Progress_STAGE_PRICE
}

// publicStage returns to pricing only if the run has had to start over. So holding the base version's flows
// counts as pricing, and taking up the prices again after an attempt counts as committing.
func (r *Run) publicStage() pb.Progress_Stage {
	main := r.Branches[0]
	switch stage := public(main.Stage); {
	case stage != pb.Progress_STAGE_PRICE && (!holding(main) || is[*proving](main.Stage)):
		return stage
	case r.Attempts > 0 || r.Repricing:
		return pb.Progress_STAGE_FIX
	}
	return pb.Progress_STAGE_PRICE
}
