package method

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// These show what each rule for networks on loops does. What it gains needs a real grid: see journal/ablation.md.

// twoNetworks are joined by two ties with a reactance. Both areas are at their targets of no flow, at a price of 10.
func twoNetworks(t *testing.T) (*branch, *area) {
	grid := &pb.Grid{Periods: 1, Areas: []string{"a", "b"}}
	for _, name := range []string{"1", "2"} {
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: name, FromArea: "a", ToArea: "b", LimitMw: []float64{100}, ReverseLimitMw: []float64{100}, Reactance: proto.Float64(0.1),
		})
	}
	b := New(Problem{Grid: grid}).Branches[0]
	m := b.Market
	m.TypicalPrice = 10
	for _, a := range m.Areas {
		if err := m.coupling.Describe(a.Index, []float64{0, 0, 0, 0.1}); err != nil {
			t.Fatal(err)
		}
		a.Latest = point{rows(0, 0, 0, 0), rows(-10, -10, 0, 0)}
		a.Curve, a.Terms = a.Latest, a.Latest
	}
	m.openPenalties()
	b.begin(attempt{})
	b.run.Equilibrium = newEquilibrium(m, m.prices())
	return b, m.Areas[0]
}

// rows are those of one period: the two ties, and then the two market flows.
func rows(values ...float64) table.Table { return table.Unflatten(values, len(values), 1) }

func TestAStuckRowGrowsFirmerHoldsUpPricingAndEasesOnceItOvershoots(t *testing.T) {
	b, a := twoNetworks(t)
	b.run.Tick(trialDeadline)
	answer := func(offMW float64) {
		earlier := a.Latest
		a.Latest.ExportsMW = rows(offMW, 0, 0, 0)
		b.Market.stiffenWhereStuck(a, earlier, a.Terms, 1)
	}
	for range 10 {
		answer(5)
	}
	firmest := a.firmness(0, 0)
	if firmest < 10 || a.firmness(1, 0) != 1 {
		t.Errorf("the stuck tie is %g times firmer, and the other %g", firmest, a.firmness(1, 0))
	}
	if !(&pricing{}).straining(b) {
		t.Error("pricing could stop while a tie is stuck")
	}
	if answer(-5); a.firmness(0, 0) >= firmest {
		t.Error("a tie that overshot is as firm as it was")
	}
}

func TestTheHighPriceOfAFullLineIsBelievedWhileUnitsAreFixed(t *testing.T) {
	b, a := twoNetworks(t)
	a.Latest.Multipliers = rows(-300, -10, 0, 0)
	if price := -b.tempered(a)[0][0]; price != 300 {
		t.Errorf("a price of 300 counts as %g", price)
	}
}

func TestFirmingGoesOnUntilTheNetworksAreNearAndNearerAfterAFailedAttempt(t *testing.T) {
	for _, c := range []struct {
		offMW  float64
		failed int
		goesOn bool
	}{{2, 0, true}, {0.5, 0, false}, {0.5, 1, true}} {
		b, a := twoNetworks(t)
		b.run.Tick(trialDeadline)
		b.Attempt.Number, a.Latest.ExportsMW = c.failed, rows(0, 0, c.offMW, -c.offMW)
		if goesOn := startFirming(b).step(b) == pending; goesOn != c.goesOn {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestAMarketFlowHasALowPremiumUntilItsPeriodIsClosed(t *testing.T) {
	b, a := twoNetworks(t)
	c := startConfirming(b).(*confirming)
	c.MismatchMW = 100
	for _, misses := range []int{0, 30} {
		c.Pump.Misses[0] = misses
		if _, premiums := c.offer(b, a); premiums[2][0] > premiums[0][0]/5 {
			t.Errorf("after %d misses the premiums are %v", misses, premiums)
		}
	}
}

func TestReroutedFlowsObeyTheLawAndLeaveAPinnedAreaAlone(t *testing.T) {
	b, a := twoNetworks(t)
	m := b.Market
	p := startPump(b)
	a.Pinned, a.Confirmed = true, true
	m.setFlows(rows(100, 100, 40, -40, 0, 0)) // These market flows would drive a large flow round the loop, and both ties are full.
	p.reroute(b)
	if errorMW := m.coupling.Physical(m.FlowsMW).Minus(m.FlowsMW).Largest(); errorMW > exactMW || math.Abs(a.Terms.ExportsMW[2][0]-40) > 0.1 {
		t.Errorf("the flows %v are %g MW from the law", m.FlowsMW, errorMW)
	}
}

func TestThePricesForABoundDifferLittleBetweenTiesThatWereQuotedAlike(t *testing.T) {
	b, a := twoNetworks(t)
	a.Latest.ExportsMW = rows(-30, 30, 0, 0) // A split that its neighbour does not share, and costs it nothing.
	b.Market.stiffenArea(a, 10)
	prices := b.Market.copy().lawfulPrices()
	for _, each := range b.Market.Areas {
		if own := b.Market.coupling.Rows(each.Index, prices); math.Abs(own[0][0]-own[1][0]) > 0.01 {
			t.Errorf("area %d has the prices %v", each.Index, own)
		}
	}
}

func TestASlowNetworkIsCalledBeforeTheOthersHaveClosedTheLastKilowatts(t *testing.T) {
	b, slow := twoNetworks(t)
	b.run.Tick(trialDeadline)
	slow.StandIn, b.Market.Areas[1].Latest.ExportsMW = true, rows(0.1, 0, 0, 0)
	c := startConfirming(b)
	clear(b.Calls)
	b.Stage, b.StageRounds = c, b.run.Settings.Confirm.ExactRounds
	if c.step(b); b.Calls[slow.Index] == nil {
		t.Error("only the other area is called")
	}
}

func TestALooseBoundEndsPricingAlthoughAnAreaOfOneBusQuotesNoPriceForItsMarketFlows(t *testing.T) {
	for _, oneBus := range []bool{true, false} {
		b, a := twoNetworks(t)
		b.Market.coupling.Meshes[a.Index].OneBus = oneBus
		a.Terms.Multipliers = rows(-10, -10, 5, -5)
		p := &pricing{FailedTests: b.run.Settings.Price.TestsForABound}
		if p.onlyTheBoundIsLoose(b) != oneBus {
			t.Errorf("with one bus (%v) the test gives %v", oneBus, !oneBus)
		}
	}
}

func TestAMarketFlowMayBeAsHugeAsWhatTheTiesCarry(t *testing.T) {
	b, a := twoNetworks(t)
	m := b.Market
	for _, tie := range m.coupling.RealTies() {
		tie.LowMW[0], tie.HighMW[0] = -1e9, 1e9
	}
	for tieMW, accepted := range map[float64]bool{3e8: true, 100: false, 2e9: false} {
		answer := &pb.Answer{Status: pb.Answer_STATUS_SOLVED, ExportsMw: []float64{tieMW, -tieMW, 5e7, -5e7}, Multipliers: make([]float64, 4)}
		if err := m.check(a, priceTask(a), answer); (err == nil) != accepted {
			t.Errorf("with %g MW on the ties: got %v", tieMW, err)
		}
	}
}
