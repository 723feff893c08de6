package admm

import (
	"math"
	"testing"
)

func TestClearing(t *testing.T) {
	// East offers 20 + 0.05 MW and the hub bids 60 − 0.15 MW.
	for _, c := range []struct {
		name                                 string
		limitMW, flowMW, eastPrice, hubPrice float64
	}{
		{"a free tie has one price", 500, 200, 30, 30},
		{"a full tie has two", 100, 100, 25, 45},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := newMarket(t, 1)
			for name, area := range m.traders {
				a := m.area(name)
				a.Curve = point{newTable(len(a.Ends), marketPeriods), tabulate(len(a.Ends), marketPeriods, func(int, int) float64 { return -area.price })}
				a.Penalty = penalty{Net: []float64{0, 0}, Split: []float64{area.slope, area.slope}}
			}
			m.run.Ties[0].HighMW[0] = c.limitMW
			m.run.clear()

			got := []float64{m.run.FlowsMW[0][0], -m.area("east").Terms.Multipliers[0][0], -m.area("hub").Terms.Multipliers[0][0]}
			for i, want := range []float64{c.flowMW, c.eastPrice, c.hubPrice} {
				if math.Abs(got[i]-want) > 1e-9 {
					t.Fatalf("the flow and the two prices are %g", got)
				}
			}
		})
	}
}
