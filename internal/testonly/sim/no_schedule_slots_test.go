package sim

import "testing"

// The restore passes number 1 over, and number 2 only carries the count on.
func TestTheTimetableGoesOnAfterARestoreThatKnowsNoVersion(t *testing.T) {
	s := newStory(t, 1)
	s.startTimetable()
	restore := s.backUp(s.coordinator)
	s.until(beforeProposal, func(*leader) { restore() })
	s.awaitOperators()
	s.runFor(2 * period)
	if schedule, err := s.latest(s.coordinator); schedule.GetVersion() < 3 {
		t.Errorf("no slot has committed: %v, %v", schedule, err)
	}
	s.do(func() { s.setTimetable(nil) })
}
