package method

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
)

// follow makes the trial's run start from a version.
func (m *trial) follow(base *Agreement) *trial {
	m.run = New(Problem{Grid: m.grid, Base: base.Flows, WarmStart: base.WarmStart})
	return m
}

func (m *trial) version() *Agreement {
	m.t.Helper()
	agreement, failure := m.play()
	if failure != nil {
		m.t.Fatal(failure.Reason)
	}
	return agreement
}

func (m *trial) withStandingPlans() *trial {
	for _, a := range m.traders {
		a.stands = true
	}
	return m
}

func (m *trial) withTheSameFiles() *trial {
	for _, a := range m.traders {
		a.stands, a.sameFiles = true, true
	}
	return m
}

func sameFlows(one, other *Agreement) bool {
	return slices.EqualFunc(one.Flows, other.Flows, func(a, b *pb.Flow) bool { return proto.Equal(a, b) })
}

func TestUnchangedDataKeepTheFlowsAfterOneCall(t *testing.T) {
	base := newTrial(t, 1).version()
	m := newTrial(t, 1).withStandingPlans().follow(base)
	if rounds, again := m.negotiatingRounds(), m.version(); !sameFlows(base, again) || rounds != 1 {
		t.Errorf("flows %v became %v, in %d rounds", base.Flows, again.Flows, rounds)
	}
}

func TestTheFlowsAreKeptWithoutAWarmStartToo(t *testing.T) {
	base := newTrial(t, 1).version()
	base.WarmStart = []byte("torn")
	base.Flows[0].Mw[0] += 0.5 // no run would end here, and none gains anything by leaving
	if again := newTrial(t, 1).withStandingPlans().follow(base).version(); !sameFlows(base, again) {
		t.Errorf("flows %v became %v", base.Flows, again.Flows)
	}
}

func TestPlansThatStandGiveWayToCheaperOnes(t *testing.T) {
	m := newTrial(t, 1).withStandingPlans().follow(newTrial(t, 1).version())
	m.traders["east"].price = 30
	m.agree(150, 100, 10)
}

func TestOneFallenPlanIsEnoughToNegotiate(t *testing.T) {
	m := newTrial(t, 1).withStandingPlans().follow(newTrial(t, 1).version())
	east := m.traders["east"]
	east.stands, east.relaxedMW, east.committedMW = false, 120, 120
	m.agree(120, 100, 5)
}

func TestASmallUpdateIsAbsorbedAtTheSameFlows(t *testing.T) {
	base := newTrial(t, 1).version()
	m := newTrial(t, 1).withStandingPlans().follow(base)
	m.traders["east"].stands = false
	if rounds, again := m.negotiatingRounds(), m.version(); !sameFlows(base, again) || rounds != 2 || m.traders["hub"].calls("confirm") > 0 {
		t.Errorf("flows %v became %v, in %d rounds", base.Flows, again.Flows, rounds)
	}
}

func TestANewPlanThatMissesTheOldFlowsByKilowattsDoesNotMoveThem(t *testing.T) {
	base := newTrial(t, 1).version()
	m := newTrial(t, 1).withStandingPlans().follow(base)
	east := m.traders["east"]
	east.stands, east.stubborn = false, true
	east.committedMW = slices.Max(m.run.Coupling.Exports(slices.Index(m.run.Names, "east"), m.run.Base.FlowsMW).Flatten()) - 0.01
	if again := m.version(); !sameFlows(base, again) {
		t.Errorf("flows %v became %v", base.Flows, again.Flows)
	}
}

func TestNoNewPlansAreTriedAtTheOldFlowsAfterALargeUpdate(t *testing.T) {
	m := newTrial(t, 1).withStandingPlans().follow(newTrial(t, 1).version())
	east := m.traders["east"]
	east.stands, east.price = false, 30
	m.agree(150, 100, 10)
	if fromBase := func(task *pb.Task) bool { return task.GetConfirm().GetFromBase() }; east.calls("keep") != 1 || slices.ContainsFunc(east.tasks, fromBase) {
		t.Errorf("east was asked for %v", east.tasks)
	}
}

func TestASlowAreaHoldsTheFlowsInOneCall(t *testing.T) {
	base := slowTrial(t, "east").version()
	m := slowTrial(t, "east").follow(base)
	if again := m.version(); !sameFlows(base, again) || len(m.traders["east"].tasks) != 1 {
		t.Errorf("flows %v became %v, after %d slow calls", base.Flows, again.Flows, len(m.traders["east"].tasks))
	}
}

func TestASlowAreaIsNotAwaitedOnceTheOthersHoldTheFlowsTooDearly(t *testing.T) {
	m := slowTrial(t, "east").follow(slowTrial(t, "east").version())
	m.traders["west"].lumpLoss = 1e4
	m.border = func(call Call, answer *pb.Answer) *pb.Answer {
		if call.Area == "east" && call.Task.GetConfirm().GetFromBase() {
			t.Error("the run waited for east's plan at the old flows")
		}
		return answer
	}
	if m.version(); !m.run.Base.Held {
		t.Error("it never tried to hold them")
	}
}

