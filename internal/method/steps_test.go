package method

import (
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// A steppedTrial has a store at the hub, and notes the step in which each state was made.
type steppedTrial struct {
	*trial
	stepOf map[uint64]pb.Task_Step // the hub's
	taken  []pb.Task_Step
}

var allSteps = []pb.Task_Step{firstStep, pricedLevels, freeLevels, cappedShedding}

func inEveryAnswer(*pb.Task) bool { return true }
func inNoAnswer(*pb.Task) bool    { return false }
func inPlans(task *pb.Task) bool  { return task.GetConfirm() != nil || task.GetKeep() != nil }

// withSteps has an east that sheds load in its answers to some tasks.
func withSteps(t *testing.T, sheds func(*pb.Task) bool) *steppedTrial {
	m := &steppedTrial{trial: newTrial(t, 1), stepOf: map[uint64]pb.Task_Step{}}
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		step := call.Task.Step
		if m.taken = slices.Compact(append(m.taken, step)); call.Area == "east" && step == pricedLevels && sheds(call.Task) {
			answer.WantedStep = freeLevels
		}
		if call.Area == "hub" {
			if m.stepOf[answer.State] = step; step == firstStep {
				answer.WantedStep = pricedLevels
			}
			if from := m.stepOf[call.Task.FromState]; step == cappedShedding && (call.Task.FromState == 0 || from != freeLevels && from != cappedShedding) {
				t.Errorf("round %d leads back to no plan with free levels", call.Round)
			}
		}
		return answer
	}
	return m
}

// wantPublished wants the agreement of the last of these steps.
func (m *steppedTrial) wantPublished(taken ...pb.Task_Step) *Agreement {
	m.t.Helper()
	agreement := m.version()
	if got := m.stepOf[agreement.States["hub"]]; got != taken[len(taken)-1] || !slices.Equal(m.taken, taken) || agreement.NoGapBound != "" {
		m.t.Errorf("it published %v after %v with the note %q, want %v", got, m.taken, agreement.NoGapBound, taken)
	}
	return agreement
}

func TestOnlyAnAgreementThatShedsIsFollowedByMoreSteps(t *testing.T) {
	withSteps(t, inPlans).wantPublished(allSteps...)

	ordinary, without := withSteps(t, inNoAnswer), newTrial(t, 1)
	ordinary.wantPublished(firstStep, pricedLevels)
	if without.version(); ordinary.run.Round != without.run.Round {
		t.Errorf("an ordinary run took %d rounds, and %d without stores", ordinary.run.Round, without.run.Round)
	}
}

func TestSheddingAtTheConvergedPricesSparesTheFirstAgreement(t *testing.T) {
	m := withSteps(t, inEveryAnswer)
	m.wantPublished(allSteps...)
	if slices.ContainsFunc(m.traders["east"].tasks, func(task *pb.Task) bool { return task.Step == pricedLevels && task.GetConfirm() != nil }) {
		t.Error("east confirmed a plan that could not be published")
	}
}

func TestAKeptPlanIsPublishedOnlyOnceItsAreaHasBeenAskedAboutTheSteps(t *testing.T) {
	base := newTrial(t, 1).version()
	calm := withSteps(t, inNoAnswer)
	rounds := calm.withTheSameFiles().follow(base).negotiatingRounds()
	if !sameFlows(base, calm.version()) || rounds != 2 {
		t.Errorf("an unchanged update took %d rounds, or moved its flows", rounds)
	}
	scarce := withSteps(t, inPlans)
	scarce.withTheSameFiles().follow(base)
	scarce.wantPublished(allSteps...)
}

func TestNothingIsPublishedUntilTheLastStepHasAgreed(t *testing.T) {
	for _, step := range []pb.Task_Step{freeLevels, cappedShedding} {
		m := withSteps(t, inPlans)
		m.answers = func(call Call) bool {
			if m.run.OwesSteps() && m.run.SettleForBest() {
				t.Fatalf("it settled in %v", call.Task.Step)
			}
			return call.Task.Step != step
		}
		if agreement, _ := m.playUntilDeadline(); agreement != nil || !m.run.OwesSteps() {
			t.Errorf("after %v it has %v", m.taken, agreement)
		}
	}
}

