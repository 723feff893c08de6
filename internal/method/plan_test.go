package method

import (
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

const (
	slowCall = 40 * time.Second
	// So far from the optimum the trial loses 0.3% of the value traded, which the stopping test allows.
	nearMW = 20
)

func slowTrial(t *testing.T, names ...string) *trial {
	m := newTrial(t, 1)
	for i, name := range names {
		m.traders[name].takes = each(slowCall - time.Duration(3*i)*time.Second) // out of step
	}
	return m
}

func TestASlowAreaIsOnlyAskedForAFewPlans(t *testing.T) {
	for _, name := range []string{"east", "hub"} {
		m := slowTrial(t, name)
		m.agree(200, 100, nearMW)
		if area := m.traders[name]; len(area.tasks) > 4 || area.calls("plan") != len(area.tasks) {
			t.Errorf("%s answered %d calls, and %d were for a plan", name, len(area.tasks), area.calls("plan"))
		}
	}
}

func TestASlowAreasPaceIsInheritedSoThatOneCallIsEnough(t *testing.T) {
	m := slowTrial(t, "east").follow(slowTrial(t, "east").version())
	m.traders["east"].price = 21
	if m.agree(195, 100, nearMW); len(m.traders["east"].tasks) != 1 || m.now > 2*slowCall {
		t.Errorf("it answered %d calls, in %v", len(m.traders["east"].tasks), m.now)
	}
}

func TestASlowAreaKeepsItsPlanIfNothingHasChanged(t *testing.T) {
	base := slowTrial(t, "east").version()
	m := slowTrial(t, "east").withStandingPlans().follow(base)
	if !sameFlows(base, m.version()) || m.traders["east"].calls("plan") > 0 {
		t.Errorf("it made %d plans", m.traders["east"].calls("plan"))
	}
}

// The quick areas' residuals are too large to end on the base version, but any new commitment wastes more.
func TestASlowAreasPlanIsCheckedBeforeTheFlowsMoveToADearerSchedule(t *testing.T) {
	base := slowTrial(t, "east").version()
	base.Flows[1].Mw[0] -= 40
	m := slowTrial(t, "east").withStandingPlans().follow(base)
	m.traders["west"].lumpLoss = 5000
	if again := m.version(); !sameFlows(base, again) || m.traders["east"].calls("keep") != 1 {
		t.Errorf("flows %v became %v, after %d checks of the slow area's plan", base.Flows, again.Flows, m.traders["east"].calls("keep"))
	}
}

func TestWhenMostAreasAreSlowAllAreWaitedFor(t *testing.T) {
	for _, names := range [][]string{{"hub", "east"}, {"hub", "east", "west"}} {
		m := slowTrial(t, names...)
		if m.agree(200, 100, nearMW); m.traders["hub"].calls("plan") > 0 || len(m.traders["hub"].tasks) > 14 {
			t.Errorf("with %v slow the hub answered %d calls", names, len(m.traders["hub"].tasks))
		}
	}
}

func TestASlowAreaWithoutATangentIsAskedForABound(t *testing.T) {
	m := slowTrial(t, "east")
	m.traders["east"].provesNoTangent, m.traders["east"].lumpLoss = true, 0
	if m.agree(200, 100, nearMW); m.traders["east"].calls("bound") == 0 {
		t.Error("it proved no bound")
	}
}

func TestAnAreaMayTurnSlowInAnyRound(t *testing.T) {
	brisk := newTrial(t, 1)
	brisk.play()
	for from := range len(brisk.traders["east"].tasks) {
		m := newTrial(t, 1)
		east := m.traders["east"]
		east.takes = func(*pb.Task) time.Duration {
			if len(east.tasks) < from {
				return 2 * time.Second
			}
			return slowCall
		}
		m.agree(200, 100, nearMW)
		if calls := len(east.tasks) - from; calls > 6 {
			t.Errorf("slow from call %d on, it was called %d more times", from, calls)
		}
	}
}

func TestAnAreaThatIsSlowOnlyWhileFixingDoesNotUndoEveryAttempt(t *testing.T) {
	m := newTrial(t, 1)
	for _, area := range m.traders {
		area.takes = each(0)
	}
	m.traders["east"].takes = func(task *pb.Task) time.Duration {
		if task.GetFix() != nil {
			return 4 * time.Second
		}
		return 0
	}
	if m.agree(200, 100, nearMW); m.run.Attempts > 2 {
		t.Errorf("it made %d attempts", m.run.Attempts)
	}
}

func TestAnAreaThatRecoversTakesPartInEveryRoundAgain(t *testing.T) {
	m := newTrial(t, 1)
	east := m.traders["east"]
	east.takes = func(task *pb.Task) time.Duration {
		if task.GetQuote() != nil {
			return slowCall
		}
		return 2 * time.Second
	}
	if m.agree(200, 100, 5); east.calls("plan") != 1 || east.calls("fix") == 0 {
		t.Errorf("it made %d plans, and fixed units in %d rounds", east.calls("plan"), east.calls("fix"))
	}
}

// The others never come to rest here, because the hub's costs change with every answer.
func TestTheOthersPlayOnlySoManyRoundsAgainstAStandIn(t *testing.T) {
	m := slowTrial(t, "east")
	hub, since, longest := m.traders["hub"], 0, 0
	m.watch = func() {
		if hub.price = 60; m.traders["east"].calls("plan") < 2 {
			hub.price += 30 * float64(len(hub.tasks)%2)
		}
		if m.in(is[*planning]) {
			since = hub.calls("price")
		}
		longest = max(longest, hub.calls("price")-since)
	}
	if m.agree(200, 100, nearMW); longest != m.run.Settings.SlowAreas.MostStaleness {
		t.Errorf("they played %d rounds in a row", longest)
	}
}

func TestOthersMakeUpForWhatASlowAreasPlanLacks(t *testing.T) {
	m := slowTrial(t, "east")
	m.traders["east"].committedMW = 180
	if m.agree(180, 100, nearMW); m.traders["east"].calls("confirm") > 0 {
		t.Error("east was called again")
	}
}

func TestASlowAreaChangesItsPlanWhenItsNeighbourCannotGiveWay(t *testing.T) {
	m := slowTrial(t, "east")
	hub, east := m.traders["hub"], m.traders["east"]
	hub.relaxedMW, hub.committedMW, east.committedMW = -190, -190, 180
	if m.agree(200, 190, nearMW); !east.recommitted {
		t.Error("east never changed its unit commitment")
	}
}

func TestTheOthersPriceWhileASlowAreasQuoteIsOpen(t *testing.T) {
	m, priced := slowTrial(t, "east"), 0
	m.watch = func() {
		if slices.ContainsFunc(m.run.Calls(), func(c Call) bool { return c.Task.GetQuote() != nil }) {
			priced = m.traders["hub"].calls("price")
		}
	}
	if m.agree(200, 100, nearMW); priced < 2 {
		t.Errorf("they priced %d times", priced)
	}
}

func TestAnAreaWhoseQuoteIsMerelyLateJoinsThePricing(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["east"].takes = func(task *pb.Task) time.Duration {
		if task.GetQuote() != nil {
			return 8 * time.Second
		}
		return 2 * time.Second
	}
	if m.agree(200, 100, nearMW); m.traders["east"].calls("plan") > 0 {
		t.Error("it was taken for a slow area")
	}
}

func TestPlansThatSwingBecomeRoundsOfADMM(t *testing.T) {
	m := slowTrial(t, "east")
	east := m.traders["east"]
	m.watch = func() {
		// The hub's costs swing ever more widely, for a time.
		if plans := east.calls("plan"); plans < 8 && m.area("east").StandIn {
			m.traders["hub"].price = 60 - float64(plans*8*(plans%2))
		} else {
			m.traders["hub"].price = 60
		}
	}
	if m.agree(200, 100, nearMW); !m.run.Equilibrium.Market.Areas[1].ByRounds {
		t.Error("east was told how the others would respond to the end")
	}
}

func TestAShortageOfTimeDoesNotWidenASlowAreasTolerance(t *testing.T) {
	widest := 0.0
	for seed := range uint64(40) {
		grid, fleets := slowScarceDay.study(seed)
		m := slowScarceDay.trial(t, Problem{Grid: grid}, fleets)
		m.now = trialDeadline - 5*time.Minute
		if agreement, _ := m.playUntilDeadline(); agreement != nil {
			priced := m.run.Equilibrium.Market
			widest = max(widest, priced.distance()/m.run.toleratedLoss(priced))
		}
	}
	if widest == 0 || widest > 1 {
		t.Errorf("the farthest plan that passed was at %.2f times the tolerance", widest)
	}
}

func TestASlowAreaIsCalledAgainOnlyWhileThatNarrowsItsGap(t *testing.T) {
	calls := func(lumpLoss float64) int {
		m := slowTrial(t, "east")
		m.traders["east"].lumpLoss = lumpLoss
		m.version()
		return m.traders["east"].calls("plan") + m.traders["east"].calls("bound")
	}
	if narrow, wide := calls(0), calls(1e4); wide != narrow+1 {
		t.Errorf("it had %d calls with a narrow gap, and %d with a wide one", narrow, wide)
	}
}
