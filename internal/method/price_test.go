package method

import (
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestPricingTakesTheSameRoundsInAnyCurrency(t *testing.T) {
	sweeps := map[int]bool{}
	for _, scale := range []float64{1e-6, 1, 1e6} {
		m := newTrial(t, scale)
		m.agree(200, 100, 2)
		sweeps[m.traders["east"].calls("price")] = true
	}
	if len(sweeps) != 1 {
		t.Errorf("the counts of sweeps differ: %v", sweeps)
	}
}

// Stiff penalties make the flows agree at once, wherever they happen to be.
func TestAgreementOnWrongPricesIsNotConvergence(t *testing.T) {
	m := newTrial(t, 1)
	stiffened := false
	m.watch = func() {
		if m.in(is[*pricing]) && !stiffened {
			stiffened = true
			m.main().Market.stiffen(1e4)
			m.main().Market.clear()
		}
	}
	m.agree(200, 100, 5.01) // Pricing stops 5.3 MW out, which is within its share of the value traded.
}

func TestPricingRecoversFromPenaltiesThatAreFarTooSoft(t *testing.T) {
	m := newTrial(t, 1)
	softened := false
	m.watch = func() {
		if m.in(is[*pricing]) && !softened {
			softened = true
			m.main().Market.stiffen(m.run.Settings.Penalty.Softest)
			m.main().Market.clear()
		}
	}
	m.agree(200, 100, 5)
}

func TestNoAgreementIsProved(t *testing.T) {
	for name, mostMW := range map[string]float64{"while pricing": 150, "by 5 MW": 195, "once overlooked by the stopping test": 199} {
		t.Run(name, func(t *testing.T) {
			m := newTrial(t, 1)
			// The hub must import more than east can export.
			m.traders["hub"].relaxedMW, m.traders["hub"].committedMW = -200, -200
			m.traders["east"].relaxedMW, m.traders["east"].committedMW = mostMW, mostMW
			for _, area := range m.traders {
				area.takes = each(0)
			}
			_, failure := m.play()
			if failure == nil || failure.Refusal != pb.Run_REFUSAL_NO_AGREEMENT {
				t.Fatalf("the failure is %v", failure)
			}
			if !strings.HasSuffix(failure.Reason, ": tie east-hub in periods 0-1") {
				t.Errorf("the reason is %q", failure.Reason)
			}
		})
	}
}

func TestAShortfallIsProvedBesideASlowArea(t *testing.T) {
	m := slowTrial(t, "east")
	m.traders["west"].lacksMW = 50
	if _, failure := m.play(); failure == nil || !strings.Contains(failure.Reason, "west is short") {
		t.Errorf("the failure is %v", failure)
	}
}

func TestScarcityIsNotMistakenForNoAgreement(t *testing.T) {
	for slope, suspect := range map[float64]bool{20: false, 2000: true} {
		m := newTrial(t, 1)
		m.traders["hub"].relaxedMW, m.traders["hub"].committedMW = -200, -200
		m.traders["east"].slope = slope
		m.agree(200, 200, 0.5)
		if calls := m.traders["east"].calls("certify"); calls > 0 != suspect {
			t.Errorf("at a slope of %g, a proof was tried %d times", slope, calls)
		}
	}
}

func TestPeriodsAreNamedAsTheStudyNumbersThem(t *testing.T) {
	for want, chosen := range map[string]string{"": "......", "period 15": ".....x", "periods 10-12, 14": "xxx.x."} {
		if got := describePeriods(10, 6, func(t int) bool { return chosen[t] == 'x' }); got != want {
			t.Errorf("%s is described as %q, want %q", chosen, got, want)
		}
	}
}

// The areas' prices are good enough for a bound, but so unsteady that the estimate of the gap never looks it.
func TestPricingEndsAlthoughASolversPricesNeverSettle(t *testing.T) {
	m := newTrial(t, 1)
	for _, area := range m.traders {
		area.takes, area.quoteError = each(0), 1
	}
	if m.version(); m.traders["east"].calls("price") > 500 {
		t.Errorf("it took %d rounds", m.traders["east"].calls("price"))
	}
}

// The hub's price is ten thousand times its neighbours', so both ties are full and earn a great rent.
func TestPricingEndsAlthoughAFullTieLacksAFractionOfAMW(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["hub"].price, m.traders["east"].unusedMW = 3e5, 0.1
	if m.agree(trialLimitMW, trialLimitMW, 0.5); m.traders["east"].calls("price") > 40 {
		t.Errorf("it took %d rounds", m.traders["east"].calls("price"))
	}
}

func TestPricingThatKeepsFailingItsTestGoesOnAsPlainADMM(t *testing.T) {
	m := hubMarket(1, 500)
	m.quote([]float64{-30}, []float64{-30})
	m.openPenalties()
	a, b := m.Areas[0], &branch{Market: m, run: &Run{}}
	b.run.Solves = make([]uint32, 2)
	p := &pricing{FailedTests: 3, Heard: map[int]bool{}}
	p.learn(b, a, priceTask(a), &pb.Answer{ExportsMw: []float64{100}, Multipliers: []float64{-30}})
	if mw := a.Curve.ExportsMW[0][0]; mw != 50 {
		t.Errorf("the curve moved %g MW of the 100 to the answer", mw)
	}
}

// The estimate that decides when to test may stay too high, for example where a solver misstates its prices.
func TestTheStoppingTestIsTakenInTheEndWhateverTheEstimateSays(t *testing.T) {
	m := newTrial(t, 1)
	m.run.Settings.Price.EstimateTolerance = -1
	m.agree(200, 100, 1)
}

func TestRoundingNoiseIsNotTakenForThePrice(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["east"].price, m.traders["hub"].price = 1e-14, 1e-14
	m.watch = func() {
		if price := m.main().Market.TypicalPrice; m.in(is[*pricing]) && price != m.traders["west"].price {
			t.Fatalf("the typical price is %g", price)
		}
	}
	m.playUntilDeadline()
}

// The hub must import more than east can export, but proves nothing, as an operator's own engine cannot.
func TestRunawayMultipliersNeverMakeAnHonestAnswerLookFaulty(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["hub"].relaxedMW, m.traders["east"].relaxedMW = -200, 150
	for range 1000 {
		call := m.run.Calls()[0]
		answer := m.traders[call.Area].reply(call.Task)
		for n, multiplier := range call.Task.GetPrice().GetTerms().GetMultipliers() {
			answer.Multipliers[n], answer.Shortfall = 3*multiplier, []bool{true, true} // So an area prices its shortfall.
		}
		answer.ExcessMw = 0
		if err := m.run.Receive(call.CallName, answer, trialDeadline); err != nil {
			t.Fatal(err)
		}
	}
}

func TestFlowsAreNotKeptOnALooseBound(t *testing.T) {
	loose := func() *trial {
		m := newTrial(t, 1).withStandingPlans()
		m.traders["east"].boundSlack = 1e7
		return m
	}
	m := loose().follow(loose().version())
	m.traders["east"].price = 30
	m.agree(150, 100, 10)
}

// A tie with losses at a negative price leaves such a bound. Four failed tests would take nearly all of the run's 30 rounds.
func TestALooseBoundDoesNotKeepSlowRoundsPricingUntilTheDeadline(t *testing.T) {
	m := newTrial(t, 1)
	for _, area := range m.traders {
		area.takes = each(30 * time.Second)
	}
	m.traders["east"].boundSlack = 500
	m.agree(200, 100, 20)
}