func TestShortOfTimeAnAgreementThatShedsDoesNotReplaceOneThatIsSafe(t *testing.T) {
	for call, taken := range map[time.Duration][]pb.Task_Step{time.Second: allSteps, trialDeadline / 75: allSteps[:2]} {
		var m *steppedTrial
		m = withSteps(t, func(task *pb.Task) bool { return inPlans(task) && m.run.Best != nil })
		m.traders["east"].lumpLoss, m.traders["east"].luckySeed = 1e4, new(uint32(1))
		for _, a := range m.traders {
			a.takes = each(call)
		}
		m.wantPublished(taken...)
	}
}

func TestCapsAreNotTakenFromAnAgreementThatHasNotConverged(t *testing.T) {
	for loss, isGross := range map[float64]bool{1e3: false, 1e4: true} {
		m := withSteps(t, inPlans)
		m.answers = func(call Call) bool {
			if m.traders["east"].lumpLoss = 0; call.Task.Step != freeLevels {
				return true
			}
			m.traders["east"].lumpLoss = loss
			return !m.run.hasAgreement()
		}
		if agreement, _ := m.playUntilDeadline(); (agreement == nil) != isGross || slices.Contains(m.taken, cappedShedding) == isGross {
			t.Errorf("with a loss of %g it took %v", loss, m.taken)
		}
	}
}

func TestTheUsersTimeEndsTheStepWithFreeLevelsOnlyOnceItHasConverged(t *testing.T) {
	for loss, isGross := range map[float64]bool{1e3: false, 1e4: true} {
		m, searched := withSteps(t, inPlans), false
		m.withoutImproving().traders["east"].lumpLoss = loss
		m.answers = func(call Call) bool {
			searched = searched || call.Task.Step == freeLevels && m.run.hasAgreement()
			return true
		}
		if m.wantPublished(allSteps...); searched != isGross {
			t.Errorf("with a loss of %g, searched is %v", loss, searched)
		}
	}
}

func TestLostCapsAreFoundAgain(t *testing.T) {
	m := withSteps(t, inPlans)
	gateway, lostBelow := m.border, uint64(0)
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		if answer = gateway(call, answer); call.Area != "hub" || call.Task.Step != cappedShedding {
			return answer
		}
		if lostBelow == 0 && call.Task.GetFix() != nil {
			lostBelow = answer.State
		}
		if call.Task.FromState < lostBelow {
			return &pb.Answer{Status: pb.Answer_STATUS_STATE_LOST}
		}
		return answer
	}
	m.wantPublished(slices.Concat(allSteps, allSteps[2:])...)
}

func TestTheStepsOutlastAnyCheckpoint(t *testing.T) {
	for name, checkpoint := range map[string]func(*Run) []byte{"whole": (*Run).Checkpoint, "small": (*Run).smallCheckpoint} {
		t.Run(name, func(t *testing.T) {
			m := withSteps(t, inPlans)
			restored := map[[2]int]bool{}
			m.answers = func(call Call) bool {
				if at := [2]int{int(call.Task.Step), int(public(m.main().Stage))}; !restored[at] {
					restored[at] = true
					var err error
					if m.run, err = Restore(checkpoint(m.run)); err != nil {
						t.Fatal(err)
					}
					return false
				}
				return true
			}
			m.wantPublished(allSteps...)
		})
	}
}

func TestTheStepsLeaveAHeldAreaAlone(t *testing.T) {
	base := newTrial(t, 1).version()
	m := withSteps(t, inPlans)
	m.followHolding(base, "west")
	agreement := m.wantPublished(allSteps...)
	if calls := len(m.traders["west"].tasks); calls > 0 || !slices.Equal(agreement.Flows[1].Mw, base.Flows[1].Mw) {
		t.Errorf("it had %d calls, and its flows %v became %v", calls, base.Flows[1].Mw, agreement.Flows[1].Mw)
	}
}
