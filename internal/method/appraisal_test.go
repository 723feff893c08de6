package method

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// withCosts gives the hub, east and west their ranges of marginal costs.
func (m *trial) withCosts(hub, east, west [2]float64) *trial {
	m.traders["hub"].marginalCosts, m.traders["east"].marginalCosts, m.traders["west"].marginalCosts = &hub, &east, &west
	return m
}

func (m *trial) overlapping() *trial {
	return m.withCosts([2]float64{70, 90}, [2]float64{10, 75}, [2]float64{73, 200})
}

func wantPrices(t *testing.T, agreement *Agreement, tie string, from, to float64, agreed bool) {
	t.Helper()
	own := agreement.Prices[tie]
	for period := range trialPeriods {
		if got, want := fmt.Sprintf("%.4g %.4g %v", own.From[period], own.To[period], own.Agreed[period]), fmt.Sprintf("%.4g %.4g %v", from, to, agreed); got != want {
			t.Errorf("%s has %s in period %d, want %s", tie, got, period, want)
		}
	}
}

func TestAZoneFindsAPriceThatAllItsAreasCanHave(t *testing.T) {
	agreement := newTrial(t, 1).overlapping().version()
	wantPrices(t, agreement, "east-hub", 73, 73, true)
	wantPrices(t, agreement, "west-hub", 73, 73, true)
}

func TestEndsThatCannotAgreeArePublishedAsTheyWereStated(t *testing.T) {
	agreement := newTrial(t, 1).withCosts([2]float64{50, 50}, [2]float64{50, 50}, [2]float64{90, 90}).version()
	wantPrices(t, agreement, "west-hub", 90, 50, false)
	wantPrices(t, agreement, "east-hub", 50, 50, false) // Its zone has not agreed.
}

func TestAFullTiePartsTheZones(t *testing.T) {
	m := newTrial(t, 1)
	m.grid.Ties[0].LimitMw = []float64{0, 0}
	r := New(Problem{Grid: m.grid})
	r.Best = &agreement{FlowsMW: [][]float64{{-0.1, -100}, {100, 100}}}
	free := r.Coupling.FreeTies(r.Best.FlowsMW, toleratedMW)
	first, _ := r.zones(free[0], 0)
	second, _ := r.zones(free[1], 1)
	if got := fmt.Sprint(first, second); got != "[[0 2] [1]] [[0 1 2]]" {
		t.Errorf("the zones are %s", got)
	}
}

func TestASlowAreaIsAppraisedInTheCallThatMakesItsPlan(t *testing.T) {
	m := slowTrial(t, "hub").withCosts([2]float64{77, 77}, [2]float64{10, 100}, [2]float64{10, 100})
	agreement := m.version()
	wantPrices(t, agreement, "east-hub", 77, 77, true)
	hub := m.traders["hub"]
	if len(hub.appraisals) > 0 || slices.ContainsFunc(hub.tasks, func(task *pb.Task) bool { return task.GetPlan() != nil && task.ProposedPrices == nil }) {
		t.Errorf("it had %d calls for its prices alone, or a plan without a proposal", len(hub.appraisals))
	}
}

func TestASlowAreaIsCalledOnceForThePricesThatItsPlanLacks(t *testing.T) {
	m := slowTrial(t, "hub").withCosts([2]float64{77, 77}, [2]float64{10, 100}, [2]float64{10, 100})
	m.traders["hub"].missesAPrice = true
	for tie, prices := range m.version().Prices {
		if !slices.Equal(prices.To, []float64{77, 77}) || prices.From[0] != 77 { // The others meet those that it had.
			t.Errorf("%s has %v", tie, prices)
		}
	}
	if calls := len(m.traders["hub"].appraisals); calls != 1 {
		t.Errorf("it had %d calls for its prices alone", calls)
	}
}

func TestASlowAreaKeepsItsPricesIfAnotherCallShowsFewer(t *testing.T) {
	m := slowTrial(t, "hub").withCosts([2]float64{77, 77}, [2]float64{10, 100}, [2]float64{10, 100})
	m.traders["hub"].missesAPrice = true
	untilAppraisal(m).traders["hub"].marginalCosts = &[2]float64{math.NaN(), math.NaN()}
	if price := m.version().Prices["east-hub"].To[0]; price != 77 || len(m.traders["hub"].appraisals) != 1 {
		t.Errorf("after %d calls the price is %g", len(m.traders["hub"].appraisals), price)
	}
}

