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

// continent lays the areas out in rows of a honeycomb, with some ties across every border. Each area's ties end along one long line.
func continent(random *rand.Rand, across, down, tiesABorder, periods int, limitMW float64) *Coupling {
	grid := &pb.Grid{Periods: uint32(periods)}
	for area := range across * down {
		grid.Areas = append(grid.Areas, fmt.Sprint(area))
	}
	for area := range grid.Areas {
		x, y := area%across, area/across
		for _, to := range [][2]int{{x + 1, y}, {x, y + 1}, {x + 1, y + 1}} {
			for n := 0; n < tiesABorder && to[0] < across && to[1] < down; n++ {
				ends, limitsMW := []string{grid.Areas[area], grid.Areas[to[0]+across*to[1]]}, slices.Repeat([]float64{limitMW * (1 + random.Float64())}, periods)
				from := random.IntN(2)
				grid.Ties = append(grid.Ties, &pb.Tie{
					FromArea: ends[from], ToArea: ends[1-from], LimitMw: limitsMW, ReverseLimitMw: limitsMW, Reactance: new(0.01 + 0.1*random.Float64()),
				})
			}
		}
	}
	random.Shuffle(len(grid.Ties), func(i, j int) { grid.Ties[i], grid.Ties[j] = grid.Ties[j], grid.Ties[i] })
	c := New(grid, 0)
	for area, mesh := range c.Meshes {
		places := table.Row(len(mesh.Ends), func(int) float64 { return 0.3 * random.Float64() })
		thevenin := centred(table.Of(len(places), len(places), func(i, j int) float64 { return min(places[i], places[j]) }))
		if err := c.Describe(area, thevenin.Flatten()); err != nil {
			panic(err)
		}
	}
	return c
}

// scatteredCurves have a weight of their own on every row. Those on market flows are a multiple of the others.
func scatteredCurves(random *rand.Rand, c *Coupling, marketFactor float64) (curves []Curve) {
	for area, ends := range c.Ends {
		draw := func(size float64) table.Table {
			return table.Of(len(ends), c.Periods, func(int, int) float64 { return size * random.NormFloat64() })
		}
		curve := Curve{ExportsMW: draw(80), Multipliers: draw(1), MarketFlows: len(c.Meshes[area].Ends)}
		curve.Net = table.Row(c.Periods, func(int) float64 { return math.Exp(random.NormFloat64() - 3) })
		curve.Own = curve.ExportsMW.Map(func(int, int) float64 { return math.Exp(random.NormFloat64() - 3) })
		for _, row := range curve.Own[c.marketFlow(area, 0):] {
			for t := range row {
				row[t] *= marketFactor
			}
		}
		for range c.Periods {
			curve.Ridges = append(curve.Ridges, table.Of(random.IntN(4), curve.MarketFlows, func(int, int) float64 { return 0.3 * random.NormFloat64() }))
		}
		for t := range c.Periods { // Together these take off no more than the rows' own weights.
			curve.Valleys = append(curve.Valleys, table.Of(random.IntN(3), len(ends), func(_, i int) float64 {
				return (2*random.Float64() - 1) * math.Sqrt(curve.Own[i][t]/float64(2*len(ends)))
			}))
		}
		curves = append(curves, curve)
	}
	return curves
}

// offTheOptimum judges a clearing by the conditions for an optimum, with angles that it finds from the areas' own matrices.
// Both ends of each tie must see one angle. The multipliers on market flows then name a circulation, and what that
// leaves of the difference in price across a tie must push it against a limit.
func offTheOptimum(c *Coupling, curves []Curve, flowsMW table.Table) (angle, price float64, full int) {
	for t := range c.Periods {
		angles, spreads, circulations := make([]float64, len(c.Ties)), make([]float64, len(c.Ties)), make([]float64, len(c.Ties))
		for area, mesh := range c.Meshes {
			exportsMW := c.Exports(area, flowsMW)
			x, multipliers, n, e := exportsMW.Column(t), curves[area].MultipliersAt(exportsMW).Column(t), len(mesh.Ends), mesh.in(t)
			out := table.Row(n, func(i int) float64 { return table.Table{e.Admittance[i]}.Dot(table.Table{multipliers[n:]}) })
			for i, end := range c.Ends[area][:n] {
				row := table.Table{e.Reactance[i]}
				angles[end.Tie] += end.Sign * (table.Table{e.Drive[i]}.Dot(table.Table{x[n:]}) - row.Dot(table.Table{x}))
				spreads[end.Tie] += end.Sign * (multipliers[i] + row.Dot(table.Table{out}))
				circulations[end.Tie] += out[i]
			}
		}
		levels := map[int]float64{0: 0} // Each area's angles have a constant of their own.
		for range c.Ends {
			for k, tie := range c.RealTies() {
				from, hasFrom := levels[tie.Sides[0].Area]
				if to, hasTo := levels[tie.Sides[1].Area]; hasFrom && hasTo {
					angle = max(angle, math.Abs(from+angles[k]-to))
				} else if hasFrom {
					levels[tie.Sides[1].Area] = from + angles[k]
				} else if hasTo {
					levels[tie.Sides[0].Area] = to - angles[k]
				}
			}
		}
		for k, tie := range c.RealTies() {
			mw, gain := flowsMW[k][t], spreads[k]
			if mw == tie.HighMW[t] && gain > 0 || mw == tie.LowMW[t] && gain < 0 {
				gain, full = 0, full+1
			}
			price = max(price, math.Abs(gain), 0.01*math.Abs(circulations[k]), mw-tie.HighMW[t], tie.LowMW[t]-mw)
		}
	}
	return angle, price, full
}

func TestAClearingOfManyLoopsIsOptimalWhileManyTiesAreFull(t *testing.T) {
	for seed := range uint64(30) {
		random, marketFactor := rand.New(rand.NewPCG(seed, 0)), []float64{1, 1e-3, 1e3}[seed%3]
		c := continent(random, 3, 3, 1+random.IntN(6), 2, 40)
		curves, flowsMW := scatteredCurves(random, c, marketFactor), table.Zeros(len(c.Ties), c.Periods)
		for range 2 { // The second begins with the first one's ties held.
			flowsMW, _ = c.Clear(curves, flowsMW, nil)
			angle, price, full := offTheOptimum(c, curves, flowsMW)
			if !(angle < 1e-6 && price < 1e-6*max(marketFactor, 1)) || full == 0 {
				t.Fatalf("seed %d: angles differ by %g and prices by %g, and %d ties are full", seed, angle, price, full)
			}
			curves = scatteredCurves(random, c, marketFactor)
		}
	}
}

func BenchmarkAClearingOf559TiesWithReactances(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	c := continent(random, 4, 5, 13, 48, 110)
	curves := scatteredCurves(random, c, 1)
	flowsMW, _ := c.Clear(curves, table.Zeros(len(c.Ties), c.Periods), nil)
	_, _, full := offTheOptimum(c, curves, flowsMW)
	for b.ReportAllocs(); b.Loop(); {
		c.Clear(curves, flowsMW, nil)
	}
	b.ReportMetric(float64(full)/float64(c.Periods), "full")
}

func BenchmarkTheOutsideEquivalentsOf20Areas(b *testing.B) {
	c := continent(rand.New(rand.NewPCG(1, 0)), 4, 5, 13, 48, 110)
	for b.Loop() {
		for area := range c.Ends {
			if _, err := c.Outside(area); err != nil {
				b.Fatal(err)
			}
		}
	}
}
