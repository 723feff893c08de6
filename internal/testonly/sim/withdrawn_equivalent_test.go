package sim

import (
	"testing"
	"time"

	"tieline/internal/method"
	"tieline/internal/protocol/coordinator"
)

// The toy method has no survey, so this shows only that one would be made again. Package method tests what it then finds.
func TestARunBeginsAgainOnceWhenAnAreaWithdrawsItsEquivalent(t *testing.T) {
	for more, want := range map[string]int{`, "share_equivalent": true, "x-note": 1`: 1, ``: 2} {
		s := newStory(t, 30)
		s.optIn(s.areas...)
		s.doubleATie(1)
		for _, g := range s.areas {
			s.loadConsenting(g, `, "share_equivalent": true`)
		}
		begun, answers, begin := 0, 0, s.method.New
		s.method.New = func(problem method.Problem) coordinator.Negotiation { begun++; return begin(problem) }
		s.elect(s.coordinator, 0)
		s.runFor(time.Second)
		run := s.submit(dayAhead(time.Minute))
		s.until(func(at step) bool {
			if at.area == "north" && at.report.GetAnswer() != nil {
				answers++
			}
			return answers == 3
		}, carryOn)
		s.loadConsenting(s.north, more)
		if s.wantCommitted(run, 1); begun != want {
			t.Errorf("with %q it has begun %d times", more, begun)
		}
	}
}
