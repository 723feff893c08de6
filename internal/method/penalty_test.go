package method

import (
	"math"
	"testing"

	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

func TestSecantFactors(t *testing.T) {
	// Two ties and one period, with both weights at 0.1 and the first answer at the origin.
	for _, c := range []struct {
		name              string
		exportsMW, prices table.Table
		net, split        float64
	}{
		{"net export answers a common price", table.Table{{500}, {500}}, table.Table{{-200}, {-200}}, 2, 1},
		{"the split answers a difference", table.Table{{1000}, {-1000}}, table.Table{{-50}, {50}}, 1, 0.5},
		{"a vertical curve counts for no more than the cap", table.Table{{0}, {0}}, table.Table{{-900}, {-900}}, DefaultSettings().Penalty.StuckGrowth, 1},
		{"a move within the noise teaches nothing", table.Table{{0}, {0}}, table.Table{{-0.001}, {-0.001}}, 1, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := &market{coupling: &coupling.Coupling{Periods: 1, Meshes: make([]coupling.Mesh, 1)}, settings: DefaultSettings(), TypicalPrice: 200}
			m.settings.Penalty.Trust = 1
			a := &area{Ends: make([]coupling.End, 2), Ties: 2, CapacityMW: 1000, Latest: point{c.exportsMW, c.prices}}
			a.Penalty = penalty{Net: []float64{0.1}, Split: []float64{0.1}}
			m.followSecants(a, point{table.Zeros(2, 1), table.Zeros(2, 1)}, 0)
			net, split := a.Penalty.Net[0]/0.1, a.Penalty.Split[0]/0.1
			if math.Abs(net-c.net) > 0.01 || math.Abs(split-c.split) > 0.01 {
				t.Errorf("the factors are %.3f and %.3f, want %g and %g", net, split, c.net, c.split)
			}
		})
	}
}

func TestAnAreaWithOneTieForgetsAPriceSpike(t *testing.T) {
	m := hubMarket(1, 500)
	m.openPenalties()
	a := m.Areas[1]
	opening := a.Penalty.Split[0]
	for _, factor := range []float64{1e4, 1e-4} {
		m.setPenalty(a, func(t int) (net, split float64) { return factor * a.Penalty.Net[t], a.Penalty.Split[t] })
	}
	if a.Penalty.Split[0] > 1.01*opening {
		t.Errorf("the weight on its tie opened at %g, and is left at %g", opening, a.Penalty.Split[0])
	}
}
