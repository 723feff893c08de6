package method

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// ring has three areas with networks on a loop of ties with reactances, and one period. Each area has
// answered that it is content with no flow at a price of 30.
func ring(t *testing.T) *branch {
	grid, limitsMW := &pb.Grid{Periods: 1, Areas: []string{"0", "1", "2"}}, []float64{500}
	for i, name := range grid.Areas {
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: name, FromArea: name, ToArea: fmt.Sprint((i + 1) % 3), LimitMw: limitsMW, ReverseLimitMw: limitsMW, Reactance: proto.Float64(0.1),
		})
	}
	r := New(Problem{Grid: grid, Settings: testSettings()})
	r.Tick(trialDeadline)
	b := r.Branches[0]
	b.Market.TypicalPrice = 30
	for _, a := range b.Market.Areas {
		if err := r.Coupling.Describe(a.Index, []float64{0, 0, 0, 0.1}); err != nil {
			t.Fatal(err)
		}
		a.Latest = point{table.Zeros(4, 1), table.Table{{-30}, {-30}, {0}, {0}}}
		a.Curve = a.Latest
	}
	b.Market.openPenalties()
	b.Market.clear()
	r.Equilibrium = newEquilibrium(b.Market, b.Market.meanMultipliers())
	return b
}

func TestARowThatOvershootsBecomesSofterAgain(t *testing.T) {
	m := ring(t).Market
	a := m.Areas[0]
	a.Firmness, a.OffMW = table.Table{{100}, {100}, {1}, {1}}, table.Table{{-5}, {0}, {0}, {0}}
	m.firmWhereStuck(a, table.Table{{5}, {0}, {0}, {0}}, table.Table{{-10}, {0}, {0}, {0}})
	if a.Firmness[0][0] >= 100 || a.Firmness[1][0] != 100 {
		t.Errorf("the firmness is %v", a.Firmness)
	}
}

// An area that is indifferent between its ties would earn any difference in their prices on 500 MW.
func TestAMismatchRoundALoopLeavesNoDifferenceInTheProvingPrices(t *testing.T) {
	m := ring(t).Market
	m.Areas[0].Latest.ExportsMW = table.Table{{100}, {-100}, {0}, {0}}
	prices := m.provingPrices(0, hasTangent)[:3].Flatten()
	if spread := slices.Max(prices) - slices.Min(prices); spread > 1e-3 {
		t.Errorf("the prices are %v", prices)
	}
}

func TestSettlingGoesOnWhileANetworkOnALoopIsOffItsTargets(t *testing.T) {
	b := ring(t)
	b.Market.Areas[0].Latest.ExportsMW = table.Table{{10}, {-10}, {0}, {0}}
	if b.StageRounds = b.run.Settings.Settle.MostRounds; startSettling(b).step(b) != pending {
		t.Error("it left the miss to the pump")
	}
}

// rerouted returns the first area's exports once flows that break the loop law have been rerouted. Its
// market flows are the cause, and the ties are full, so no circulation can mend it.
func rerouted(m *market, r *rerouting) table.Table {
	wantedMW := table.Zeros(len(m.coupling.Ties), 1)
	wantedMW[0][0], wantedMW[1][0], wantedMW[2][0] = 500, 500, -500
	wantedMW[3][0], wantedMW[4][0] = 100, -100
	return m.coupling.Exports(0, r.reroute(m, wantedMW))
}

func TestReroutingSparesAnAreaThatKeepsMissingItsNetExport(t *testing.T) {
	m := ring(t).Market
	movedMW := func(misses float64) float64 {
		r := startRerouting(m)
		r.Net[0][0] = misses
		return math.Abs(rerouted(m, r)[:2].Net(0) - 1000)
	}
	if first, later := movedMW(0), movedMW(4); later > first/4 {
		t.Errorf("its net export moved by %g MW at first, and by %g after four misses", first, later)
	}
}

func TestReroutingKeepsWithinALimitThatAnAreaHasShown(t *testing.T) {
	m := ring(t).Market
	a, r := m.Areas[0], startRerouting(m)
	// Asked for 500 MW on its first tie, the area gives 100, and its price there rises.
	before := a.Latest.Multipliers
	a.Terms.ExportsMW = table.Table{{500}, {0}, {0}, {0}}
	a.Latest = point{table.Table{{100}, {0}, {0}, {0}}, table.Table{{-90}, {-30}, {0}, {0}}}
	r.learnCuts(m, a, before, []int{0})
	if mw := rerouted(m, r)[0][0]; mw > 101 {
		t.Errorf("it is asked for %g MW", mw)
	}
}
