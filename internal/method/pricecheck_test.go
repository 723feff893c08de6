package method

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// checkingTrial is played until it has asked the given area for its relaxed costs. Area 0 is the slow one.
func checkingTrial(t *testing.T, area string) *trial {
	t.Helper()
	settings := testSettings()
	settings.Improve.UsualTime, settings.Improve.UsualRounds = 0, 0
	grid, fleets := slowLumpyDay.study(10)
	m := slowLumpyDay.trial(t, Problem{Grid: grid, Settings: settings}, fleets)
	isAsked := func(call Call) bool { return call.Area == area && m.in(checkStage) }
	for ; m.now < trialDeadline; m.now += time.Second / 4 {
		m.run.Tick(trialDeadline - m.now)
		for _, call := range m.run.Calls() {
			if isAsked(call) {
				return m
			}
			m.serve(call)
		}
	}
	t.Fatalf("area %s was never asked", area)
	return nil
}

func TestNoAnswerToThePriceCheckChangesOrLosesTheAgreement(t *testing.T) {
	for _, area := range []string{"0", "1"} {
		for _, status := range []pb.Answer_Status{
			pb.Answer_STATUS_SOLVED, pb.Answer_STATUS_SOLVER_FAILED, pb.Answer_STATUS_STATE_LOST,
			pb.Answer_STATUS_INFEASIBLE, pb.Answer_STATUS_BAD_INPUT, pb.Answer_STATUS_PLANS_ONLY,
		} {
			m := checkingTrial(t, area)
			before := m.run.publishable()
			if status != pb.Answer_STATUS_SOLVED {
				if err := m.run.Receive(m.run.Calls()[0].CallName, &pb.Answer{Status: status}, trialDeadline-m.now); err != nil {
					t.Fatal(err)
				}
			}
			if after, failure := m.play(); !reflect.DeepEqual(before, after) {
				t.Errorf("area %s answered %v, and %v became %v, %v", area, status, before, after, failure)
			}
		}
	}
}

func TestARunDoesWithoutThePriceCheckIfAnAreaHangsAtIt(t *testing.T) {
	for area, patience := range map[string]time.Duration{"0": 2 * slowCall, "1": 2 * DefaultSettings().SlowAreas.BriefCall} {
		m := checkingTrial(t, area)
		asked := m.now
		m.answers = func(Call) bool { return false }
		if agreement, _ := m.play(); agreement == nil || m.now > asked+patience+time.Second {
			t.Errorf("area %s was asked at %v, and the run ended at %v with %v", area, asked, m.now, agreement)
		}
	}
}

func TestThePriceCheckGoesOnFromACheckpoint(t *testing.T) {
	for _, area := range []string{"0", "1"} {
		m := checkingTrial(t, area)
		var err error
		if m.run, err = Restore(m.run.Checkpoint()); err != nil {
			t.Fatal(err)
		}
		m.play()
		if costs := m.run.Equilibrium.RelaxedCosts; len(costs[0]) == 0 || len(costs[1]) == 0 {
			t.Errorf("after a restart during the call to area %s, the costs are %v", area, costs)
		}
	}
}

func TestAfterALongFailoverTheAgreementIsPublishedUnchecked(t *testing.T) {
	m := checkingTrial(t, "0")
	run, err := Restore(m.run.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	run.Tick(trialDeadline / 3)
	if agreement, _ := run.Outcome(); agreement == nil {
		t.Errorf("the run still waits for %v", run.Progress().GetWaitingFor())
	}
}

// An earlier build may have proposed the agreement of such a checkpoint.
func TestARunThatHasEndedUncheckedIsNotTakenUpAgain(t *testing.T) {
	m := checkingTrial(t, "1")
	m.run.SettleForBest()
	m.run.Equilibrium.RelaxedCosts = nil
	m.run.Tick(trialDeadline - m.now)
	if agreement, _ := m.run.Outcome(); agreement == nil {
		t.Errorf("the run waits for %v", m.run.Progress().GetWaitingFor())
	}
}

func TestAPriceIsUnknownOnlyIfAllRelaxedCostsAreFarFromItOnOneSide(t *testing.T) {
	for name, c := range map[string]struct {
		costs []float64
		shown float64
	}{
		"all above":        {[]float64{300, 1000, 200}, 200},
		"all below":        {[]float64{-10, 60, 20}, 60},
		"on both sides":    {[]float64{300, 1000, 20}, noCostShown},
		"one is near":      {[]float64{300, 1000, 120}, noCostShown},
		"one did not tell": {[]float64{300, 1000}, noCostShown},
	} {
		b := newTrial(t, 1).main()
		r, m := b.run, b.Market
		filled := func(rows int, value float64) table.Table {
			return table.Of(rows, trialPeriods, func(int, int) float64 { return value })
		}
		m.FlowsMW, m.TypicalPrice = filled(len(r.Coupling.Ties), 0), 50
		r.Equilibrium, r.Best = &equilibrium{Market: m, Converged: true, RelaxedCosts: make([]table.Table, len(m.Areas))}, &agreement{Held: true}
		for i, cost := range c.costs {
			r.Equilibrium.RelaxedCosts[i] = filled(len(m.Areas[i].Ends), cost)
		}
		prices := filled(len(r.Coupling.Ties), 100)
		shown, unknown := r.correctPrices(prices), c.shown != noCostShown
		if slices.ContainsFunc(prices.Flatten(), math.IsNaN) != unknown || unknown && shown[0][0] != c.shown {
			t.Errorf("%s: the prices are %v, and the next run is told of %v", name, prices, shown)
		}
	}
}
