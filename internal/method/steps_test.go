package method

import (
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

	withSteps(t, 1, pb.Answer_STEPS_AT_HIGH_PRICES, true).wantPublished(firstStep, firstStep)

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
