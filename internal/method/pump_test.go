package method

import (
	"math"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

// edgy makes a trial in which the hub needs 190 MW on each tie, and east has committed only 180.
func edgy(t *testing.T) *trial {
	m := newTrial(t, 1)
	m.traders["hub"].relaxedMW, m.traders["hub"].committedMW = -190, -190
	m.traders["east"].committedMW = 180
	for _, area := range m.traders {
		area.takes = each(0)
	}
	return m
}

func (a *trader) confirmations() (tasks []*pb.ConfirmTask) {
	for _, task := range a.tasks {
		if task.GetConfirm() != nil {
			tasks = append(tasks, task.GetConfirm())
		}
	}
	return tasks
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
	converged := m.run.Equilibrium.Market.Areas[1].Curve.Multipliers[0][0]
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
		if m.run.Attempts > 1 {
			m.traders["east"].stubborn = false
		}
	}
	m.play()
	jumped := slices.IndexFunc(m.traders["east"].confirmations(), func(task *pb.ConfirmTask) bool {
		return math.Abs(task.GetTargetsMw()[0]-185) > 15
	})
	if jumped < m.run.Settings.Confirm.RoundsBeforeJumps/2 {
		t.Errorf("the first jump came in east's call %d", jumped)
	}
}

func TestAnAreaIsAskedForDeeperSearchesUntilOneClosesTheGap(t *testing.T) {
	for name, finds := range map[string]func(*pb.ConfirmTask) bool{
		"a unit that must start eight hours sooner": func(task *pb.ConfirmTask) bool { return task.GetMarginPeriods() >= 8 },
		"a commitment that no single dive finds":    (*pb.ConfirmTask).GetThorough,
		"one that only an exact solver finds":       (*pb.ConfirmTask).GetExact,
	} {
		t.Run(name, func(t *testing.T) {
			m := edgy(t)
			m.traders["east"].finds = finds
			if m.version(); !m.traders["east"].recommitted {
				t.Error("east never changed its unit commitment")
			}
		})
	}
}

// inLargeSystem has the run believe that its ties are a small part of all the trade.
func (m *trial) inLargeSystem() *trial {
	m.watch = func() {
		if e := m.run.Equilibrium; e != nil {
			e.ValueCarried = 5e7 // That is 20,000 MW for two days.
		}
	}
	return m
}

func TestTheLastMWOfALargeSystemIsNotWorthSeveralRounds(t *testing.T) {
	m := edgy(t)
	m.traders["east"].committedMW = 189.5
	if m.inLargeSystem().version(); m.traders["east"].calls("confirm") > 1 {
		t.Errorf("east confirmed %d times", m.traders["east"].calls("confirm"))
	}
}

func TestAMissThatMovesToAFreshPeriodRaisesEveryPremium(t *testing.T) {
	m := newTrial(t, 1)
	m.play()
	b := &branch{run: m.run, Market: m.run.Equilibrium.Market.copy(), StageRounds: 4}
	c := startConfirming(b).(*confirming)
	c.MismatchMW = 100
	_, before := c.offer(b, b.Market.Areas[0])
	c.Pump.countMisses(b, [][]float64{{0, 100}, {0, 0}})
	if _, after := c.offer(b, b.Market.Areas[0]); after[0][0] < 5*before[0][0] {
		t.Errorf("the premium of the other period went from %g to %g", before[0][0], after[0][0])
	}
}

// A large system closes its periods one by one, and may be at the last of them after many rounds.
func TestJumpsStayShortWhileThePumpKeepsClosingPeriods(t *testing.T) {
	m := newTrial(t, 1)
	m.play()
	longestMW := func(narrowedAt int) (longest float64) {
		for round := range uint32(20) {
			b := &branch{run: m.run, Market: m.run.Equilibrium.Market.copy(), StageRounds: 30, Round: round}
			p := startPump(b)
			for _, a := range b.Market.Areas {
				a.Latest.ExportsMW = a.Terms.ExportsMW.Map(func(i, t int) float64 { return a.Terms.ExportsMW[i][t] })
			}
			b.Market.Areas[0].Latest.ExportsMW[0][0]++
			p.Misses[0], p.Fewest, p.NarrowedAt = b.StageRounds-1, 1, narrowedAt
			before := b.Market.FlowsMW
			p.stroke(b)
			longest = max(longest, b.Market.FlowsMW.Minus(before).Largest())
		}
		return longest
	}
	if closing, circling := longestMW(28), longestMW(1); closing > 3.001 || circling < 10 {
		t.Errorf("for 1 MW the flows moved by %g MW, and by %g MW once no period had closed for long", closing, circling)
	}
}
