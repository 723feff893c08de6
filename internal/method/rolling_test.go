package method

import (
	"slices"
	"testing"
)

func warmFrom(from int, multipliers ...float64) []byte {
	return encode(warmStart{FromPeriod: from, Periods: len(multipliers), Prices: []warmTie{{Name: "a-b", Multipliers: multipliers}}})
}

func TestTomorrowStartsFromTodaysPricesMorningIncluded(t *testing.T) {
	evening := Backfill(warmFrom(3, 41), warmFrom(0, 10, 20, 30, 40))
	rolled := readWarmStart(Roll(evening, 2))
	if got := rolled.Prices[0].Multipliers; rolled.FromPeriod != 0 || !slices.Equal(got, []float64{30, 41, 30, 41}) {
		t.Errorf("the rolled prices are %v, from period %d", got, rolled.FromPeriod)
	}
}

func TestARunOverTheWholeHorizonIsWarmAfterAnIntradayOne(t *testing.T) {
	base := newTrial(t, 1).version()
	intraday := readWarmStart(base.WarmStart)
	for _, series := range intraday.series() {
		*series = (*series)[1:]
	}
	intraday.FromPeriod, intraday.Periods = 1, intraday.Periods-1
	base.WarmStart = Roll(Backfill(encode(intraday), base.WarmStart), 1)
	m := newTrial(t, 1).follow(base)
	if !m.run.Base.Warm {
		t.Error("the run starts cold")
	}
	m.agree(200, 100, 10)
}
