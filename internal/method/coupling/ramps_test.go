package coupling

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tieline/internal/method/table"
)

func TestProjecting(t *testing.T) {
	for _, c := range []struct {
		name                                string
		limitsMW, rampsMW, wantedMW, wantMW []float64
	}{
		{"allowed flows stay", []float64{100, 100, 100}, []float64{30, 30, 30}, []float64{90, 60, 75}, []float64{90, 60, 75}},
		{"a limit clips", []float64{100, 50}, nil, []float64{-120, 70}, []float64{-100, 50}},
		{"a ramp moves both periods", []float64{100, 100}, []float64{20, 20}, []float64{0, 60}, []float64{20, 40}},
		{"a closure is approached in steps", []float64{100, 100, 0}, []float64{30, 30, 30}, []float64{90, 90, 90}, []float64{60, 30, 0}},
		{"a limit of a billion MW loses no digit", []float64{1e9, 1e9}, []float64{5, 5}, []float64{1.234567, 2}, []float64{1.234567, 2}},
	} {
		if got := oneTie(c.limitsMW, c.rampsMW).Project(table.Table{c.wantedMW})[0]; !near(got, c.wantMW) {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}

func TestAForcedFlowThatNoRampReachesStillLeavesFlows(t *testing.T) {
	c := oneTie([]float64{0, 100}, []float64{10, 10})
	c.Ties[0].LowMW[1] = 80
	c.Ties[0].allowForThePast()
	if got := c.Project(table.Table{{0, 0}})[0]; !near(got, []float64{0, 80}) {
		t.Errorf("got %v", got)
	}
}

// With whole-numbered limits and ramps some best flows are whole numbers, so all can be tried.
func TestTheBoundIsTheMostThatAnyAllowedFlowsEarn(t *testing.T) {
	const periods = 4
	random := rand.New(rand.NewPCG(3, 4))
	draw := func(from, to int) []float64 {
		return table.Of(1, periods, func(int, int) float64 { return float64(from + random.IntN(to-from+1)) })[0]
	}
	for range 300 {
		limitsMW, rampsMW, east, hub := draw(0, 4), draw(0, 3), draw(-5, 5), draw(-5, 5)
		var most func(flowsMW []float64) float64
		most = func(flowsMW []float64) float64 {
			p, best := len(flowsMW), math.Inf(-1)
			if p == periods {
				return 0
			}
			for mw := -limitsMW[p]; mw <= limitsMW[p]; mw++ {
				if p == 0 || math.Abs(mw-flowsMW[p-1]) <= rampsMW[p] {
					best = max(best, (east[p]-hub[p])*mw+most(append(slices.Clip(flowsMW), mw)))
				}
			}
			return best
		}
		if got, want := oneTie(limitsMW, rampsMW).Bound([]table.Table{{east}, {hub}}, nil), most(nil); math.Abs(got-want) > 1e-9 {
			t.Fatalf("limits %v, ramps %v, multipliers %v and %v: got %g, want %g", limitsMW, rampsMW, east, hub, got, want)
		}
	}
}
