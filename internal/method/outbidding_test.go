package method

import (
	"strings"
	"testing"
)

func TestACertificateThatRestsOnAPriceIsOutbidAsFarAsTheSolverCopes(t *testing.T) {
	for _, failsAbove := range []float64{0, 1e6} {
		m := newTrial(t, 1)
		hub, east := m.traders["hub"], m.traders["east"]
		hub.relaxedMW, hub.committedMW, east.relaxedMW, east.committedMW = -200, -200, 150, 150
		east.cannotIgnoreCosts, east.failsAbove = true, failsAbove
		m.watch = func() {
			if m.main().outbidding() {
				var err error
				if m.run, err = Restore(m.run.Checkpoint()); err != nil {
					t.Fatal(err)
				}
			}
		}
		_, failure := m.play()
		if failure == nil || !strings.Contains(failure.Reason, "not ruled out, since the solver of east") {
			t.Fatalf("the failure is %v", failure)
		}
		highest := east.tasks[len(east.tasks)-1].GetTypicalPrice()
		if failsAbove == 0 && highest*certifyingPrices < largestNumber || failsAbove > 0 && highest < failsAbove {
			t.Errorf("with a solver that fails above %g, the last typical price was %g", failsAbove, highest)
		}
		if last := hub.tasks[len(hub.tasks)-1]; last.GetTypicalPrice() > 2*hub.price {
			t.Errorf("an area that had given a proof was sent %v", last)
		}
	}
}

func TestACertificateStillRefusesTheRunIfASolverHangsAtAHigherPrice(t *testing.T) {
	m := newTrial(t, 1)
	hub, east := m.traders["hub"], m.traders["east"]
	hub.relaxedMW, hub.committedMW, east.relaxedMW, east.committedMW = -200, -200, 150, 150
	east.cannotIgnoreCosts = true
	m.answers = func(Call) bool { return !m.main().outbidding() }
	if _, failure := m.playUntilDeadline(); failure == nil || !strings.Contains(failure.Reason, "not ruled out") {
		t.Errorf("after %v the failure is %v", m.now, failure)
	}
}
