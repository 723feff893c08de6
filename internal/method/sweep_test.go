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

func TestAWindowThatRunsOutOfRoundsDoesNotEndTheSearch(t *testing.T) {
	const cheapest, traded = 500, 10_000
	for leftToGain, wantEnd := range map[float64]bool{0: true, 0.001 * traded: true, 0.04 * traded: false} {
		p := &proof{Tree: branchprice.New(nil, branchprice.Node{}, 1, 1), Cheapest: cheapest}
		r := &Run{
			Settings: DefaultSettings(), Coupling: &coupling.Coupling{Periods: 12}, Budget: &budget{}, Best: &agreement{GapBound: cheapest},
			Equilibrium: &equilibrium{Market: &market{}, ValueTraded: traded, Proof: p},
		}
		for p.nextWindow(r); !r.sweptEveryWindow(); p.nextWindow(r) {
			if p.Tree.Nodes[0].Estimate = cheapest; p.Sweep.Opened == 2 {
				p.Tree.Nodes[0].Estimate -= leftToGain
			}
		}
		if r.sweptThoroughly() != wantEnd {
			t.Errorf("with %v left to gain in one window, the search ends: %v", leftToGain, !wantEnd)
		}
	}
}
