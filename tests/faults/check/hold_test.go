package check_test

import (
	"testing"

	"tieline/tests/faults/check"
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
		{"only another area's worker was hurt", func(s *story) {
			s.Faults[0].Nodes, s.Faults[0].Disables = []string{"south-worker"}, nil
		}, []string{"held"}},
		{"it had a spare worker", func(s *story) { s.Setup.Workers["north-spare"] = "north" }, []string{"held"}},
		{"they price again before any worker is hurt", func(s *story) {
			s.Faults[0].Span = span(21.5, 24)
			s.report("2", 21.2, "price", 25, true)
		}, []string{"resumes"}},
		{"they price again, and nothing is held", func(s *story) {
			s.Faults[0].Disables = nil
			s.ofSecond(func(c *record.Call) { c.Held, c.Run.Held = "", "" })
			s.report("2", 21.2, "price", 25, true)
		}, []string{"resumes"}},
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

func TestOnlyTheTrueReasonExcusesAMissingBound(t *testing.T) {
	for _, c := range []struct {
		held, integerOnly, reason string
		excused                   bool
	}{
		{"north", "", "north was held", true},
		{"north", "", "south was held", false},
		{"north", "", "it was lost", false},
		{"", "south", "the engine of south proves no bound", true},
		{"", "south", "the engine of north proves no bound", false},
		{"", "", "the engine of south proves no bound", false},
	} {
		s := holding()
		s.Setup.IntegerOnly = c.integerOnly
		s.ofSecond(func(call *record.Call) { call.Run.Held, call.Run.NoGapBound = c.held, c.reason })
		check.All(&s.Record, func(results []check.Result) ([]string, error) {
			if results[1].Unbounded != c.excused {
				t.Errorf("%+v: excused is %v", c, results[1].Unbounded)
			}
			return nil, nil
		})
	}
}
