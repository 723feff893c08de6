package method

import (
	"slices"
	"testing"

	"tieline/internal/method/branchprice"
	"tieline/internal/method/coupling"
)

func TestSomeWindowHasEachPairOfNeighbouringPeriods(t *testing.T) {
	s := DefaultSettings().Sweep
	for _, length := range []int{s.Periods, s.WidePeriods} {
		for periods := s.ProvenPeriods + 1; periods <= 24; periods++ {
			starts := (&sweep{Length: length}).starts(periods)
			if slices.Min(starts) != 0 || slices.Max(starts) != periods-length {
				t.Errorf("windows of %d in %d periods start at %v", length, periods, starts)
			}
			for period := range periods - 1 {
				if !slices.ContainsFunc(starts, func(from int) bool { return from <= period && period+1 < from+length }) {
					t.Errorf("no window of %d in %d periods has both %d and the next: %v", length, periods, period, starts)
				}
			}
		}
	}
}

// windowsOpened plays a sweep of 12 periods, in which some turns end with so much left to gain, and others gain.
func windowsOpened(leftToGain, gains map[int]float64) (opened []window) {
	const cheapest, traded = 500, 10_000
	p := &proof{Tree: branchprice.New(nil, branchprice.Node{}, 1, 1), Cheapest: cheapest}
	r := &Run{
		Settings: DefaultSettings(), Coupling: &coupling.Coupling{Periods: 12}, Budget: &budget{}, Best: &agreement{GapBound: cheapest},
		Equilibrium: &equilibrium{Market: &market{}, ValueTraded: traded, Proof: p},
	}
	for p.nextWindow(r); !r.swept(); p.nextWindow(r) {
		p.Cheapest -= gains[len(opened)]
		p.Tree.Nodes[0].Estimate = p.Cheapest - leftToGain[len(opened)]
		opened = append(opened, p.Sweep.Waiting[0])
	}
	return opened
}

func TestASweepEndsOnlyOnceEveryWindowIsSearchedWithTheBestFlows(t *testing.T) {
	once := []window{{0, 200}, {4, 200}, {8, 200}, {2, 200}, {6, 200}}
	for name, c := range map[string]struct {
		leftToGain, gains map[int]float64
		again             []window
	}{
		"all are searched":       {},
		"little is left":         {leftToGain: map[int]float64{1: 10}},
		"much is left":           {leftToGain: map[int]float64{1: 400}, again: []window{{4, 400}}},
		"much is left twice":     {leftToGain: map[int]float64{1: 400, 5: 400}, again: []window{{4, 400}, {4, 800}}},
		"the third gains":        {gains: map[int]float64{2: 50}, again: []window{{0, 200}, {4, 200}}},
		"it gains, and has more": {gains: map[int]float64{1: 50}, leftToGain: map[int]float64{1: 400}, again: []window{{0, 200}, {4, 400}}},
	} {
		if got, want := windowsOpened(c.leftToGain, c.gains), slices.Concat(once, c.again); !slices.Equal(got, want) {
			t.Errorf("if %s, the windows are %v, not %v", name, got, want)
		}
	}
}
