package method

import "testing"

func TestOnlyALongRunWhoseFlowsMeetAtAHugePriceTakesANewScale(t *testing.T) {
	for name, c := range map[string]struct {
		rounds         int
		price, offMW   float64
		short, stalled bool
	}{
		"stalled":                 {rounds: stalledRounds, price: 1e5, stalled: true},
		"early in the run":        {rounds: stalledRounds - 1, price: 1e5},
		"an ordinary price":       {rounds: stalledRounds, price: 1e3},
		"too high for the border": {rounds: stalledRounds, price: 1e12},
		"flows apart":             {rounds: stalledRounds, price: 1e5, offMW: 50},
		"an area is short":        {rounds: stalledRounds, price: 1e5, short: true},
	} {
		b, a := twoNetworks(t)
		a.Terms.Multipliers, a.Shortfall = rows(-c.price, -c.price, 0, 0), []bool{c.short}
		a.Latest.ExportsMW = rows(c.offMW, 0, 0, 0)
		was := b.Market.TypicalPrice
		if (&pricing{Rounds: c.rounds}).correctScale(b); b.Market.TypicalPrice > was != c.stalled {
			t.Errorf("%s: the typical price went from %g to %g", name, was, b.Market.TypicalPrice)
		}
	}
}

func TestTheMoneyScaleIsNotRaisedUntilPricesCannotCrossTheBorder(t *testing.T) {
	for typical, raised := range map[float64]bool{50: true, 5e4: true, 5e7: false} {
		m := newTrial(t, 1)
		m.answers = func(Call) bool { return m.in(is[*quoting]) }
		m.playUntilDeadline()
		b := m.main()
		b.Market.TypicalPrice, b.Market.Areas[0].Terms.Multipliers[0][0] = typical, 2*reachablePrices*typical
		b.Certificate = &certificate{Priced: map[int]bool{0: true}, TypicalPrice: typical}
		if b.concludeProof(); m.main().Market.TypicalPrice > typical != raised {
			t.Errorf("a typical price of %g is raised: %v", typical, !raised)
		}
	}
}
