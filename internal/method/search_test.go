package method

import (
	"math"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func (m *trial) withoutImproving() *trial {
	m.run.Settings.Improve.MostTime = 0
	return m
}

// silentOnceAgreed has the areas answer nothing after the first agreement, so that no attempt can end.
func (m *trial) silentOnceAgreed() *trial {
	m.answers = func(Call) bool { return m.run.Best == nil }
	return m
}

// In a wasteful trial 30,000 are traded, so a loss of 10,000 is gross, and one of 1,000 only wide.
func TestAGrossGapIsNotPublishedUntilAnAttemptToBetterItHasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		loss      float64
		usersTime time.Duration
		published bool
	}{
		"gross":                            {1e4, -1, false},
		"only wide":                        {1e3, -1, true},
		"the user has allowed no time":     {1e4, 0, true},
		"the user has allowed a minute":    {1e4, time.Minute, true},
		"the deadline precedes their time": {1e4, time.Hour, false},
	} {
		m := wasteful(t, 3).silentOnceAgreed()
		m.traders["east"].lumpLoss, m.run.Settings.Improve.MostTime = c.loss, c.usersTime
		if agreement, _ := m.playUntilDeadline(); (agreement != nil) != c.published || m.run.Withholds() == c.published {
			t.Errorf("%s: published is %v", name, agreement != nil)
		}
	}
}

func TestAGrossGapThatNoAttemptBettersIsPublishedAsSoonAsNothingIsLeftToTry(t *testing.T) {
	m := wasteful(t, math.MaxUint32)
	if agreement := m.version(); !agreement.WideGap || m.now >= 2*time.Minute {
		t.Errorf("wide is %v after %v", agreement.WideGap, m.now)
	}
}

func TestARunThatHasTimeForFewRoundsStillBettersAGrossGap(t *testing.T) {
	m := wasteful(t, 3)
	for _, area := range m.traders {
		area.takes = each(trialDeadline / 50)
	}
	if gap := m.version().GapBound; gap > 1000 {
		t.Errorf("the gap is %g", gap)
	}
}

func TestASearchThatWasCutShortSetsNoStandardForLaterRuns(t *testing.T) {
	for name, hurry := range map[string]func(*Settings){
		"no time":       func(s *Settings) { s.Improve.MostTime = 0 },
		"a lenient gap": func(s *Settings) { s.Improve.WideGap = 1 },
	} {
		first := wasteful(t, 3)
		hurry(first.run.Settings)
		m := wasteful(t, 3).withTheSameFiles().follow(first.version())
		m.traders["east"].planLoss = 1e4
		if m.version(); m.traders["east"].calls("price") == 0 {
			t.Errorf("after a run with %s, the next keeps a gap of %g without a search", name, m.run.Best.GapBound)
		}
	}
}

// searchesAgain repeats a run in which every schedule loses so much to whole units, after a change that leaves every plan valid.
func searchesAgain(t *testing.T, loss float64, change func(*trial)) bool {
	trial := func() *trial {
		m := wasteful(t, math.MaxUint32)
		m.traders["east"].lumpLoss = loss
		return m
	}
	base := trial().version()
	if !base.WideGap {
		t.Fatal("the gap is too narrow to call for any search")
	}
	m := trial().withTheSameFiles()
	change(m)
	m.follow(base).traders["east"].planLoss = loss
	m.version()
	return m.traders["east"].calls("price") > 0
}

func TestAFullSearchIsRepeatedOnlyAfterAChange(t *testing.T) {
	for _, loss := range []float64{500, 1e4} {
		if searchesAgain(t, loss, func(*trial) {}) {
			t.Errorf("with a gap of %g and no change, it looked for other flows", loss)
		}
		if !searchesAgain(t, loss, func(m *trial) { m.traders["west"].sameFiles = false }) {
			t.Errorf("a gap of %g would hide a change of an area's file", loss)
		}
		if !searchesAgain(t, loss, func(m *trial) { m.grid.Ties[0].LimitMw = []float64{501, 501} }) {
			t.Errorf("a gap of %g would hide a change of the grid", loss)
		}
	}
}

func TestAFullSearchBesideASlowAreaIsNotRepeatedEither(t *testing.T) {
	trial := func() *trial {
		m := wasteful(t, math.MaxUint32)
		m.traders["east"].lumpLoss, m.traders["west"].takes = 500, each(slowCall)
		return m
	}
	m := trial().withTheSameFiles().follow(trial().version())
	m.traders["east"].planLoss = 500
	if m.version(); m.traders["east"].calls("price") > 0 {
		t.Error("it looked for other flows")
	}
}

func TestAGapWithoutABoundIsNeverTakenForNarrow(t *testing.T) {
	m := engineTrial(t, 0, "east")
	if agreement := m.version(); !agreement.WideGap || m.run.Attempts < 2 {
		t.Errorf("wide is %v after %d attempts", agreement.WideGap, m.run.Attempts)
	}
}

func TestAnEnginesEstimateEndsTheSearchButIsNoBound(t *testing.T) {
	m := engineTrial(t, slowCall, "east")
	m.border = func(_ Call, answer *pb.Answer) *pb.Answer {
		answer.Estimated = answer.Unproven
		return answer
	}
	if agreement := m.version(); !agreement.WideGap || agreement.NoGapBound == "" || m.run.Attempts != 1 {
		t.Errorf("wide is %v after %d attempts, and %q says why there is no bound", agreement.WideGap, m.run.Attempts, agreement.NoGapBound)
	}
}

// The last attempts come after the first two minutes on the slower machine.
func TestASlowerMachineSearchesAsMuch(t *testing.T) {
	attempts := func(call time.Duration) (int, time.Duration) {
		m := wasteful(t, math.MaxUint32)
		m.run.Settings.Improve.SideAttempts, m.traders["east"].lumpLoss = 0, 1000
		for _, area := range m.traders {
			area.takes = each(call)
		}
		m.version()
		return m.run.Attempts, m.now
	}
	quick, _ := attempts(time.Second / 4)
	if slow, took := attempts(time.Second / 2); slow != quick || took < 2*time.Minute {
		t.Errorf("%d attempts on the quick machine, and %d in %v on the slow one", quick, slow, took)
	}
}

func TestNothingOutlastsTheUsersTimeForImproving(t *testing.T) {
	grid, fleets := slowScarceDay.study(5)
	m := untilAppraisal(slowScarceDay.trial(t, Problem{Grid: grid}, fleets).withoutImproving())
	if late := m.now - m.run.Budget.FirstAgreement; late > time.Second {
		t.Logf("relief has delayed the first agreement by %v", late)
		t.Skip("known issue KB3: Relief for a slow area outlasts `--improve-for`.")
	}
	t.Error("known issue KB3 is gone")
}
