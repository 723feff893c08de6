package coupling

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/method/table"
)

// withLimits adds limits on net exports, and a tenth on ties. The flows that the curves call for would pass a fifth of them.
func withLimits(c *Coupling, curves []Curve, random *rand.Rand, count int) {
	flowsMW := c.clearAfresh(curves, table.Zeros(len(c.Ties), c.Periods))
	for l := range count {
		limit, centre := Limit{MostMW: make([]float64, c.Periods)}, random.IntN(len(c.Ends))
		for n := range c.Ends {
			if weight := random.NormFloat64() / float64(2+n); l%10 > 0 {
				limit.Areas = append(limit.Areas, Weight{(centre + n) % len(c.Ends), []float64{weight}})
			} else if n < 3 {
				limit.Ties = append(limit.Ties, Weight{random.IntN(len(c.Ties)), []float64{math.Copysign(1, weight)}})
			}
		}
		c.Limits = append(c.Limits, limit)
	}
	c.network = nil
	for l, sumsMW := range c.ExcessesMW(flowsMW) {
		for t := range sumsMW {
			c.Limits[l].MostMW[t] = 0.85 * math.Sqrt(table.Table{sumsMW}.Dot(table.Table{sumsMW})/float64(c.Periods))
		}
	}
}

func worstExcessMW(c *Coupling, flowsMW table.Table) float64 {
	return slices.Max(c.ExcessesMW(flowsMW).Flatten())
}

func TestClearingsKeepTheLimitsAndTheirPricesProveThemTheBest(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for trial := range 60 {
		c, curves := lattice(random, 4+random.IntN(20), 8, 4)
		if trial%2 == 1 {
			withRamps(c)
		}
		withLimits(c, curves, random, 1+random.IntN(60))
		c.Limits, c.network = append(c.Limits, c.Limits[0]), nil // Real domains repeat rows.
		flowsMW, rents := table.Zeros(len(c.Ties), c.Periods), table.Table(nil)
		for range 1 + 19*(trial%2) {
			flowsMW, rents = c.Clear(curves, flowsMW, rents)
		}
		earned, multipliers := 0.0, make([]table.Table, len(curves))
		for area, curve := range curves {
			multipliers[area] = curve.MultipliersAt(c.Exports(area, flowsMW))
			earned += multipliers[area].Dot(c.Exports(area, flowsMW))
		}
		if most := c.Bound(multipliers, c.LimitPrices(rents)); math.Abs(most-earned) > 1e-3*most || !c.KeepsLimits(flowsMW) {
			t.Errorf("trial %d: the flows earn %g, and others %g. They pass a limit by %g MW", trial, earned, most, worstExcessMW(c, flowsMW))
		}
	}
}

func TestProjectedFlowsKeepEverythingAndSoDoTheyWithoutTheirLoops(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for trial := range 60 {
		c, curves := lattice(random, 4+random.IntN(20), 12, 2)
		withRamps(c)
		withLimits(c, curves, random, 1+random.IntN(60))
		wantedMW := table.Of(len(c.Ties), c.Periods, func(int, int) float64 { return 300 * random.NormFloat64() })
		nearestMW := c.ProjectSparing(wantedMW, func(area, _ int) bool { return area < trial%3 })
		for _, flowsMW := range []table.Table{nearestMW, c.WithoutLoops(nearestMW, func(int, int) bool { return true })} {
			if mw := worstExcessMW(c, flowsMW); mw > projectedMW || !near(flowsMW.Flatten(), c.Project(flowsMW).Flatten()) {
				t.Errorf("trial %d: the flows are not allowed, and pass a limit by %g MW", trial, mw)
			}
		}
	}
}

func TestResultsAreTheSameOnAnyNumberOfCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	on := func(cores int) []table.Table {
		runtime.GOMAXPROCS(cores)
		random := rand.New(rand.NewPCG(1, 2))
		c, curves := lattice(random, 40, 96, 2)
		withRamps(c)
		withLimits(c, curves, random, 20)
		flowsMW, rents := c.Clear(curves, table.Zeros(len(c.Ties), c.Periods), nil)
		return []table.Table{flowsMW, rents, c.Project(flowsMW)}
	}
	if !reflect.DeepEqual(on(1), on(3)) {
		t.Error("they differ")
	}
}

// interfaceGrid has two ties from a to b that ramp down from 100 MW each, and a limit on their sum in the second period.
func interfaceGrid(mostMW float64) *Coupling {
	grid, limitsMW := &pb.Grid{Periods: 2, Areas: []string{"a", "b"}}, []float64{100, 100}
	sum := &pb.Limit{Name: "sum", LimitMw: []float64{500, mostMW}}
	for _, name := range []string{"x", "y"} {
		grid.Ties = append(grid.Ties, &pb.Tie{
			Name: name, FromArea: "a", ToArea: "b", LimitMw: limitsMW, ReverseLimitMw: limitsMW, RampMw: []float64{20, 20}, FlowT0Mw: new(100.0),
		})
		sum.Ties = append(sum.Ties, &pb.Limit_Weight{Name: name, Series: []float64{1}})
	}
	grid.Limits = []*pb.Limit{{Name: "idle", NetExports: []*pb.Limit_Weight{{Name: "a", Series: []float64{1}}}, LimitMw: []float64{900}}, sum}
	return New(grid, 0)
}

