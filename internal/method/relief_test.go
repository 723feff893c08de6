package method

import (
	"slices"
	"testing"
	"time"
)

// These areas lose much through whole units, but none has to shed load.
func TestWithNoTimeForImprovingALossFromWholeUnitsDoesNotDelayTheFirstAgreement(t *testing.T) {
	day, wide := slowLumpyDay, 0
	day.units, day.load, day.spread = 4, 0.6, 0.05
	for n := range uint64(60) {
		seed, settings := n/2, testSettings()
		if n%2 == 0 {
			settings.Improve.MostTime = 0
		} else { // Unlike a user's limit, this one allows relief.
			settings.Improve.MostShare = 0
		}
		grid, fleets := day.study(seed)
		m, late := day.trial(t, Problem{Grid: grid, Settings: settings}, fleets), false
		m.watch = func() { late = late || m.run.canPublish() && !m.in(appraiseStage) }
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

func TestWithNoTimeForImprovingAnAgreementThatStrainsAnAreaIsPublishedAtOnce(t *testing.T) {
	for seed := range uint64(40) {
		settings := testSettings()
		settings.Improve.MostTime = 0
		grid, fleets := slowScarceDay.study(seed)
		m, late := slowScarceDay.trial(t, Problem{Grid: grid, Settings: settings}, fleets), false
		m.watch = func() { late = late || m.run.canPublish() && !m.in(appraiseStage) }
		if m.playUntilDeadline(); late {
			t.Errorf("with seed %d the run called an area although it had an agreement", seed)
		}
	}
}

var strainedSeeds []uint64

// strainedTrials are the first few runs that need relief although their default time for improving is over. About one in a hundred does.
func strainedTrials(t *testing.T) (trials []*trial) {
	trial := func(seed uint64) *trial {
		settings := testSettings()
		settings.Improve.MostShare = 0
		grid, fleets := slowScarceDay.study(seed)
		return slowScarceDay.trial(t, Problem{Grid: grid, Settings: settings}, fleets)
	}
	for seed := uint64(0); seed < 600 && len(strainedSeeds) < 3; seed++ {
		m := trial(seed)
		if m.playUntilDeadline(); m.run.Budget.ReliefEnds > 0 {
			strainedSeeds = append(strainedSeeds, seed)
		}
	}
	for _, seed := range strainedSeeds {
		trials = append(trials, trial(seed))
	}
	return trials
}

func TestAnAgreementIsRelievedAlthoughItsLastKilowattsAreStillOpen(t *testing.T) {
	relieved := 0
	for _, m := range strainedTrials(t) {
		m.traders["1"].sloppyMW = 0.01
		if m.playUntilDeadline(); m.run.Budget.ReliefEnds > 0 {
			relieved++
		}
	}
	if relieved == 0 {
		t.Error("no agreement was relieved")
	}
}

func TestAReliefThatIsNotAnsweredEndsInItsOwnTime(t *testing.T) {
	relieved := 0
	for seed, m := range strainedTrials(t) {
		m.answers = func(Call) bool { return m.run.Budget.ReliefEnds == 0 }
		if untilAppraisal(m); m.run.Budget.ReliefEnds == 0 {
			continue
		}
		if relieved++; m.run.Best == nil || m.now > m.run.Budget.FirstAgreement+3*slowCall {
			t.Errorf("with seed %d it agreed at %v, and ended at %v", seed, m.run.Budget.FirstAgreement, m.now)
		}
	}
	if relieved == 0 {
		t.Error("no agreement was relieved")
	}
}

func TestAReliefEndsWithTheUsersTimeForImproving(t *testing.T) {
	relieved := 0
	for seed, m := range strainedTrials(t) {
		improve := &m.run.Settings.Improve
		m.answers = func(Call) bool {
			if m.run.Budget.ReliefEnds > 0 && improve.MostTime < 0 {
				improve.MostTime = m.now + time.Second
				relieved++
			}
			return improve.MostTime < 0
		}
		if untilAppraisal(m); improve.MostTime >= 0 && m.now > improve.MostTime {
			t.Errorf("with seed %d it had until %v, and ended at %v", seed, improve.MostTime, m.now)
		}
	}
	if relieved == 0 {
		t.Error("no agreement was relieved")
	}
}

func TestAMismatchThatNeverReachesTheSlowAreaIsNotKeptUnderTheCeiling(t *testing.T) {
	m := slowTrial(t, "west")
	m.run.Settings.Improve.MostTime = 0
	m.answers = func(Call) bool { return !m.in(confirmStage) }
	m.playUntilDeadline()
	m.run.Budget.Left = trialDeadline / 2
	b := m.main()
	c := startConfirming(b).(*confirming)
	if c.noteCeiling(b); !c.Sparing {
		t.Fatal("there is no ceiling")
	}
	b.StageRounds = m.run.Settings.Confirm.Patience - m.run.Settings.Confirm.RoundsBeforeJumps
	if c.noteCeiling(b); c.Sparing {
		t.Error("the ceiling stays until the attempt is given up")
	}
	if m.run.Stuck = true; mustSpare(b) {
		t.Error("there is a ceiling although confirming has failed before")
	}
	m.run.Stuck = false
	m.area("east").IntegerOnly, m.run.Budget.Paces[m.area("east").Index].Last = true, slowCall
	if mustSpare(b) {
		t.Error("a slow engine is to spend its calls under the ceiling")
	}
}

func TestRoundsUnderTheCeilingDoNotRaiseAnEnginesPremiumWithoutEnd(t *testing.T) {
	m := slowTrial(t, "west")
	m.run.Settings.Improve.MostTime = 0
	m.answers = func(Call) bool { return !m.in(confirmStage) }
	m.playUntilDeadline()
	m.run.Budget.Left = trialDeadline / 2
	c, east := startConfirming(m.main()).(*confirming), m.area("east").Index
	c.PinnedCalls[east], c.Pump.Misses[0] = 3*mostSparedMisses, 3*mostSparedMisses
	if c.noteCeiling(m.main()); c.PinnedCalls[east] != mostSparedMisses || c.Pump.Misses[0] != mostSparedMisses {
		t.Errorf("it counts %d calls and %d misses", c.PinnedCalls[east], c.Pump.Misses[0])
	}
}

func TestThereIsNoCeilingOnceAnAttemptHasFailedToConfirm(t *testing.T) {
	m := edgy(t)
	m.run.Settings.Improve.MostTime, m.run.Settings.Improve.SideAttempts = 0, 0
	m.traders["west"].takes, m.traders["east"].stubborn = each(slowCall/4), true
	var ceilings []bool
	var latest *confirming
	m.watch = func() {
		if c, ok := m.main().Stage.(*confirming); ok && c != latest {
			latest, ceilings = c, append(ceilings, c.Sparing)
		}
	}
	if m.playUntilDeadline(); len(ceilings) < 2 || !ceilings[0] || slices.Contains(ceilings[1:], true) {
		t.Errorf("these attempts had a ceiling: %v", ceilings)
	}
}
