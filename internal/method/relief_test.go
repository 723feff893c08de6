package method

import "testing"

func TestWithNoTimeForImprovingOnlyReliefDelaysTheFirstAgreement(t *testing.T) {
	for _, day := range []day{slowScarceDay, slowLumpyDay} {
		for seed := range uint64(40) {
			settings := DefaultSettings()
			settings.Improve.MostTime = 0
			grid, fleets := day.study(seed)
			m, late := day.trial(t, Problem{Grid: grid, Settings: settings}, fleets), false
			m.watch = func() { late = late || m.run.hasAgreement() && !m.in(is[*appraising]) && !m.run.relieving() }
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
		m, relieving := slowScarceDay.trial(t, Problem{Grid: grid}, fleets).withoutImproving(), false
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
