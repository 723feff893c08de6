package method

import (
	"fmt"
	"slices"
	"strings"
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

// withSteps has prices of about 40 times the scale of money, and an east that wants the steps as stated.
func withSteps(t *testing.T, moneyScale float64, wanted pb.Answer_Steps, hasLevels bool) *steppedTrial {
	m := &steppedTrial{trial: newTrial(t, moneyScale), stepOf: map[uint64]pb.Task_Step{}}
	m.grid.PeriodMinutes = 60
	m.run = New(Problem{Grid: m.grid})
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		if m.taken = slices.Compact(append(m.taken, call.Task.Step)); call.Area == "east" {
			answer.Steps = wanted
		}
		if call.Area == "hub" {
			answer.HasLevels, m.stepOf[answer.State] = hasLevels, call.Task.Step
			if call.Task.Step == cappedShedding && (call.Task.FromState == 0 || m.stepOf[call.Task.FromState] != freeLevels && m.stepOf[call.Task.FromState] != cappedShedding) {
				t.Errorf("round %d leads back to no plan with free levels", call.Round)
			}
		}
		return answer
	}
	return m
}

func (m *steppedTrial) wantPublished(step pb.Task_Step, taken ...pb.Task_Step) *Agreement {
	m.t.Helper()
	agreement := m.version()
	if got := m.stepOf[agreement.States["hub"]]; got != step || !slices.Equal(m.taken, taken) {
		m.t.Errorf("it published %v after %v, want %v after %v", got, m.taken, step, taken)
	}
	if warns := strings.Contains(agreement.NoGapBound, "final level"); warns != (step != cappedShedding && len(taken) > 1) {
		m.t.Errorf("its note is %q", agreement.NoGapBound)
	}
	return agreement
}

func TestOnlyAnAgreementThatMayShedForALevelIsFollowedByMoreSteps(t *testing.T) {
	all := []pb.Task_Step{firstStep, freeLevels, cappedShedding}
	withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true).wantPublished(cappedShedding, all...)
	withSteps(t, 30, pb.Answer_STEPS_AT_SCARCITY, true).wantPublished(cappedShedding, all...)
	withSteps(t, 30, pb.Answer_STEPS_UNSPECIFIED, true).wantPublished(firstStep, firstStep)
	withSteps(t, 30, pb.Answer_STEPS_ALWAYS, false).wantPublished(firstStep, firstStep)

	ordinary, without := withSteps(t, 1, pb.Answer_STEPS_AT_SCARCITY, true), newTrial(t, 1)
	ordinary.wantPublished(firstStep, firstStep)
	if without.version(); ordinary.run.Round != without.run.Round {
		t.Errorf("an ordinary run took %d rounds, and %d without stores", ordinary.run.Round, without.run.Round)
	}
}

func TestAStepThatCannotEndGivesWayToTheSafeOne(t *testing.T) {
	obstacles := map[string]func(*steppedTrial, Call) (isAnswered bool){
		"silence": func(*steppedTrial, Call) bool { return false },
		"a failure": func(m *steppedTrial, call Call) bool {
			return m.run.Receive(call.CallName, &pb.Answer{Status: pb.Answer_STATUS_INFEASIBLE}, trialDeadline-m.now) != nil
		},
	}
	for name, obstacle := range obstacles {
		for _, taken := range [][]pb.Task_Step{{firstStep, freeLevels}, {firstStep, freeLevels, cappedShedding}} {
			step := taken[len(taken)-1]
			t.Run(name+" in "+step.String(), func(t *testing.T) {
				m := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true)
				m.answers = func(call Call) bool {
					return call.Task.Step != step || !slices.Contains(m.taken, step) || obstacle(m, call)
				}
				if m.wantPublished(dearShedding, append(taken, dearShedding)...); m.now > trialDeadline*95/100 {
					t.Errorf("it published at %v", m.now)
				}
				m.agree(200, 100, 5)
			})
		}
	}
}

func TestAnAreaThatGoesDownAmidTheStepsLeavesNoUnsafeAgreement(t *testing.T) {
	m := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true)
	m.answers = func(call Call) bool {
		if call.Task.Step != firstStep && m.run.OwesSteps() && m.run.SettleForBest() {
			t.Fatalf("it settled in %v", call.Task.Step)
		}
		return true
	}
	m.wantPublished(cappedShedding, firstStep, freeLevels, cappedShedding)
}

// onceAgreed has east's finished plans state a price that pricing has not shown, and calls then once the first step has an agreement.
func onceAgreed(t *testing.T, endPrice float64, then func(*steppedTrial)) *steppedTrial {
	m := withSteps(t, 1, pb.Answer_STEPS_AT_SCARCITY, true)
	gateway := m.border
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		if answer = gateway(call, answer); call.Area == "east" && (call.Task.GetConfirm() != nil || call.Task.GetAppraise() != nil) {
			answer.EndPrices = slices.Repeat([]float64{endPrice}, int(m.grid.Periods))
		}
		return answer
	}
	m.answers = func(Call) bool {
		if m.run.hasAgreed() {
			then(m)
		}
		return true
	}
	return m
}

