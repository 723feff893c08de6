package method

import (
	"math"
	"testing"
)

// Any price between those of its ends proves that a full tie should be full, however far they have moved.
func TestAFullTieIsPublishedAtTodaysPrices(t *testing.T) {
	for _, slow := range [][]string{nil, {"hub"}} {
		for _, fallen := range []string{"", "east", "hub"} {
			full := func() *trial {
				m := slowTrial(t, slow...)
				for _, tie := range m.grid.Ties {
					tie.LimitMw = []float64{20, 20}
				}
				for _, a := range m.traders {
					a.relaxedMW, a.committedMW, a.leastMW = 20, 20, -20
				}
				m.run = New(Problem{Grid: m.grid, Settings: testSettings()})
				return m
			}
			base := full().version()
			m := full().withStandingPlans().follow(base)
			if m.traders["hub"].price = 100; fallen != "" {
				m.traders[fallen].stands = false
			}
			again := m.version()
			const east, hub = 20 + 0.05*20, 100 - 0.15*20
			if got := again.Prices["east-hub"]; !sameFlows(base, again) || math.Abs(got.Middle[0]-(east+hub)/2) > 1 || math.Abs(got.Spread[0]-(hub-east)) > 1 {
				t.Errorf("with %v slow and the plan of %q fallen: the prices are %v at the flows %v", slow, fallen, got, again.Flows)
			}
		}
	}
}

func TestAnEnginesPriceOnAFullTieIsNotTempered(t *testing.T) {
	m := engineTrial(t, 0, "hub")
	for _, tie := range m.grid.Ties {
		tie.LimitMw = []float64{20, 20}
	}
	for _, a := range m.traders {
		a.relaxedMW, a.committedMW, a.leastMW = 20, 20, -20
	}
	m.run = New(Problem{Grid: m.grid, Settings: testSettings()})
	m.withStandingPlans().follow(m.version()).traders["hub"].price = 1000
	const east, hub = 20 + 0.05*20, 1000 - 0.15*20
	if got := m.version().Prices["east-hub"].Middle[0]; math.Abs(got-(east+hub)/2) > 1 {
		t.Errorf("the price is %g", got)
	}
}