// The gap is wide whatever the flows, so the run looks for better ones, and finds none worth the move.
func TestFlowsThatWereHeldMoveOnlyForASavingThatIsWorthIt(t *testing.T) {
	base := newTrial(t, 1).version()
	base.Flows[0].Mw[0] -= 3
	m := newTrial(t, 1).withStandingPlans().follow(base)
	m.traders["east"].stands, m.traders["east"].lumpLoss = false, 60
	if again := m.version(); !sameFlows(base, again) || m.run.Attempts == 0 {
		t.Errorf("flows %v became %v, in %d attempts", base.Flows, again.Flows, m.run.Attempts)
	}
}

func TestFlowsBeyondTodaysLimitsDoNotStand(t *testing.T) {
	m := newTrial(t, 1).withStandingPlans()
	m.grid.Ties[0].LimitMw = []float64{199, 199}
	base := newTrial(t, 1).version()
	base.Flows[0].Mw = []float64{200, 200}
	if flows := m.follow(base).run.Base.FlowsMW; flows != nil {
		t.Errorf("the run would keep %v", flows)
	}
}

func TestAWarmStartInOtherMoneyIsGivenUp(t *testing.T) {
	for _, scale := range []float64{1e-3, 1e3} {
		m := newTrial(t, scale).withStandingPlans().follow(newTrial(t, 1).version())
		m.traders["east"].price = 30 * scale
		m.agree(150, 100, 10)
		if typical := m.run.Equilibrium.Market.TypicalPrice / scale; typical < 20 || typical > 60 {
			t.Errorf("at scale %g the typical price is %g", scale, typical*scale)
		}
	}
}

func TestANewTieStartsCold(t *testing.T) {
	m := newTrial(t, 1)
	m.grid.Ties[1].Name = "west-hub-new"
	m.follow(newTrial(t, 1).version()).agree(200, 100, 10)
}

func TestAHundredRunsDoNotCarryTheWeightsOff(t *testing.T) {
	version := newTrial(t, 1).version()
	var rounds []uint32
	for n := range 100 {
		m := newTrial(t, 1).follow(version)
		// Every other update leaves east at a limit, where its secants only ever grow.
		east := m.traders["east"]
		east.relaxedMW = 110 + 300*float64(n%2)
		east.committedMW = east.relaxedMW
		for _, a := range m.main().Market.Areas {
			ratio := a.Penalty.Net[0] / m.main().Market.openingWeight(a)
			if math.Abs(math.Log(ratio)) > math.Log(m.run.Settings.Warm.WeightRange)+1e-9 {
				t.Fatalf("run %d: %s starts at %g times its opening weight", n, m.run.Names[a.Index], ratio)
			}
		}
		m.agree(min(east.relaxedMW, 200), 100, 10)
		version, rounds = m.version(), append(rounds, m.run.Round)
	}
	if early, late := slices.Max(rounds[:10]), slices.Max(rounds[90:]); late > early+5 {
		t.Errorf("runs took up to %d rounds at first, and %d in the end", early, late)
	}
}

func TestLateInTheDayTheWholeDaysGapDoesNotHideASaving(t *testing.T) {
	m := newTrial(t, 1).withStandingPlans().follow(newTrial(t, 1).version())
	m.run.Base.AttainedGap, m.run.Base.AttainedPeriods = 2000, 48
	m.traders["east"].price = 30
	m.agree(150, 100, 10)
}

func TestKeepingDoesNotWidenTheGapThatIsAccepted(t *testing.T) {
	base := newTrial(t, 1).version()
	m := newTrial(t, 1).withStandingPlans().follow(base)
	m.run.Base.AttainedGap = 1000
	m.traders["hub"].planLoss = 1050
	if kept := m.version(); !sameFlows(base, kept) || readWarmStart(kept.WarmStart).AttainedGap != 1000 {
		t.Errorf("the next run would accept a gap of %g", readWarmStart(kept.WarmStart).AttainedGap)
	}
}

// East's old unit commitment still meets the flows, but dearly. Only under a low premium would it miss them.
func TestACommitmentThatHasBecomeDearIsMendedAtTheSameFlows(t *testing.T) {
	base := newTrial(t, 1).version()
	m := newTrial(t, 1).withStandingPlans().follow(base)
	east := m.traders["east"]
	east.stands, east.strainLoss = false, 1000
	if rounds, again := m.negotiatingRounds(), m.version(); !sameFlows(base, again) || rounds != 2 {
		t.Errorf("flows %v became %v, in %d rounds", base.Flows, again.Flows, rounds)
	}
}

func TestFlowsThatBreakTodaysRampsDoNotStand(t *testing.T) {
	m := newTrial(t, 1).withStandingPlans()
	base := m.version()
	m.grid.Ties[0].RampMw, m.grid.Ties[0].FlowT0Mw = []float64{50, 50}, new(base.Flows[0].Mw[0]-50.1)
	if mw := m.follow(base).version().Flows[0].Mw[0] - m.grid.Ties[0].GetFlowT0Mw(); mw > 50.001 {
		t.Errorf("the flow rises by %g MW", mw)
	}
}
