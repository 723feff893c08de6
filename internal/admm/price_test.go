package admm

import (
	"strings"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
)

func TestPricingTakesTheSameRoundsInAnyCurrency(t *testing.T) {
	sweeps := map[int]bool{}
	for _, scale := range []float64{1e-6, 1, 1e6} {
		m := newMarket(t, scale)
		m.agree(200, 100, 2)
		sweeps[m.run.Pricing.Sweeps] = true
	}
	if len(sweeps) != 1 {
		t.Errorf("the counts of sweeps differ: %v", sweeps)
	}
}

// Stiff penalties make the flows agree at once, wherever they happen to be.
func TestAgreementOnWrongPricesIsNotConvergence(t *testing.T) {
	m := newMarket(t, 1)
	stiffened := false
	m.watch = func() {
		if m.run.Stage == stagePrice && !stiffened {
			stiffened = true
			m.run.rebalance(1e4)
		}
	}
	m.agree(200, 100, 5.01) // Pricing stops 5.3 MW out, which is within its share of the value traded.
}

func TestPricingRecoversFromPenaltiesThatAreFarTooSoft(t *testing.T) {
	m := newMarket(t, 1)
	softened := false
	m.watch = func() {
		if m.run.Stage == stagePrice && !softened {
			softened = true
			m.run.rebalance(softest)
		}
	}
	m.agree(200, 100, 5)
}

func TestNoAgreementIsProved(t *testing.T) {
	for name, mostMW := range map[string]float64{"while pricing": 150, "once overlooked by the stopping test": 195, "by 1 MW": 199} {
		t.Run(name, func(t *testing.T) {
			m, overlooked := newMarket(t, 1), mostMW > 150
			// The hub must import more than east can export.
			m.traders["hub"].relaxedMW, m.traders["hub"].committedMW = -200, -200
			m.traders["east"].relaxedMW, m.traders["east"].committedMW = mostMW, mostMW
			for _, area := range m.traders {
				area.takes = always(0)
			}
			_, failure := m.play()
			if failure == nil || failure.Refusal != pb.Run_REFUSAL_NO_AGREEMENT {
				t.Fatalf("the failure is %v", failure)
			}
			if scrutinised := m.run.Reaching.ScrutinyRounds > 0; scrutinised != overlooked {
				t.Errorf("scrutinised: %v", scrutinised)
			}
			if !strings.HasSuffix(failure.Reason, ": tie east-hub in periods 0-1") {
				t.Errorf("the reason is %q", failure.Reason)
			}
		})
	}
}

func TestScarcityIsNotMistakenForNoAgreement(t *testing.T) {
	m := newMarket(t, 1)
	m.traders["hub"].relaxedMW, m.traders["hub"].committedMW = -200, -200
	m.traders["east"].slope = 20
	m.agree(200, 200, 0.5)
	if m.traders["east"].calls(pb.Task_KIND_REACH) == 0 {
		t.Error("the prices raised no suspicion, so nothing was tested")
	}
}

func TestPeriodsAreNamedAsTheStudyNumbersThem(t *testing.T) {
	r := &Run{negotiation{FromPeriod: 10, Periods: 6}}
	for want, chosen := range map[string]string{"": "......", "period 15": ".....x", "periods 10-12, 14": "xxx.x."} {
		if got := r.describePeriods(func(t int) bool { return chosen[t] == 'x' }); got != want {
			t.Errorf("%s is described as %q, want %q", chosen, got, want)
		}
	}
}
