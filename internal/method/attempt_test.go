package method

import (
	"math"
	"slices"
	"testing"
	"time"

	pb "tieline/internal/gen/tieline/v1"
)

// wasteful is a quick trial in which east's unit commitment is dear, unless it comes from the given seed.
func wasteful(t *testing.T, luckySeed uint32) *trial {
	m := newTrial(t, 1)
	for _, area := range m.traders {
		area.takes = each(0)
	}
	m.traders["east"].lumpLoss, m.traders["east"].luckySeed = 1e4, &luckySeed
	return m
}

func TestFurtherAttemptsRunSideBySideAndTheBestIsPublished(t *testing.T) {
	m, most := wasteful(t, 3), 0
	m.watch = func() {
		most = max(most, len(slices.DeleteFunc(m.run.Calls(), func(c Call) bool { return c.Area != "east" })))
	}
	if gap := m.version().GapBound; gap > 100 || most != 1+m.run.Settings.Improve.SideAttempts {
		t.Errorf("the gap is %g, and east had at most %d calls open", gap, most)
	}
}

// With one worker an area, a side branch's calls may never be answered.
func TestARunEndsWithItsMainBranch(t *testing.T) {
	m := wasteful(t, math.MaxUint32)
	m.answers = func(call Call) bool { return call.Branch == 0 }
	if m.agree(200, 100, 5); len(m.run.Calls()) > 0 || m.run.Attempts < 2 {
		t.Errorf("after %d attempts these calls are open: %v", m.run.Attempts, m.run.Calls())
	}
}

func TestNoNameOfACallHasTwoTasks(t *testing.T) {
	m, tasks := wasteful(t, math.MaxUint32), map[CallName]*pb.Task{}
	m.traders["west"].forgetsAt = 60
	m.watch = func() {
		for _, call := range m.run.Calls() {
			if task, seen := tasks[call.CallName]; seen && task != call.Task {
				t.Fatalf("%v has a second task", call.CallName)
			}
			tasks[call.CallName] = call.Task
		}
	}
	if m.version(); len(m.traders["west"].tasks) < 100 {
		t.Error("the run did not start over while it had side branches")
	}
}

func TestAGoodFirstAttemptIsTheOnlyOne(t *testing.T) {
	m := wasteful(t, 0)
	if m.version(); m.run.Attempts != 1 {
		t.Errorf("it made %d", m.run.Attempts)
	}
}

func TestSpareWorkersFindACheapCommitmentSooner(t *testing.T) {
	m := wasteful(t, 5)
	for _, area := range m.traders {
		area.takes = each(2 * time.Second)
	}
	if gap := m.version().GapBound; gap > 100 || m.now > 80*time.Second {
		t.Errorf("the gap is %g after %v", gap, m.now)
	}
}

// Under stiff penalties an area starts a large unit for what its neighbours could have spared.
func TestTheLargestUnitsAreFixedUnderSofterPenaltiesThanPricingEndedWith(t *testing.T) {
	m := newTrial(t, 1)
	m.version()
	tasks := m.traders["hub"].tasks
	first := tasks[slices.IndexFunc(tasks, func(task *pb.Task) bool { return task.GetFix() != nil })].GetFix()
	if fixing, pricing := first.GetTerms().GetNetWeights()[0], m.run.Equilibrium.Market.Areas[0].Penalty.Net[0]; fixing >= pricing {
		t.Errorf("the weight is %g, and was %g", fixing, pricing)
	}
}
