package check_test

import (
	"strings"
	"testing"

	"tieline/tests/faults/check"
	"tieline/tests/faults/record"
)

// atFullSize is the faithful record with a revision and an intrusion, and with the north's lists read last.
func atFullSize() *story {
	s := faithful()
	s.Setup.FullSize = true
	s.add(record.Call{Span: span(30, 31), Op: record.Revise, Node: "n", Revision: 2})
	s.add(record.Call{Span: span(30, 32), Op: record.Intrude, Node: "c", Replies: 9})
	s.add(record.Call{Span: span(40, 41), Op: record.ReadAudit, Node: "n", Lines: map[uint64]string{
		1: "loaded revision 1 of north.json", 2: "loaded revision 2 of north.json",
	}})
	s.add(record.Call{Span: span(40, 41), Op: record.ListAnswered, Node: "n", Lines: map[uint64]string{1: "id 1", 2: "id 2"}})
	return s
}

func (s *story) fromEnd(n int) *record.Call { return &s.Calls[len(s.Calls)-n] }

// overtakenFromPeriod0 has run "2" overtaken, and return to pricing. It adds two calls.
func (s *story) overtakenFromPeriod0() {
	s.overlap()
	s.ofSecond(func(c *record.Call) { c.Request.FromPeriod = 0 })
	s.report("2", 21.2, "price", 25, true)
}

func TestDoctoredListsAndIntrusionsBreakExactlyTheirPromises(t *testing.T) {
	expect(t, atFullSize, []doctoring{
		{"nothing", func(*story) {}, nil},
		{"a revision has no entry", func(s *story) { delete(s.fromEnd(2).Lines, 2) }, []string{"audit log"}},
		{"a revision has two", func(s *story) { s.fromEnd(2).Lines[3] = s.fromEnd(2).Lines[2] }, []string{"audit log"}},
		{"the log has a gap", func(s *story) { delete(s.fromEnd(2).Lines, 1) }, []string{"audit log"}},
		{"two replicas have different logs", func(s *story) {
			s.add(*s.fromEnd(2)).Lines = map[uint64]string{1: "another", 2: "loaded revision 2 of north.json"}
		}, []string{"audit log"}},
		{"an answered run is not listed", func(s *story) { delete(s.fromEnd(1).Lines, 2) }, []string{"answers listed"}},
		{"a run that was overtaken and revised prices again", func(s *story) {
			s.overtakenFromPeriod0()
			s.fromEnd(6).Span = span(15, 16)
		}, nil},
		{"it does so before the revision", func(s *story) { s.overtakenFromPeriod0() }, []string{"resumes"}},
		{"it does so without being overtaken", func(s *story) {
			s.fromEnd(4).Span = span(20.5, 20.6)
			s.report("2", 21.2, "price", 25, true)
		}, []string{"resumes"}},
		{"the stranger sees a tie", func(s *story) { s.fromEnd(3).Shown = []string{"ns"} }, []string{"stranger"}},
		{"the stranger never gets in", func(s *story) { s.fromEnd(3).Replies = 0 }, []string{"stranger"}},
	})
}

func TestWaitsAreReportedWithAndWithoutFaults(t *testing.T) {
	s := atFullSize()
	for key, start := range map[string]float64{"-calm": 50, "-hit": 60, "-between": 70, "-stopped": 80} {
		s.run(record.Request{Key: record.Timed + key, Deadline: record.Patient}, start, refused("no agreement", 2))
		if key == "-stopped" {
			s.fromEnd(1).End = at(95)
		}
	}
	s.fault(span(61, 62), "n")
	s.fault(span(81, 90), "n", "north")
	report := check.All(&s.Record, func([]check.Result) ([]string, error) { return nil, nil }).String()
	for _, row := range []string{"the first fault 1 3.0 3.0 3.0 3.0", "under faults 2 3.0 15.0 15.0 15.0", "no group 1 3.0 3.0 3.0 3.0"} {
		if !strings.Contains(strings.Join(strings.Fields(report), " "), row) {
			t.Errorf("no row %q in\n%s", row, report)
		}
	}
}