func TestALimitThatNoFlowsKeepIsEasedOrNamed(t *testing.T) {
	for mostMW, possible := range map[float64]bool{120: true, 119.8: true, 119: false, -201: false} {
		c := interfaceGrid(mostMW)
		atFault := c.Reconcile()
		if possible && (atFault != nil || !c.KeepsLimits(c.Project(table.Zeros(2, 2))) || c.Limits[1].MostMW[1] > 120.01) {
			t.Errorf("%g MW became %v, with %v at fault", mostMW, c.Limits[1].MostMW, atFault)
		}
		if !possible && (atFault == nil || atFault[1][1] <= 0 || slices.Max(atFault[0]) > 0) {
			t.Errorf("%g MW has %v at fault", mostMW, atFault)
		}
	}
}

func TestAShadowPriceIsTheDifferenceThatTheTiesOwnLimitsLeave(t *testing.T) {
	c, flowsMW := interfaceGrid(190), table.Table{{100, 100}, {90, 90}}
	if got := c.ShadowPrices(flowsMW, table.Table{{3, 30}, {1, 12}}); !near(got.Flatten(), []float64{0, 0, 0, 12}) {
		t.Errorf("got %v", got)
	}
	if got := c.ShadowPrices(flowsMW, flowsMW.Map(func(int, int) float64 { return math.NaN() })); got[1][0] != 0 || !math.IsNaN(got[1][1]) {
		t.Errorf("without end prices got %v", got)
	}
}

// BenchmarkRound repeats ten rounds, whose curves change less and less. The first is cold, and the worst.
func BenchmarkRound(b *testing.B) {
	for _, size := range [][3]int{{12, 48, 0}, {12, 48, 120}, {60, 192, 0}, {60, 192, 120}} {
		random := rand.New(rand.NewPCG(1, 2))
		c, curves := lattice(random, size[0], size[1], 2)
		withRamps(c)
		withLimits(c, curves, random, size[2])
		rounds := make([][]Curve, 10)
		for n := range rounds {
			rounds[n] = table.Each(curves, func(curve Curve) Curve {
				was, shifts := curve.Multipliers, table.Each(curve.Net, func(float64) float64 { return random.NormFloat64() * math.Pow(0.6, float64(n)) })
				curve.Multipliers = was.Map(func(i, t int) float64 { return was[i][t] + shifts[t] })
				return curve
			})
		}
		var flowsMW, rents table.Table
		n := 0
		clearNext := func() {
			if n%len(rounds) == 0 {
				flowsMW, rents = table.Zeros(len(c.Ties), c.Periods), nil
			}
			flowsMW, rents = c.Clear(rounds[n%len(rounds)], flowsMW, rents)
			n++
		}
		clearNext()
		measure := func(name string, work func()) {
			b.Run(fmt.Sprintf("%d ties×%d periods, %d limits/%s", len(c.Ties), c.Periods, size[2], name), func(b *testing.B) {
				b.ReportAllocs()
				var worst time.Duration
				for b.Loop() {
					began := time.Now()
					work()
					worst = max(worst, time.Since(began))
				}
				b.ReportMetric(worst.Seconds()*1000, "worst-ms")
			})
		}
		measure("clear", clearNext)
		measure("project", func() { c.Project(flowsMW) })
		measure("bound", func() {
			c.Bound(table.Each(curves, func(c Curve) table.Table { return c.Multipliers }), c.LimitPrices(rents))
		})
		measure("loops", func() { c.WithoutLoops(flowsMW, func(int, int) bool { return true }) })
	}
}

// Far more limits pass close to zero flows than the areas have net exports, so any few of them depend on each other.
func TestAClearingAmongManyDependentLimitsIsTheBest(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for trial := range 40 {
		c, curves := lattice(random, 4+random.IntN(5), 4, 4)
		for range 100 {
			limit := Limit{MostMW: slices.Repeat([]float64{float64(1 + random.IntN(3))}, c.Periods)}
			for _, area := range random.Perm(len(c.Ends))[:3] {
				limit.Areas = append(limit.Areas, Weight{area, []float64{0.65*random.Float64() - 0.2}})
			}
			c.Limits = append(c.Limits, limit)
		}
		c.network = nil
		flowsMW, rents := c.Clear(curves, table.Zeros(len(c.Ties), c.Periods), nil)
		earned, multipliers := 0.0, make([]table.Table, len(curves))
		for area, curve := range curves {
			multipliers[area] = curve.MultipliersAt(c.Exports(area, flowsMW))
			earned += multipliers[area].Dot(c.Exports(area, flowsMW))
		}
		if most := c.Bound(multipliers, c.LimitPrices(rents)); !(math.Abs(most-earned) <= 1e-4*most) || !c.KeepsLimits(flowsMW) {
			t.Errorf("trial %d: the flows earn %g, and others %g. They pass a limit by %g MW", trial, earned, most, worstExcessMW(c, flowsMW))
		}
	}
}
