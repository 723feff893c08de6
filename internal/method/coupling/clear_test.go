package coupling

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

func TestClearing(t *testing.T) {
	// East offers 20 + 0.05 MW and the hub bids 60 − 0.15 MW.
	curves := []Curve{
		{ExportsMW: table.Table{{0}}, Multipliers: table.Table{{-20}}, Net: []float64{0}, Own: table.Table{{0.05}, {0.05}}},
		{ExportsMW: table.Table{{0}}, Multipliers: table.Table{{-60}}, Net: []float64{0}, Own: table.Table{{0.15}, {0.15}}},
	}
	for _, want := range []struct {
		name                                 string
		limitMW, flowMW, eastPrice, hubPrice float64
	}{
		{"a free tie has one price", 500, 200, 30, 30},
		{"a full tie has two", 100, 100, 25, 45},
	} {
		t.Run(want.name, func(t *testing.T) {
			c := oneTie([]float64{want.limitMW}, nil)
			flowsMW := c.clearAfresh(curves, table.Zeros(1, 1))
			price := func(area int) float64 { return -curves[area].MultipliersAt(c.Exports(area, flowsMW))[0][0] }
			if got := []float64{flowsMW[0][0], price(0), price(1)}; !near(got, []float64{want.flowMW, want.eastPrice, want.hubPrice}) {
				t.Errorf("the flow and the two prices are %g", got)
			}
		})
	}
}

func oneTie(limitsMW, rampsMW []float64) *Coupling {
	tie := &pb.Tie{Name: "t", FromArea: "east", ToArea: "hub", LimitMw: limitsMW, ReverseLimitMw: limitsMW, RampMw: rampsMW}
	return New(&pb.Grid{Periods: uint32(len(limitsMW)), Areas: []string{"east", "hub"}, Ties: []*pb.Tie{tie}}, 0)
}

func near(got, want []float64) bool {
	return slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-6 })
}

// lattice is a map on which each area is tied to those just before it and in the row above. Its
// curves are random, and about a third of its ties are full. The weights lie further apart in each
// period than in the one before, up to the given power of ten.
func lattice(random *rand.Rand, areas, periods int, spread float64) (*Coupling, []Curve) {
	grid, width := &pb.Grid{Periods: uint32(periods)}, int(math.Sqrt(float64(areas)))
	for a := range areas {
		grid.Areas = append(grid.Areas, fmt.Sprint(a))
	}
	for k := range 5 * areas / 2 {
		from, limits := k%areas, slices.Repeat([]float64{float64(100 * random.IntN(8))}, periods)
		to := (from + []int{1, width, width + 1}[k/areas]) % areas
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: fmt.Sprint(k), FromArea: grid.Areas[from], ToArea: grid.Areas[to], LimitMw: limits, ReverseLimitMw: limits,
		})
	}
	c, curves := New(grid, 0), make([]Curve, areas)
	for a, ends := range c.Ends {
		prices := table.Of(1, periods, func(int, int) float64 { return -30 + 2*random.NormFloat64() })
		curve := Curve{ExportsMW: table.Zeros(len(ends), periods), Multipliers: slices.Repeat(prices, len(ends)), Own: slices.Repeat(table.Zeros(1, periods), len(ends))}
		for t := range periods {
			net := 0.01 * math.Pow(10, spread*float64(t)/float64(periods-1)*(1.5*random.Float64()-0.5))
			curve.Own[0][len(curve.Net)], curve.Net = net*(0.01+random.Float64()), append(curve.Net, net)
		}
		curves[a] = curve
	}
	return c, curves
}

// At the optimum no flow can move toward the end of its tie that asks the higher price. The weights
// are as far apart as settling can make them.
func TestClearingLeavesNoTieAGain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 100 {
		c, curves := lattice(random, 9+random.IntN(50), 3, 6)
		for a := 0; trial >= 50 && a < len(curves); a++ {
			for _, net := range curves[a].Net {
				ridges := table.Of(random.IntN(4), len(c.Ends[a]), func(int, int) float64 { return math.Sqrt(net) * random.NormFloat64() })
				curves[a].Ridges = append(curves[a].Ridges, ridges)
			}
		}
		flowsMW := c.clearAfresh(curves, table.Zeros(len(c.Ties), c.Periods))
		for k, tie := range c.Ties {
			for p, flow := range flowsMW[k] {
				gain, weight := 0.0, 0.0
				for _, side := range tie.Sides {
					curve := curves[side.Area]
					gain += c.Ends[side.Area][side.End].Sign * curve.MultipliersAt(c.Exports(side.Area, flowsMW))[side.End][p]
					weight += curve.Net[p] + curve.Own[0][p]
				}
				if wanted := table.Clamp(flow+gain/weight, tie.LowMW[p], tie.HighMW[p]); math.Abs(wanted-flow) > 1e-6 {
					t.Fatalf("trial %d: tie %d carries %g MW in period %d, and should move to %g", trial, k, flow, p, wanted)
				}
			}
		}
	}
}

// Taking a loop off a tie whose flow is forced can leave it just outside its limits.
func TestClearingBeginsFromAFlowThatRoundingHasLeftOutsideItsLimits(t *testing.T) {
	const forcedMW = 29.592
	grid := &pb.Grid{Periods: 1, Areas: []string{"a", "b"}}
	for _, leastMW := range []float64{forcedMW, -300} {
		grid.Ties = append(grid.Ties, &pb.Tie{FromArea: "a", ToArea: "b", LimitMw: []float64{300}, ReverseLimitMw: []float64{-leastMW}})
	}
	c := New(grid, 0)
	for _, optimumMW := range []float64{forcedMW - 50, math.Nextafter(forcedMW, 0), forcedMW + 50} {
		startMW, bestMW := table.Table{{math.Nextafter(forcedMW, 0)}, {0}}, table.Table{{optimumMW}, {0}}
		var curves []Curve
		for area := range 2 {
			curves = append(curves, Curve{ExportsMW: c.Exports(area, bestMW), Multipliers: table.Zeros(2, 1), Net: []float64{0}, Own: table.Table{{1}, {1}}})
		}
		if got := c.clearAfresh(curves, startMW).Flatten(); !near(got, []float64{max(optimumMW, forcedMW), 0}) {
			t.Errorf("for an optimum at %v the flows are %v", optimumMW, got)
		}
	}
}

func (c *Coupling) clearAfresh(curves []Curve, startMW table.Table) table.Table {
	flowsMW, _ := c.Clear(curves, startMW, nil)
	return flowsMW
}
