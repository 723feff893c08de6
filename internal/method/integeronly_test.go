package method

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// answerAsEngine is how a trader answers if it is integer-only.
func (a *trader) answerAsEngine(task *pb.Task) *pb.Answer {
	kind := KindOf(task)
	if !slices.Contains([]string{"plan", "confirm", "bound", "certify", "keep"}, kind) || kind == "keep" && task.FromState == 0 {
		return &pb.Answer{Status: pb.Answer_STATUS_PLANS_ONLY, TypicalPrice: 3 * a.price, NoSolverCall: true}
	}
	if slices.ContainsFunc(task.GetPlan().GetTerms().GetNetWeights(), func(weight float64) bool { return weight != 0 }) {
		return &pb.Answer{Status: pb.Answer_STATUS_SOLVER_FAILED}
	}
	prices := a.prices
	answer := a.answer(task)
	if kind == "plan" { // It proves no tangent, and keeps the bound that it has.
		a.prices, answer.Bounded = prices, false
		answer.Residual = a.residual()
	}
	answer.PlansOnly, answer.Unproven = true, kind == "bound" && !a.provesBounds
	answer.NoSolverCall = answer.Unproven || kind == "keep" || kind == "certify"
	return answer
}

func engineTrial(t *testing.T, call time.Duration, names ...string) *trial {
	m := newTrial(t, 1)
	for _, name := range names {
		a := m.traders[name]
		a.integerOnly, a.takes = true, func(task *pb.Task) time.Duration {
			if task.GetPlan() != nil || task.GetConfirm() != nil || task.GetBound() != nil && a.provesBounds {
				return call
			}
			return 0
		}
	}
	return m
}

var engineSets = [][]string{{"east"}, {"hub"}, {"east", "west"}, {"hub", "east"}, {"hub", "east", "west"}}

func TestFromOneAreaToAllMayBeIntegerOnly(t *testing.T) {
	for _, names := range engineSets {
		for _, call := range []time.Duration{0, slowCall} {
			m := engineTrial(t, call, names...).withoutImproving()
			// So little is traded here that dear calls end at the tolerance for whole units.
			m.agree(200, 100, nearMW*(1+float64(call/slowCall)))
			agreement, calls := m.version(), m.run.Progress().Solves[names[0]]
			if !strings.Contains(agreement.NoGapBound, names[0]) || int(calls) > 4*len(names) {
				t.Errorf("%v at %v: after %d calls there is no bound because %q", names, call, calls, agreement.NoGapBound)
			}
			for name, state := range agreement.States {
				if !m.traders[name].memories[state].plan {
					t.Errorf("%v at %v: %s has no plan in the agreed state", names, call, name)
				}
			}
		}
	}
}

func TestAnEngineThatProvesBoundsIsAskedForOnlyOne(t *testing.T) {
	for _, names := range engineSets {
		m := engineTrial(t, slowCall, names...)
		for _, name := range names {
			m.traders[name].provesBounds, m.traders[name].planLoss = true, 1e6
		}
		agreement, area := m.version(), m.traders[names[0]]
		if agreement.NoGapBound != "" || agreement.GapBound < 1e6 || area.calls("bound") != 1 {
			t.Errorf("%v: gap %g %s, after %d bounds and %d attempts", names, agreement.GapBound, agreement.NoGapBound, area.calls("bound"), m.run.Attempts)
		}
	}
}

func TestEnginesKeepTheFlowsIfNothingHasChanged(t *testing.T) {
	for _, names := range engineSets {
		base := engineTrial(t, slowCall, names...).version()
		m := engineTrial(t, slowCall, names...).withTheSameFiles().follow(base)
		if !sameFlows(base, m.version()) || m.now > 3*slowCall {
			t.Errorf("%v: the flows moved, or it took %v", names, m.now)
		}
	}
}

// An old plan can stay valid although it has become wasteful, and only a new one can show that.
func TestAnEnginesOldPlanIsNotKeptUnheard(t *testing.T) {
	m := engineTrial(t, slowCall, "east").withStandingPlans().follow(engineTrial(t, slowCall, "east").version())
	m.traders["east"].price = 10
	if flows := m.version().Flows[0].GetMw(); flows[0] < 225 {
		t.Errorf("east exports only %.0f MW", flows)
	}
}

