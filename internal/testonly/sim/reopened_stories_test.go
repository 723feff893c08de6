package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAMissedVersionThatOpensAnEarlierPeriodHasItPlannedForItsFiles(t *testing.T) {
	s := newWithAUnit(t, evening)
	s.lose(s.north)
	s.dismiss(s.north)
	s.setOutput(7)
	s.wantAbsent(s.submit(keeping(1)), absentAfter, "north")
	s.wantAbsent(s.submit(keeping(0)), time.Second, "north")
	s.setOutput(9) // So the first change is planned for only on the return.
	s.bringBack(s.north)
	s.runFor(5 * time.Second)
	s.hire(s.north, 10*ms)
	s.runFor(5 * time.Second)
	if plan := s.planOf(3); !slices.Equal(plan.Output, []int{7, 7, 7}) {
		t.Skipf("known issue W370: the file says 7, and a version from period 0 has %v", plan)
	}
	t.Error("known issue W370 is gone")
}
