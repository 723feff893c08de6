package admm

import (
	"math"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// edgy makes a market in which the hub needs 190 MW on each tie, and east has committed only 180.
func edgy(t *testing.T) *market {
	m := newMarket(t, 1)
	m.traders["hub"].relaxedMW, m.traders["hub"].committedMW = -190, -190
	m.traders["east"].committedMW = 180
	for _, area := range m.traders {
		area.takes = always(0)
	}
	return m
}

func (a *trader) confirmations() []*pb.Task {
	return slices.DeleteFunc(slices.Clone(a.tasks), func(task *pb.Task) bool { return task.GetKind() != pb.Task_KIND_CONFIRM })
}

func TestThePremiumRisesUntilAnAreaClosesTheGap(t *testing.T) {
	m := edgy(t)
	m.agree(195, 190, 10)
	asked := m.traders["east"].confirmations()
	if !m.traders["east"].recommitted || len(asked) < 2 || asked[1].GetPremiums()[0] <= asked[0].GetPremiums()[0] {
		t.Errorf("east was asked %d times, and recommitted: %v", len(asked), m.traders["east"].recommitted)
	}
}

// Runaway multipliers would tempt an area to export all that it can, and stale ones to stop.
func TestAnOfferHoldsTheConvergedPriceHoweverFarSettlingRanAway(t *testing.T) {
	m := edgy(t)
	m.play()
	converged := m.run.Pricing.Converged.Curves[1].Multipliers[0][0]
	for _, task := range m.traders["east"].confirmations() {
		if math.Abs(task.GetMultipliers()[0]-converged) >= task.GetPremiums()[0] {
			t.Errorf("%g ± %g leaves out %g", task.GetMultipliers()[0], task.GetPremiums()[0], converged)
		}
	}
}

func TestFlowsJumpOnlyAfterAPeriodHasGoneInACircle(t *testing.T) {
	m := edgy(t)
	m.traders["east"].stubborn = true
	m.watch = func() {
		if m.run.Committing.Passes > 1 {
			m.traders["east"].stubborn = false
		}
	}
	m.play()
	jumped := slices.IndexFunc(m.traders["east"].confirmations(), func(task *pb.Task) bool {
		return math.Abs(task.GetTargetsMw()[0]-185) > 15
	})
	if jumped < roundsBeforeJumps/2 {
		t.Errorf("the first jump came in east's call %d", jumped)
	}
}