func TestAFirstAgreementThatMayShedForALevelIsNeverPublished(t *testing.T) {
	ends := map[string]func(*steppedTrial){
		"time runs out":      func(m *steppedTrial) { m.now = max(m.now, trialDeadline*99/100) },
		"a solver goes down": func(m *steppedTrial) { m.run.SettleForBest() },
	}
	for name, end := range ends {
		for endPrice, isSafe := range map[float64]bool{40: true, 1000: false} {
			t.Run(fmt.Sprint(name, " at ", endPrice), func(t *testing.T) {
				m := onceAgreed(t, endPrice, end)
				until := m.answers
				m.answers = func(call Call) bool { return until(call) && call.Task.Step == firstStep }
				if agreement, _ := m.playUntilDeadline(); (agreement != nil) != isSafe || m.run.OwesSteps() == isSafe {
					t.Errorf("after %v it has %v", m.taken, agreement)
				}
			})
		}
	}
	onceAgreed(t, 1000, func(*steppedTrial) {}).wantPublished(cappedShedding, firstStep, freeLevels, cappedShedding)
}

func TestCapsAreNotTakenFromAnAgreementThatHasNotConverged(t *testing.T) {
	for loss, step := range map[float64]pb.Task_Step{1e3: cappedShedding, 1e4: dearShedding} {
		m := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true)
		m.answers = func(call Call) bool {
			if m.traders["east"].lumpLoss = 0; call.Task.Step != freeLevels {
				return true
			}
			m.traders["east"].lumpLoss = loss
			return !m.run.hasAgreement()
		}
		m.wantPublished(step, firstStep, freeLevels, step)
	}
}

func TestTheUsersTimeEndsTheStepWithFreeLevelsOnlyOnceItHasConverged(t *testing.T) {
	for loss, isGross := range map[float64]bool{1e3: false, 1e4: true} {
		m, searched := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true), false
		m.withoutImproving().traders["east"].lumpLoss = loss
		m.answers = func(call Call) bool {
			searched = searched || call.Task.Step == freeLevels && m.run.hasAgreement()
			return true
		}
		if m.wantPublished(cappedShedding, firstStep, freeLevels, cappedShedding); searched != isGross {
			t.Errorf("with a loss of %g, searched is %v", loss, searched)
		}
	}
}

func TestShortOfTimeTheSafeStepComesFirstAndIsFallenBackOn(t *testing.T) {
	m := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true)
	var kept []uint64
	m.answers = func(call Call) bool {
		if call.Task.Step == firstStep {
			for i := range m.run.Budget.Paces {
				m.run.Budget.Paces[i].Counted = [2]time.Duration{trialDeadline / 60, trialDeadline / 60}
			}
		}
		if call.Task.Step != freeLevels || !slices.Contains(m.taken, freeLevels) {
			return true
		}
		kept = m.run.StatesInUse("hub")
		return !m.run.SettleForBest()
	}
	agreement := m.wantPublished(dearShedding, firstStep, dearShedding, freeLevels)
	if !slices.Contains(kept, agreement.States["hub"]) {
		t.Errorf("it published state %d, and had the area keep %v", agreement.States["hub"], kept)
	}
	m.agree(200, 100, 5)
}

func TestLostCapsAreFoundAgain(t *testing.T) {
	m := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true)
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
	m.wantPublished(cappedShedding, firstStep, freeLevels, cappedShedding, freeLevels, cappedShedding)
}

func TestTheStepsOutlastAnyCheckpoint(t *testing.T) {
	for name, checkpoint := range map[string]func(*Run) []byte{"whole": (*Run).Checkpoint, "small": (*Run).smallCheckpoint} {
		t.Run(name, func(t *testing.T) {
			m := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true)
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
			m.wantPublished(cappedShedding, firstStep, freeLevels, cappedShedding)
		})
	}
}

func TestTheStepsLeaveAHeldAreaAlone(t *testing.T) {
	base := newTrial(t, 1).version()
	m := withSteps(t, 1, pb.Answer_STEPS_ALWAYS, true)
	m.followHolding(base, "west")
	agreement := m.wantPublished(cappedShedding, firstStep, freeLevels, cappedShedding)
	if calls := len(m.traders["west"].tasks); calls > 0 || !slices.Equal(agreement.Flows[1].Mw, base.Flows[1].Mw) {
		t.Errorf("it had %d calls, and its flows %v became %v", calls, base.Flows[1].Mw, agreement.Flows[1].Mw)
	}
}
