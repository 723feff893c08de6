package method

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// withDomain bounds both ways a random sum of net exports for each area, and the first area's own.
func (d day) withDomain(seed uint64) (*pb.Grid, map[string]*fleet) {
	grid, fleets := d.study(seed)
	random := rand.New(rand.NewPCG(seed, 1))
	for n, name := range grid.Areas {
		mw := []float64{d.limitMW * (0.1 + 0.3*random.Float64())}
		up, down := &pb.Limit{Name: name + "+", LimitMw: mw}, &pb.Limit{Name: name + "-", LimitMw: mw}
		for i, area := range grid.Areas {
			weight := 0.3 * random.NormFloat64()
			if n == 0 {
				weight = float64(max(1-i, 0)) / 2
			}
			up.NetExports = append(up.NetExports, &pb.Limit_Weight{Name: area, Series: []float64{weight}})
			down.NetExports = append(down.NetExports, &pb.Limit_Weight{Name: area, Series: []float64{-weight}})
		}
		grid.Limits = append(grid.Limits, up, down)
	}
	return grid, fleets
}

func (m *trial) limitImports(weight, mw float64) {
	m.grid.Limits = []*pb.Limit{{Name: "imports", NetExports: []*pb.Limit_Weight{{Name: "hub", Series: []float64{-weight}}}, LimitMw: []float64{mw}}}
	m.run = New(Problem{Grid: m.grid})
}

// The hub would import 300 MW. At a toll of 7.2 it takes 36 MW less from the east, and 30 MW less from the west.
func TestALimitTakesTheSameTollFromQuickAndSlowAreas(t *testing.T) {
	for _, slow := range []string{"", "east", "hub"} {
		m := newTrial(t, 1)
		if m.limitImports(1, 234); slow != "" {
			m.traders[slow].takes = each(40 * time.Second)
		}
		m.agree(164, 70, 5)
		if mw := m.run.Best.FlowsMW.Net(0); mw > 234.1 {
			t.Errorf("with %q slow the hub imports %g MW", slow, mw)
		}
		if slow != "" && m.traders[slow].calls("plan") > 3 {
			t.Errorf("%s made %d plans", slow, m.traders[slow].calls("plan"))
		}
	}
}

func TestAProofNamesTheLimitAtFault(t *testing.T) {
	for _, takes := range []time.Duration{2 * time.Second, 40 * time.Second} {
		for _, leastMW := range []float64{251, 300} {
			m := newTrial(t, 1)
			for name, mw := range map[string]float64{"east": 150, "west": 100} {
				m.traders[name].relaxedMW, m.traders[name].committedMW = mw, mw
			}
			m.traders["east"].takes = each(takes)
			m.limitImports(-1, -leastMW)
			if _, failure := m.playUntilDeadline(); failure == nil || !strings.Contains(failure.Reason, "limit imports in periods 0-1") {
				t.Errorf("with calls of %v and %g MW the failure is %v", takes, leastMW, failure)
			}
		}
	}
}

func TestWholeUnitsAgreeWithinAFlowBasedDomain(t *testing.T) {
	d := day{areas: 5, units: 12, periods: 4, largestMW: 200, limitMW: 300, spread: 0.3, load: 0.7, call: time.Second}
	for seed := range uint64(6) {
		grid, fleets := d.withDomain(seed)
		settings := DefaultSettings()
		settings.Improve.MostFailures = 0
		m := d.trial(t, Problem{Grid: grid, Settings: settings}, fleets)
		if _, failure := m.play(); failure != nil {
			t.Fatalf("seed %d: %s", seed, failure.Reason)
		}
		if mw := slices.Max(m.run.Coupling.ExcessesMW(m.run.Best.FlowsMW).Flatten()); mw > 0.1 || mw < -1 {
			t.Errorf("seed %d: the tightest limit is passed by %g MW", seed, mw)
		}
	}
}