func TestAnAreaMayChangeItsKindOfSolverBetweenRuns(t *testing.T) {
	engineTrial(t, 0, "east").follow(newTrial(t, 1).version()).agree(200, 100, nearMW)
	if reason := newTrial(t, 1).follow(engineTrial(t, 0, "east").version()).version().NoGapBound; reason != "" {
		t.Errorf("there is no bound because %s", reason)
	}
}

// The areas could confirm any flows at all here, so only the stopping test holds the run back.
func TestPlansThatNeverSettleAreNotPublished(t *testing.T) {
	for _, call := range []time.Duration{slowCall, time.Second} {
		m := engineTrial(t, call, "hub", "east", "west")
		hub := m.traders["hub"]
		for ; m.now < trialDeadline; m.now += time.Second {
			hub.price = 60 + 200*float64(hub.calls("plan")%2)
			m.run.Tick(trialDeadline - m.now)
			for _, call := range m.run.Calls() {
				m.serve(call)
			}
		}
		if agreement, _ := m.run.Outcome(); agreement != nil {
			t.Errorf("at %v a call it agreed after %d plans", call, hub.calls("plan"))
		}
	}
}

func TestAnEngineClosesTheLastMWOfALargeSystemInItsSecondCall(t *testing.T) {
	m := engineTrial(t, slowCall, "east")
	hub, east := m.traders["hub"], m.traders["east"]
	hub.relaxedMW, hub.committedMW, east.committedMW = -190, -190, 189.5
	east.finds = func(task *pb.ConfirmTask) bool { return slices.Max(task.GetPremiums()) > 1000*east.price }
	if m.inLargeSystem().withoutImproving().version(); !east.recommitted || east.calls("confirm") > 2 {
		t.Errorf("it confirmed %d times, and recommitted: %v", east.calls("confirm"), east.recommitted)
	}
}

func TestAnEnginesSplitIsHeldStifflyWhereItsTiesPricesDiffer(t *testing.T) {
	for _, c := range []struct {
		price     float64
		congested bool
	}{{-10, false}, {-15, true}} {
		b, a := twoNetworks(t)
		a.Latest.Multipliers = rows(-10, c.price, 0, 0)
		if b.Market.learnByRounds(a, a.Latest, a.Terms, 1); (a.Penalty.Split[0] >= a.Penalty.Net[0]) != c.congested {
			t.Errorf("at prices of 10 and %g its weights are %v", -c.price, a.Penalty)
		}
	}
}

func TestARunWithAnEngineCanBeRestoredAfterItsAgreement(t *testing.T) {
	m := engineTrial(t, 0, "east")
	before := m.version()
	restored, err := Restore(m.run.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	if after, _ := restored.Outcome(); !sameFlows(before, after) || !slices.Equal(before.WarmStart, after.WarmStart) {
		t.Errorf("the agreement %v became %v", before, after)
	}
	m.run = restored
	m.run.Reopen()
	m.agree(200, 100, nearMW)
}

func TestTheFlowsLeaveASlowAreasPlanThatAQuickEngineCannotMeet(t *testing.T) {
	m := engineTrial(t, 0, "east")
	m.traders["hub"].takes = each(slowCall)
	east := m.traders["east"]
	east.stubborn = true
	m.watch = func() {
		if m.in(confirms) {
			east.committedMW = 180
		}
	}
	if m.withoutImproving().agree(180, 100, nearMW); east.calls("confirm") > 20 {
		t.Errorf("east was asked to confirm %d times", east.calls("confirm"))
	}
}

// A held area is never called, so it never gets a pace, and the others would never be asked for their prices.
func TestAnEngineWithoutAPaceIsDueUnlessItIsHeld(t *testing.T) {
	for _, held := range [][]string{nil, {"east"}} {
		m := engineTrial(t, 0, "east")
		m.traders["hub"].takes, m.traders["west"].takes = each(slowCall), each(slowCall)
		for ; m.in(is[*quoting]); m.now += time.Second {
			m.run.Tick(trialDeadline - m.now)
			for _, call := range m.run.Calls() {
				m.serve(call)
			}
		}
		m.run.HeldAreas, m.area("east").Plan = held, nil
		m.run.Budget.Paces[m.area("east").Index] = pace{}
		if due := (&pricing{}).enginesAreDue(m.main()); due != (held == nil) {
			t.Errorf("with %v held, the engine is due: %v", held, due)
		}
	}
}