func TestKeptFlowsGetTodaysPrices(t *testing.T) {
	for _, slow := range [][]string{nil, {"hub"}} {
		base := slowTrial(t, slow...).overlapping().version()
		again := slowTrial(t, slow...).withStandingPlans().follow(base).withCosts([2]float64{300, 300}, [2]float64{0, 500}, [2]float64{5, 5}).version()
		if !sameFlows(base, again) {
			t.Fatalf("with %v slow the flows have moved", slow)
		}
		wantPrices(t, again, "west-hub", 5, 300, false)
	}
}

// untilAppraisal plays a run until its agreement is final, or it has ended without one.
func untilAppraisal(m *trial) *trial {
	goesOn := func() bool { return len(m.run.Branches) > 0 && !m.in(is[*appraising]) }
	for m.run.Tick(trialDeadline - m.now); goesOn() && m.now < trialDeadline; {
		for _, request := range m.run.Calls() {
			m.serve(request)
		}
		if goesOn() {
			m.now += time.Second / 4
			m.run.Tick(trialDeadline - m.now)
		}
	}
	return m
}

// negotiatingRounds leaves out those of the appraisal.
func (m *trial) negotiatingRounds() uint32 {
	return untilAppraisal(m).run.Round - uint32(len(m.run.Branches))
}

func TestNoAnswerToAnAppraisalChangesOrLosesTheAgreement(t *testing.T) {
	want := newTrial(t, 1).overlapping().version()
	for status := range pb.Answer_Status_name {
		m := untilAppraisal(newTrial(t, 1).overlapping())
		m.answers = func(call Call) bool {
			if call.Area != "east" {
				return true
			}
			if m.run.Receive(call.CallName, &pb.Answer{Status: pb.Answer_Status(status)}, trialDeadline-m.now) != nil {
				t.Logf("status %d is no answer", status)
			}
			return false
		}
		got := m.version()
		if !sameFlows(want, got) || fmt.Sprint(got.States) != fmt.Sprint(want.States) {
			t.Errorf("status %d changes the agreement", status)
		}
		if price := got.Prices["east-hub"].From[0]; price != 75 {
			t.Errorf("after status %d the price is %g, and not the one that came with the plan", status, price)
		}
	}
}

func TestAnAreaThatHangsAtItsAppraisalCostsLittleTime(t *testing.T) {
	for _, stated := range []bool{true, false} {
		m, most := newTrial(t, 1).overlapping(), 90*time.Second
		if m.traders["east"].statesNoPrices = !stated; stated {
			most = 20 * time.Second
		}
		began := untilAppraisal(m).now
		m.answers = func(call Call) bool { return call.Area != "east" }
		prices := m.version().Prices["east-hub"]
		if m.now-began > most || math.IsNaN(prices.From[0]) == stated || math.IsNaN(prices.To[0]) {
			t.Errorf("after %v the prices are %v", m.now-began, prices)
		}
	}
}

func TestAppraisalGoesOnFromACheckpointAndEndsBeforeTheReserve(t *testing.T) {
	for _, late := range []bool{false, true} {
		m := untilAppraisal(newTrial(t, 1).overlapping())
		var err error
		if m.run, err = Restore(m.run.Checkpoint()); err != nil {
			t.Fatal(err)
		}
		if !late {
			wantPrices(t, m.version(), "west-hub", 73, 73, true)
			continue
		}
		m.run.Tick(trialDeadline / 20)
		agreement, _ := m.run.Outcome()
		if agreement == nil {
			t.Fatal("the run waits for prices within its reserve")
		}
		wantPrices(t, agreement, "west-hub", 200, 90, false)
	}
}

func TestEndPricesMayBeUnknownButNotInfiniteOrTooFew(t *testing.T) {
	m := untilAppraisal(newTrial(t, 1))
	call := m.run.Calls()[1]
	for _, c := range []struct {
		prices []float64
		valid  bool
	}{{[]float64{1}, false}, {[]float64{1, math.Inf(-1)}, false}, {[]float64{1, 1e19}, false}, {[]float64{1, math.NaN()}, true}} {
		if err := m.run.Receive(call.CallName, &pb.Answer{Status: pb.Answer_STATUS_SOLVED, EndPrices: c.prices}, trialDeadline-m.now); (err == nil) != c.valid {
			t.Errorf("%v gives %v", c.prices, err)
		}
	}
}
