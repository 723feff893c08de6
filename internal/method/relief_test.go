package method

import "testing"

func TestWithNoTimeForImprovingOnlyReliefDelaysTheFirstAgreement(t *testing.T) {
	for _, day := range []day{slowScarceDay, slowLumpyDay} {
		for seed := range uint64(40) {
			settings := DefaultSettings()
			settings.Improve.MostTime = 0
			grid, fleets := day.study(seed)
			m, late := day.trial(t, Problem{Grid: grid, Settings: settings}, fleets), false
			m.watch = func() { late = late || m.run.canPublish() && !m.in(is[*appraising]) && !m.run.relieving() }
			if m.playUntilDeadline(); late {
				t.Errorf("with seed %d the run called an area although it had an agreement", seed)
			}
		}
	}
}

// About one run in a hundred needs relief.
func TestAReliefThatIsNotAnsweredEndsInItsOwnTime(t *testing.T) {
	for seed := range uint64(600) {
		grid, fleets := slowScarceDay.study(seed)
		m, relieving := slowScarceDay.trial(t, Problem{Grid: grid}, fleets), false
		m.answers = func(Call) bool {
			relieving = relieving || m.main().Attempt.Relieved && m.run.Best != nil
			return !relieving
		}
		if untilAppraisal(m); relieving {
			if m.now > m.run.Budget.FirstAgreement+7*slowCall {
				t.Errorf("with seed %d it agreed at %v, and ended at %v", seed, m.run.Budget.FirstAgreement, m.now)
			}
			return
		}
	}
	t.Error("no agreement was relieved")
}

func TestAPlanThatANeighbourCannotFollowIsUnpinned(t *testing.T) {
	grid, fleets := slowDay.study(0)
	m, pinnedFirst, freed := slowDay.trial(t, Problem{Grid: grid}, fleets), false, false
	m.watch = func() {
		if !m.in(is[*fixing]) || m.main().Attempt.Number > 0 {
			return
		}
		slow, neighbour := m.main().Market.Areas[0], m.main().Market.Areas[1]
		if freed = freed || !slow.Pinned; slow.Pinned && !pinnedFirst {
			always := []bool{true, true, true}
			pinnedFirst, slow.Congested, neighbour.Shortfall, neighbour.Residual = true, always, always, m.run.Equilibrium.ValueTraded
			m.run.Equilibrium.Market.Areas[0].Congested = always
			if !cannotFollowPlans(m.main()) {
				t.Fatal("the neighbour's loss went unnoticed")
			}
			m.main().endRound()
			m.main().Stage, m.main().StageRounds = next(m.main(), strained), 0
			m.main().Stage.step(m.main())
		}
	}
	m.playUntilDeadline()
	if agreed, failure := m.run.Outcome(); agreed == nil || !pinnedFirst || !freed {
		t.Errorf("pinned first: %v, then freed: %v, failure: %v", pinnedFirst, freed, failure)
	}
}
