package method

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

func TestTheTraceHasOneLineForEachRound(t *testing.T) {
	m := newTrial(t, 1)
	m.traders["west"].takes = each(3 * time.Second)
	m.overlapping().traders["west"].marginalCosts = &[2]float64{0, 200}
	m.version()
	trace := m.run.TakeTrace()
	if len(trace) != int(m.run.Round) || len(m.run.TakeTrace()) > 0 {
		t.Fatalf("%d lines for %d rounds", len(trace), m.run.Round)
	}
	var tasks []string
	for n, line := range trace {
		if tasks = append(tasks, line.Task); line.Round != uint32(n+1) || line.WaitedFor != "west" {
			t.Errorf("line %d is %v", n, line)
		}
	}
	if want := []string{"quote", "price", "bound", "fix", "confirm", "appraise"}; !slices.Equal(slices.Compact(slices.Clone(tasks)), want) {
		t.Errorf("the tasks were %v, want %v", tasks, want)
	}
	first, bound, last := trace[1], trace[slices.Index(tasks, "bound")], trace[len(trace)-1]
	if bound.PrimalResidual > first.PrimalResidual/10 || bound.DualResidual > first.DualResidual/10 || first.NetWeight <= 0 {
		t.Errorf("pricing went from %v to %v", first, bound)
	}
	if first.GapBound != nil || bound.GapBound == nil || last.GetGapBound() != float32(m.run.Best.GapBound) {
		t.Errorf("the gaps are %v, %v and %v", first.GapBound, bound.GapBound, last.GapBound)
	}
}

func TestAKeptScheduleDoesNotReportThePricingsMismatch(t *testing.T) {
	m := newTrial(t, 1).follow(newTrial(t, 1).version()).withStandingPlans()
	m.version()
	if got := m.run.Progress().GetMismatchMw(); got != 0 {
		t.Errorf("the mismatch is reported as %g MW", got)
	}
}

func TestTheTraceReachesTheLastRoundThoughASideBranchWasCutOffInIt(t *testing.T) {
	m := wasteful(t, math.MaxUint32)
	m.run.Settings.Improve.MostTime = 2 * time.Minute
	m.answers = func(call Call) bool { // The side branches get three rounds ahead, and then nobody answers.
		return len(m.run.Branches) == 1 || call.Branch != 0 && call.Round < m.run.Branches[0].Round+3
	}
	rounds := m.negotiatingRounds()
	last := slices.MaxFunc(m.run.TakeTrace(), func(a, b *pb.Progress_Sample) int { return cmp.Compare(a.Round, b.Round) })
	if last.Round != rounds || last.Branch == 0 {
		t.Errorf("the run had %d rounds, and its trace ends with round %d of branch %d", rounds, last.Round, last.Branch)
	}
}
