package method

import (
	"math"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// sharpeningTrial has quick areas, and calls `then` before each event of the stage.
func sharpeningTrial(t *testing.T, then func(*trial)) *trial {
	m, entered := newTrial(t, 1), false
	for _, a := range m.traders {
		a.takes = each(time.Second / 4)
	}
	m.watch = func() {
		if m.in(sharpenStage) {
			entered = true
			then(m)
		}
	}
	t.Cleanup(func() {
		if !entered {
			t.Error("the prices were never sharpened")
		}
	})
	return m
}

func TestSharpeningGoesOnFromACheckpoint(t *testing.T) {
	m := sharpeningTrial(t, func(m *trial) {
		var err error
		if m.run, err = Restore(m.run.Checkpoint()); err != nil {
			t.Fatal(err)
		}
	})
	if got := m.version().Prices["east-hub"].Middle[0]; math.Abs(got-30) > sharpShare*30 {
		t.Errorf("the price is %g", got)
	}
}

func TestARunDoesWithoutSharpPricesIfAnAreaHangsAtThem(t *testing.T) {
	m := sharpeningTrial(t, func(*trial) {})
	m.answers = func(call Call) bool { return call.Area != "hub" || !m.in(sharpenStage) }
	m.agree(200, 100, 15)
}

func TestARunDoesWithoutSharpPricesIfASolverFailsAtThem(t *testing.T) {
	m := sharpeningTrial(t, func(*trial) {})
	m.answers = func(call Call) bool {
		if call.Area != "hub" || !m.in(sharpenStage) {
			return true
		}
		if err := m.run.Receive(call.CallName, &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}, trialDeadline-m.now); err != nil {
			t.Fatal(err)
		}
		return false
	}
	m.agree(200, 100, 15)
}
