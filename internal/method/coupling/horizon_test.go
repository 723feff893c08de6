package coupling

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// withRamps gives every third tie a ramp.
func withRamps(c *Coupling) {
	for k := 0; k < len(c.Ties); k += 3 {
		for t, mw := range c.Ties[k].HighMW {
			c.Ties[k].RampMW[t] = 0.4 * mw
		}
	}
}

func TestClearingSharesARampByThePricesOnBothSidesOfIt(t *testing.T) {
	// Alone, the periods would clear at 0 and 200 MW. The second's curves are three times as steep.
	curves := []Curve{
		{ExportsMW: table.Zeros(1, 2), Multipliers: table.Table{{-20, -20}}, Net: []float64{0, 0}, Own: table.Table{{0.05, 0.15}, {0.05, 0.15}}},
		{ExportsMW: table.Zeros(1, 2), Multipliers: table.Table{{-20, -80}}, Net: []float64{0, 0}, Own: table.Table{{0.05, 0.15}, {0.05, 0.15}}},
	}
	flowsMW := oneTie([]float64{500, 500}, []float64{40, 40}).clearAfresh(curves, table.Zeros(1, 2))[0]
	if math.Abs(flowsMW[0]-120) > 1 || math.Abs(flowsMW[1]-160) > 1 {
		t.Errorf("got %v", flowsMW)
	}
}

// The flows are the best if no allowed flows earn more than they do at their own prices.
func TestRepeatedClearingsEndAtTheBestFlowsWithinTheRamps(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for trial := range 20 {
		c, curves := lattice(random, 9+random.IntN(20), 12, 4)
		withRamps(c)
		flowsMW := table.Zeros(len(c.Ties), c.Periods)
		for range 5 {
			flowsMW = c.clearAfresh(curves, flowsMW)
			if !near(flowsMW.Flatten(), c.Project(flowsMW).Flatten()) {
				t.Fatalf("trial %d: the flows are not allowed", trial)
			}
		}
		earned, multipliers := 0.0, make([]table.Table, len(curves))
		for area, curve := range curves {
			multipliers[area] = curve.MultipliersAt(c.Exports(area, flowsMW))
			earned += multipliers[area].Dot(c.Exports(area, flowsMW))
		}
		if most := c.Bound(multipliers, nil); most-earned > 1e-4*most {
			t.Errorf("trial %d: the flows earn %g, and others %g", trial, earned, most)
		}
	}
}

func TestTheFirstRampStartsFromTheFlowBeforeIt(t *testing.T) {
	limitsMW, rampsMW := []float64{100, 100, 0}, []float64{30, 30, 100}
	tie := &pb.Tie{Name: "t", FromArea: "east", ToArea: "hub", LimitMw: limitsMW, ReverseLimitMw: limitsMW, RampMw: rampsMW}
	grid := &pb.Grid{Periods: 3, Areas: []string{"east", "hub"}, Ties: []*pb.Tie{tie}}
	for _, c := range []struct {
		name           string
		flowT0MW       *float64
		fromPeriod     int
		pastMW, wantMW float64
	}{
		{"an unknown flow", nil, 0, 0, 0},
		{"flow_t0_mw", proto.Float64(-80), 0, 0, -50},
		{"the base version's flow", proto.Float64(-80), 1, 70, 40},
		{"a flow that no ramp brings within today's limits", nil, 1, 500, 100},
	} {
		tie.FlowT0Mw = c.flowT0MW
		coupling := New(grid, c.fromPeriod, &pb.Flow{Tie: "t", Mw: []float64{c.pastMW, 0, 0}})
		if got := coupling.Project(table.Zeros(1, coupling.Periods))[0][0]; got != c.wantMW {
			t.Errorf("after %s the least flow is %g", c.name, got)
		}
	}
}

func TestRepeatedClearingsEndAtTheBestFlowsOnARampWithAReactance(t *testing.T) {
	limitsMW := []float64{1000, 1000, 1000, 1000}
	grid := &pb.Grid{Periods: 4, Areas: []string{"a", "b"}}
	for _, name := range []string{"ramped", "parallel"} {
		grid.Ties = append(grid.Ties, &pb.Tie{Name: name, FromArea: "a", ToArea: "b", LimitMw: limitsMW, ReverseLimitMw: limitsMW, Reactance: new(0.1)})
	}
	grid.Ties[0].RampMw, grid.Ties[0].FlowT0Mw = []float64{100, 100, 100, 100}, new(0.0)
	c := New(grid, 0)
	var curves []Curve
	for area, price := range []float64{20, 80} {
		rows := table.Zeros(len(c.Ends[area]), 4)
		curves = append(curves, Curve{
			ExportsMW: rows, Multipliers: rows.Map(func(i, _ int) float64 { return -price * float64(1-i/2) }), MarketFlows: 2,
			Own: rows.Map(func(i, _ int) float64 { return []float64{0.003, 1e4}[i/2] }),
			Net: []float64{0.01, 0.01, 0.01, 0.01},
		})
	}
	flowsMW, rents := table.Zeros(len(c.Ties), 4), table.Table(nil)
	for range 5 {
		flowsMW, rents = c.Clear(curves, flowsMW, rents)
	}
	for period, mw := range flowsMW[0] {
		if math.Abs(mw-100*float64(period+1)) > 1e-3 {
			t.Fatalf("the flows are %v", flowsMW[0])
		}
	}
}

func TestADescentThatRoundingHasStrandedKeepsItsRamps(t *testing.T) {
	limitsMW, rampsMW := []float64{100, 100, 0}, []float64{30, 30, 30}
	tie := &pb.Tie{FromArea: "east", ToArea: "hub", LimitMw: limitsMW, ReverseLimitMw: limitsMW, RampMw: rampsMW}
	for _, mw := range []float64{90 + 1e-12, 90.012} {
		tie.FlowT0Mw = proto.Float64(mw)
		got := New(&pb.Grid{Periods: 3, Areas: []string{"east", "hub"}, Ties: []*pb.Tie{tie}}, 0).Project(table.Table{{100, 100, 0}})[0]
		if got[0] > 60.02 || got[1] > 30.02 {
			t.Errorf("from %v MW the most that it may carry is %v", mw, got)
		}
	}
}

func TestALimitThatARampKeepsFromBindingLosesItsPrice(t *testing.T) {
	// The first area is cheaper, but its tie can only get from -75 MW to -60, which is far within a limit of 80.
	tie := &pb.Tie{Name: "t", FromArea: "east", ToArea: "hub", LimitMw: []float64{250}, ReverseLimitMw: []float64{250}, RampMw: []float64{15}, FlowT0Mw: proto.Float64(-75)}
	limit := &pb.Limit{Name: "exports", Ties: []*pb.Limit_Weight{{Name: "t", Series: []float64{1}}}, LimitMw: []float64{80}}
	c := New(&pb.Grid{Periods: 1, Areas: []string{"east", "hub"}, Ties: []*pb.Tie{tie}, Limits: []*pb.Limit{limit}}, 0)
	flat := func(price float64) Curve {
		return Curve{ExportsMW: table.Zeros(1, 1), Multipliers: table.Table{{-price}}, Net: []float64{0}, Own: table.Table{{1e-4}}}
	}
	flowsMW, rents := c.Clear([]Curve{flat(30), flat(1000)}, table.Table{{-60}}, table.Table{{0}, {500}})
	if price := c.LimitPrices(rents)[0][0]; price != 0 || math.Abs(flowsMW[0][0]+60) > 0.01 {
		t.Errorf("the limit costs %g at %v MW", price, flowsMW)
	}
}
