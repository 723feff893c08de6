package method

import (
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/coupling"
	"tieline/internal/method/table"
)

const noonPeriod = 1

// sunnyBranch has just priced two areas, whose price is 30 but for -1,000 at noon. A large unit that is partly on has left their weights soft.
func sunnyBranch() *branch {
	const periods = 24
	limitsMW := slices.Repeat([]float64{1000}, periods)
	m := newMarket(coupling.New(&pb.Grid{Periods: periods, Areas: []string{"east", "west"}, Ties: []*pb.Tie{
		{Name: "tie", FromArea: "east", ToArea: "west", LimitMw: limitsMW, ReverseLimitMw: limitsMW},
	}}, 0))
	m.settings, m.TypicalPrice = DefaultSettings(), 30
	m.openPenalties()
	for _, a := range m.Areas {
		a.Curve = point{table.Zeros(1, periods), table.Table{slices.Repeat([]float64{-30}, periods)}}
		a.Curve.Multipliers[0][noonPeriod] = 1000
		a.Latest = a.Curve
	}
	m.clear()
	return &branch{Market: m, run: &Run{Settings: m.settings, Coupling: m.coupling, Equilibrium: &equilibrium{Market: m.copy()}}}
}

func TestASurplusThatTheFreeUnitsCannotTakeRaisesASpike(t *testing.T) {
	b, last := sunnyBranch(), 23
	east := b.Market.Areas[0]
	calm := east.Penalty.Net[last]

	for _, freeMW := range []float64{600, 600, 600, 600, 150, 150, 150} { // the rounds that follow the first two rungs
		firmSpikes(b, freeMW)
	}
	east.Curve.ExportsMW[0][noonPeriod] = 150
	b.Market.clear()

	if price := east.meanPrice(noonPeriod); price > -1500 {
		t.Errorf("a whole unit too many takes the price from -1,000 only to %.0f", price)
	}
	if before := east.Penalty.Net[noonPeriod-1]; before < 100*calm {
		t.Errorf("under a weight of %g just before noon, the area can lean on its ramps", before)
	}
	if east.Penalty.Net[last] != calm {
		t.Errorf("the weight of a calm period has gone from %g to %g", calm, east.Penalty.Net[last])
	}
}
