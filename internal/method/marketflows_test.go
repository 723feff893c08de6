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
	b.run.Equilibrium = newEquilibrium(m, m.prices())
	return b, m.Areas[0]
}

// rows are those of one period: the two ties, and then the two market flows.
func rows(values ...float64) table.Table { return table.Unflatten(values, len(values), 1) }

func TestAStuckRowGrowsFirmerHoldsUpPricingAndEasesOnceItOvershoots(t *testing.T) {
	b, a := twoNetworks(t)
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

func TestSettlingGoesOnUntilTheNetworksAreNearAndNearerOnceResumed(t *testing.T) {
	b, a := twoNetworks(t)
	rounds := b.run.Settings.Settle.MostRounds
	for _, c := range []struct {
		offMW   float64
		resumed int
		goesOn  bool
	}{{2, 0, true}, {0.5, 0, false}, {0.5, 1, true}} {
		if a.Latest.ExportsMW = rows(0, 0, c.offMW, -c.offMW); b.Market.stillSteering(rounds, c.resumed) != c.goesOn {
			t.Errorf("%+v does not hold", c)
		}
	}
}

func TestConfirmingThatIsSlowToCloseReturnsToTheCurvesOfSettling(t *testing.T) {
	b, a := twoNetworks(t)
	b.run.Tick(trialDeadline)
	b.Attempt.Settled, b.Stage = b.Market.copy().Areas, startConfirming(b)
	settled := a.Penalty.Net[0]
	b.Market.stiffen(2)
	clear(b.Calls)
	b.StageRounds = b.run.Settings.Confirm.StrictRounds
	if e := b.Stage.step(b); e != unsettled || next(b, e).name() != settleStage || b.Market.Areas[0].Penalty.Net[0] != settled {
		t.Errorf("the event is %d", e)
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

func TestFlowsAreReroutedAwayFromWhatAnAreaCouldNotDo(t *testing.T) {
	b, a := twoNetworks(t)
	m := b.Market
	// These market flows would drive a large flow round the loop, and both ties are at their limits.
	wantedMW := rows(100, 100, 40, -40, 0, 0)
	movedMW := func(prepare func(*rerouting)) float64 {
		r := startRerouting(m)
		prepare(r)
		return math.Abs(m.coupling.Exports(a.Index, r.reroute(m, wantedMW))[2][0] - 40)
	}
	usualMW := movedMW(func(*rerouting) {})
	missed := func(r *rerouting) { r.Market[a.Index][0] = 3 }
	cut := func(r *rerouting) {
		a.Latest = point{m.coupling.Exports(a.Index, wantedMW), rows(-10, -10, 50, -50)}
		r.learnCuts(m, a, a.Terms.Multipliers, []int{5})
	}
	for name, prepare := range map[string]func(*rerouting){"a count of misses": missed, "a cut": cut} {
		if mw := movedMW(prepare); mw > usualMW/4 {
			t.Errorf("with %s the market flow moved %g MW, and without it %g", name, mw, usualMW)
		}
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

func TestASlowNetworksStandInKeepsNearItsPlan(t *testing.T) {
	b, a := twoNetworks(t)
	was := a.Penalty.Net[0]
	a.Plan = &plan{}
	a.Plan.ExportsMW = rows(30, 10, 0, 0)
	if b.Market.followPlan(a); a.Curve.ExportsMW.Net(0) != 40 || a.Penalty.Net[0] < 2*was {
		t.Errorf("its curve passes through %v, and its weight went from %g to %g", a.Curve.ExportsMW, was, a.Penalty.Net[0])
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
