package method

import (
	"math"
	"slices"
	"testing"

	"tieline/internal/method/table"
)

func TestAContradictedPriceOfKeptFlowsIsUnknownUntilPricingAnswersTheDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		price, lackingMW           float64
		converged, held, coldAgain bool
		unknown                    bool
	}{
		"still lacking":         {price: 50, lackingMW: 10, converged: true, held: true, unknown: true},
		"after a cold start":    {price: 50, lackingMW: 10, converged: true, held: true, coldAgain: true, unknown: true},
		"inherited prices":      {price: 50, held: true, unknown: true},
		"nothing is lacking":    {price: 50, converged: true, held: true},
		"the price has got far": {price: 4500, lackingMW: 10, converged: true, held: true},
		"far above the cost":    {price: 9000, lackingMW: -10, converged: true, held: true, unknown: true},
		"new flows":             {price: 50, lackingMW: 10, converged: true},
	} {
		b := newTrial(t, 1).main()
		r, periods := b.run, b.run.Coupling.Periods
		byTie := func(value float64) table.Table {
			return table.Of(len(r.Coupling.Ties), periods, func(int, int) float64 { return value })
		}
		if r.Base.ShownCosts = byTie(5000); c.coldAgain {
			startCold(b)
		}
		m := b.Market
		m.FlowsMW = byTie(0)
		for _, a := range m.Areas {
			a.Terms.ExportsMW, a.Latest.ExportsMW = table.Zeros(len(a.Ends), periods), table.Zeros(len(a.Ends), periods)
		}
		m.Areas[0].Latest.ExportsMW[0][0] = -c.lackingMW
		r.Equilibrium, r.Best = &equilibrium{Market: m, Converged: c.converged}, &agreement{Held: c.held}
		prices := byTie(c.price)
		if shown := r.correctPrices(prices); math.IsNaN(prices[0][0]) != c.unknown || (shown != nil) != c.unknown {
			t.Errorf("%s: the prices are %v, and the next run is told of %v", name, prices, shown)
		}
	}
}

func TestShownCostsMoveWithTheirPeriods(t *testing.T) {
	from := func(period int, costs ...float64) []byte {
		return encode(warmStart{FromPeriod: period, Periods: len(costs), Prices: []warmTie{{"a-b", costs, costs}}})
	}
	whole := Backfill(from(1, noCostShown, 300), from(0, 5000, 1000, noCostShown))
	if costs := readWarmStart(whole).Prices[0].ShownCosts; !slices.Equal(costs, []float64{5000, noCostShown, 300}) {
		t.Errorf("backfilled, they are %v", costs)
	}
	if costs := readWarmStart(Roll(whole, 1)).Prices[0].ShownCosts; !slices.Equal(costs, []float64{noCostShown, 300, 300}) {
		t.Errorf("rolled, they are %v", costs)
	}
}

func TestOnlyAnExportersSteadyCostInAZoneOutOfBalanceCastsDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		price, priced, confirmed, exportsMW, lackingMW float64
		unknown                                        bool
	}{
		"a price too low":       {price: 200, priced: 300, confirmed: 300, exportsMW: 20, lackingMW: 10, unknown: true},
		"a price too high":      {price: 500, priced: 300, confirmed: 300, exportsMW: 20, lackingMW: -10, unknown: true},
		"a negative cost":       {price: -100, priced: -300, confirmed: -300, exportsMW: 20, lackingMW: -10, unknown: true},
		"a negative price near": {price: -280, priced: -300, confirmed: -300, exportsMW: 20, lackingMW: -10},
		"free power":            {price: 1, exportsMW: 20, lackingMW: -10},
		"a zone in balance":     {price: 200, priced: 300, confirmed: 300, exportsMW: 20},
		"a cost that moved":     {price: 200, priced: 300, confirmed: 400, exportsMW: 20, lackingMW: 10},
		"an importer":           {price: 200, priced: 300, confirmed: 300, exportsMW: -20, lackingMW: 10},
	} {
		b := newTrial(t, 1).main()
		r, m, periods := b.run, b.Market, b.run.Coupling.Periods
		filled := func(rows int, value float64) table.Table {
			return table.Of(rows, periods, func(int, int) float64 { return value })
		}
		m.FlowsMW, m.TypicalPrice = filled(len(r.Coupling.Ties), 0), 50
		for _, a := range m.Areas {
			a.Terms.ExportsMW = filled(len(a.Ends), 0)
			a.Latest = point{filled(len(a.Ends), 0), filled(len(a.Ends), -c.priced)}
		}
		first := m.Areas[0]
		first.Latest.ExportsMW[0][0], first.Terms.ExportsMW[0][0] = c.exportsMW, c.exportsMW+c.lackingMW
		r.Equilibrium, r.Best = &equilibrium{Market: m, Converged: true}, &agreement{Areas: m.copy().Areas}
		r.Best.Areas[0].MarginalCosts = filled(len(first.Ends), -c.confirmed)
		prices := filled(len(r.Coupling.Ties), c.price)
		if r.correctPrices(prices); math.IsNaN(prices[0][0]) != c.unknown || math.IsNaN(prices[0][1]) {
			t.Errorf("%s: the prices are %v", name, prices)
		}
	}
}
