package method

import (
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

func TestARunCanSettleOnlyForAnAgreementThatItHas(t *testing.T) {
	m := wasteful(t, 99)
	m.run.Settings.Improve.MostTime = time.Minute
	if m.run.SettleForBest() {
		t.Fatal("it settled before its first round")
	}
	m.answers = func(call Call) bool {
		if m.run.Best == nil {
			return true
		}
		m.run.Failure = &Failure{Refusal: pb.Run_REFUSAL_AREA_FAILED}
		return !m.run.SettleForBest()
	}
	if agreement := m.version(); agreement.States["east"] == 0 || len(m.run.Calls()) > 0 {
		t.Errorf("it ended with the states %v and the calls %v", agreement.States, m.run.Calls())
	}
}

func TestAHeldAreaCountsAsQuickButKeepsItsOwnPace(t *testing.T) {
	r := newTrial(t, 1).run
	r.Budget.Paces[0], r.HeldAreas = pace{Last: time.Minute, Counted: [2]time.Duration{time.Minute, time.Minute}}, r.Names[:1]
	if r.setHeldPaces(); r.Budget.Paces[0].usual() != 0 || r.Budget.Paces[0].Held != time.Minute {
		t.Errorf("its pace is %+v", r.Budget.Paces[0])
	}
}

// followHolding makes the trial's run start from a version, with one area's ties frozen at its flows.
func (m *trial) followHolding(base *Agreement, area string) *trial {
	for k, tie := range m.grid.Ties {
		if mw := base.Flows[k].Mw; tie.FromArea == area || tie.ToArea == area {
			tie.LimitMw, tie.ReverseLimitMw = mw, table.Each(mw, func(mw float64) float64 { return -mw })
		}
	}
	m.run = New(Problem{Grid: m.grid, Held: []string{area}, Base: base.Flows, WarmStart: base.WarmStart})
	return m
}

func TestUnchangedDataKeepTheFlowsWhenAHeldAreaReturns(t *testing.T) {
	held := newTrial(t, 1).withStandingPlans().followHolding(newTrial(t, 1).version(), "west").version()
	m := newTrial(t, 1).withStandingPlans().follow(held)
	if again := m.version(); !sameFlows(held, again) || m.run.Attempts > 0 {
		t.Errorf("flows %v became %v, in %d attempts", held.Flows, again.Flows, m.run.Attempts)
	}
}

// The periods that an intraday run keeps still have the warm start of the version with the held area.
func TestUnchangedDataKeepTheFlowsAfterAHeldAreaHasReturnedInAnIntradayRun(t *testing.T) {
	held := newTrial(t, 1).withStandingPlans().followHolding(newTrial(t, 1).version(), "west").version()
	returned := newTrial(t, 1).withStandingPlans().follow(held).version()
	returned.WarmStart = Backfill(withoutFirstPeriod(returned.WarmStart), held.WarmStart)
	m := newTrial(t, 1).withStandingPlans().follow(returned)
	if again := m.version(); !sameFlows(returned, again) || m.run.Attempts > 0 {
		t.Errorf("flows %v became %v, in %d attempts", returned.Flows, again.Flows, m.run.Attempts)
	}
}

func TestAForcedFlowThatEndsWhileAnAreaIsHeldFreesTheFlowsOnlyOnce(t *testing.T) {
	base := newTrial(t, 1).version()
	forced := readWarmStart(base.WarmStart)
	forced.ForcedMW = []float64{190, 190}
	base.WarmStart = encode(*forced)
	first := newTrial(t, 1).withStandingPlans().followHolding(base, "west")
	if first.run.Base.FlowsMW != nil {
		t.Error("the first run would keep flows that are no longer forced")
	}
	if second := newTrial(t, 1).followHolding(first.version(), "west"); second.run.Base.FlowsMW == nil {
		t.Error("the second run gives up the flows too")
	}
}
