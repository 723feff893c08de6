package method

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// A held area answers on the spot, so an attempt in which only it is called takes no time at all.
func TestAnAreaMayBeHeldBesideEngines(t *testing.T) {
	m := engineTrial(t, 4*time.Second, "hub", "east")
	m.grid.Ties[1].LimitMw, m.grid.Ties[1].ReverseLimitMw = []float64{100, 100}, []float64{-100, -100}
	m.traders["east"].lumpLoss = 5000
	m.watch = func() {
		if m.run.Equilibrium != nil { // So whole units cost more than the plans had shown.
			m.traders["east"].lumpLoss = 20_000
		}
	}
	m.run = New(Problem{Grid: m.grid, Held: []string{"west"}})
	if m.agree(200, 100, 3*nearMW); m.run.Search.Scouts < 1 || m.run.Attempts+m.run.Search.Scouts > 100 {
		t.Errorf("it made %d attempts, and scouted %d times", m.run.Attempts, m.run.Search.Scouts)
	}
}

func TestAnAreaThatMisstatesItsKindOfSolverIsStillCalled(t *testing.T) {
	for name, plansOnly := range map[string]func(task *pb.Task, hasConfirmed bool) bool{
		"in a bound":      func(task *pb.Task, _ bool) bool { return task.GetBound() != nil },
		"in a later plan": func(task *pb.Task, hasConfirmed bool) bool { return task.GetPlan() == nil || !hasConfirmed },
	} {
		m := newTrial(t, 1)
		m.traders["east"].integerOnly = name == "in a later plan"
		for m.run.Attempts < 3 {
			calls := m.run.Calls()
			if len(calls) == 0 {
				t.Fatalf("%s: the run has ended: %v", name, m.run.Failure)
			}
			call := calls[0]
			answer := m.traders[call.Area].reply(call.Task)
			if call.Area == "east" {
				if answer.PlansOnly = plansOnly(call.Task, m.traders["east"].calls("confirm") > 0); call.Task.GetConfirm() != nil {
					answer.Status = pb.Answer_STATUS_NOT_CONFIRMED
				}
			}
			if m.run.Receive(call.CallName, answer, trialDeadline) != nil {
				_ = m.run.Receive(call.CallName, &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}, trialDeadline)
			}
		}
	}
}

// mute is a stage that neither ends nor calls anybody.
type mute struct{ stage }

func (mute) step(*branch) event { return pending }

func TestAStageThatCallsNobodyEndsItsRun(t *testing.T) {
	for _, agreed := range []bool{false, true} {
		m := wasteful(t, 99)
		m.run.Settings.Improve.MostTime = time.Minute
		m.watch = func() {
			if main := m.main(); (m.run.Best != nil) == agreed {
				main.Stage = mute{main.Stage}
			}
		}
		agreement, failure := m.play()
		if (agreement != nil) != agreed || !agreed && failure.Refusal != pb.Run_REFUSAL_COORDINATOR_FAILED {
			t.Errorf("got %v and %v", agreement, failure)
		}
	}
}
