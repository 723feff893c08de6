package check_test

import (
	"testing"

	"tieline/tests/faults/record"
)

// holding is the faithful record, but run "2" holds the north, whose worker is dead.
func holding() *story {
	s := faithful()
	s.Setup.Hold = true
	s.Bodies["flows 2"] = s.Bodies["flows 1"]
	s.fault(span(19, 24), "north-worker", "north")
	s.ofSecond(func(c *record.Call) {
		switch c.Op {
		case record.ReadPlan:
			c.Body = "plan 1"
		case record.ReadSchedule:
			c.Held = "north"
		default:
			if c.Request.AllowHold = true; c.Run.Outcome != "" {
				c.Run.Held, c.Run.GapBound = "north", -1
			}
		}
	})
	return s
}

// ofSecond changes every call about run "2" or its version.
func (s *story) ofSecond(change func(*record.Call)) {
	for i := range s.Calls {
		if call := &s.Calls[i]; call.Request.Key == "2" || call.Version == 2 {
			change(call)
		}
	}
}

func TestDoctoredHoldsBreakExactlyTheirPromises(t *testing.T) {
	const noWord = "no quorum, no word"
	expect(t, holding, []doctoring{
		{"nothing", func(*story) {}, nil},
		{"the others price again", func(s *story) { s.report("2", 21.2, "price", 25, true) }, nil},
		{"they count afresh", func(s *story) { s.report("2", 21.2, "price", 1, true) }, []string{"resumes"}},
		{"nobody allowed it", func(s *story) { s.ofSecond(func(c *record.Call) { c.Request.AllowHold = false }) }, []string{"held", noWord}},
		{"its gateway is dead too", func(s *story) { s.Faults[0].Nodes = []string{"north-worker", "n"} }, []string{noWord}},
		{"another area has no worker", func(s *story) { s.Faults[0].Disables = []string{"south"} }, []string{noWord}},
		{"no worker was hurt", func(s *story) { s.Faults = nil }, []string{"held"}},
		{"a bound is claimed", func(s *story) { s.ofSecond(func(c *record.Call) { c.Run.GapBound = 1 }) }, []string{"held"}},
		{"a schedule does not say so", func(s *story) { s.read(record.ReadSchedule, "s", span(30, 31), 0, 2) }, []string{"held"}},
		{"its flows move", func(s *story) { s.Bodies["flows 2"] = []byte(`{"ns": [10.1, 5]}`) }, []string{"held"}},
		{"its plan changes", func(s *story) {
			s.Bodies["other"] = s.Bodies["plan 1"]
			s.ofSecond(func(c *record.Call) {
				if c.Op == record.ReadPlan {
					c.Body = "other"
				}
			})
		}, []string{"held"}},
	})
}
