package sim

import (
	"strings"
	"testing"
	"time"
)

// Only the difference between the clocks counts, so it is the areas' that are set here.
func TestASlotCommitsUnlessMostPartiesSayThatItIsNotTime(t *testing.T) {
	for name, c := range map[string]struct {
		skews  [3]time.Duration
		reason string
	}{
		"the coordinator is ahead":  {[3]time.Duration{-time.Hour, -time.Hour, -time.Hour}, "ahead of those of 3 areas"},
		"the coordinator is behind": {[3]time.Duration{time.Hour, time.Hour, time.Hour}, "behind those of 3 areas"},
		"it is a little ahead":      {[3]time.Duration{-period / 2, -period / 2, -period / 2}, ""},
		"two parties of four":       {[3]time.Duration{-time.Hour, -time.Hour, 0}, ""},
		"the areas do not agree":    {[3]time.Duration{-time.Hour, -time.Hour, time.Hour}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.startTimetable()
			s.runTo(2*period - time.Second)
			for i, g := range s.areas {
				g.leader().skew = c.skews[i]
			}
			s.runTo(3*period - time.Second)
			for _, g := range s.areas {
				g.leader().skew = 0
			}
			if s.runTo(3*period + storm); c.reason == "" {
				s.wantSlots("CCC")
			} else if slot := s.wantSlots("CRC")[1]; !strings.Contains(slot.Reason, c.reason) {
				t.Errorf("the slot is %v", slot)
			}
		})
	}
}
