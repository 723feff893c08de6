package method

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

func warmFrom(from int, multipliers ...float64) []byte {
	return encode(warmStart{FromPeriod: from, Periods: len(multipliers), Prices: []warmTie{{Name: "a-b", Multipliers: multipliers}}})
}

func withoutFirstPeriod(encoded []byte) []byte {
	intraday := readWarmStart(encoded)
	for _, series := range intraday.series() {
		*series = (*series)[1:]
	}
	intraday.FromPeriod, intraday.Periods = 1, intraday.Periods-1
	return encode(intraday)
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
	base.WarmStart = Roll(Backfill(withoutFirstPeriod(base.WarmStart), base.WarmStart), 1)
	m := newTrial(t, 1).follow(base)
	if !m.run.Base.Warm {
		t.Error("the run starts cold")
	}
	m.agree(200, 100, 10)
}

// A ramp forces flow in the first period that a run opens, but that is no reason to give up the version's flows.
func TestARunThatOpensEarlierPeriodsStillHasTheVersionsFlowsToKeep(t *testing.T) {
	limitsMW := []float64{500, 500}
	grid := &pb.Grid{Periods: 2, Areas: []string{"a", "b"}, Ties: []*pb.Tie{
		{Name: "ramped", FromArea: "a", ToArea: "b", LimitMw: limitsMW, ReverseLimitMw: limitsMW, RampMw: []float64{50, 50}},
		{Name: "opposing", FromArea: "a", ToArea: "b", LimitMw: limitsMW, ReverseLimitMw: limitsMW},
	}}
	base := []*pb.Flow{{Tie: "ramped", Mw: []float64{300, 300}}, {Tie: "opposing", Mw: []float64{-100, -100}}}
	warmStartFrom := func(period int) []byte {
		r := New(Problem{Grid: grid, FromPeriod: period, Base: base})
		r.Equilibrium = &equilibrium{Market: r.Branches[0].Market, Prices: table.Zeros(2, 2-period)}
		r.Equilibrium.Market.TypicalPrice = 1
		r.Equilibrium.Market.openPenalties()
		for _, a := range r.Equilibrium.Market.Areas {
			a.Curve = point{r.Equilibrium.Prices, r.Equilibrium.Prices}
		}
		return r.warmStart()
	}
	again := New(Problem{Grid: grid, Base: base, WarmStart: Backfill(warmStartFrom(1), warmStartFrom(0))})
	if !again.Base.Warm || again.Base.FlowsMW == nil {
		t.Errorf("warm is %v, and the flows to keep are %v", again.Base.Warm, again.Base.FlowsMW)
	}
}
