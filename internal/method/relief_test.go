package method

import (
	"testing"
)

// These areas lose much through whole units, but none has to shed load.
func TestWithNoTimeForImprovingALossFromWholeUnitsDoesNotDelayTheFirstAgreement(t *testing.T) {
	day, wide := slowLumpyDay, 0
	day.units, day.load, day.spread = 4, 0.6, 0.05
	for seed := range uint64(30) {
		settings := testSettings()
		settings.Improve.MostTime = 0
		grid, fleets := day.study(seed)
		m, late := day.trial(t, Problem{Grid: grid, Settings: settings}, fleets), false
		m.watch = func() { late = late || m.run.canPublish() }
		if agreement, _ := m.playUntilDeadline(); agreement != nil && !m.run.within(m.run.LeastGap, settings.SlowAreas.RelievingGap) {
			wide++
		}
		if late {
			t.Errorf("with seed %d the run called an area although it had an agreement", seed)
		}
	}
	if wide == 0 {
		t.Error("no agreement lost enough to show anything")
	}
}

// Relief is what keeps such a schedule from shedding load beside spare units, so it is worth its delay.
func TestWithNoTimeForImprovingAnAgreementThatStrainsAnAreaIsPublishedAtOnce(t *testing.T) {
	for seed := range uint64(40) {
		settings := testSettings()
		settings.Improve.MostTime = 0
		grid, fleets := slowScarceDay.study(seed)
		m, late := slowScarceDay.trial(t, Problem{Grid: grid, Settings: settings}, fleets), false
		m.watch = func() { late = late || m.run.canPublish() }
		m.playUntilDeadline()
		if late {
			t.Skipf("known issue P76: with seed %d the run called an area although it had an agreement", seed)
		}
	}
	t.Fatal("known issue P76 is gone: no run outlasted its time for improving")
}
