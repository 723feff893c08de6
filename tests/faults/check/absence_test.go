package check_test

import (
	"testing"

	"tieline/tests/faults/record"
)

// lacking is the faithful record, but run "2" goes on without the north, whose gateway is dead.
func lacking() *story {
	s := holding()
	s.Setup.Voters, s.Faults[0].Nodes = []string{"north"}, []string{"n"}
	s.ofSecond(func(c *record.Call) {
		c.Absent, c.Run.Absent = c.Held, c.Run.Held
		c.Held, c.Run.Held = "", ""
	})
	return s
}

func TestDoctoredAbsencesBreakExactlyTheirPromises(t *testing.T) {
	revoke := func(second float64) func(*story) {
		return func(s *story) {
			s.add(record.Call{Span: span(second, second+1), Op: record.RevokeVote, Node: "c", Absent: "north"})
		}
	}
	serve := func(body string) func(*story) {
		return func(s *story) {
			s.add(record.Call{Span: span(30, 31), Op: record.ReadInForce, Node: "n", Version: 1, Body: body})
		}
	}
	refuse := func(s *story) {
		s.run(record.Request{Key: "3", Deadline: record.Patient, AllowHold: true}, 30, refused("area failed", 2))
		s.Calls[len(s.Calls)-1].Run.Reason = "north is out of reach, and cannot be held"
	}
	southPlans := func(plan string) func(*story) {
		return func(s *story) {
			s.Setup.Periods, s.Bodies["new plan"] = 2, []byte(plan)
			s.ofSecond(func(c *record.Call) {
				if c.Run.FromPeriod = 1; c.Op == record.ReadPlan && c.Node == "s" {
					c.Body = "new plan"
				}
			})
		}
	}
	revokeItself := func(version uint64) func(*story) {
		return func(s *story) {
			s.add(record.Call{Span: span(26, 27), Op: record.ReadVotes, Node: "n", Votes: []record.Vote{{Area: "north", Version: version, Revoked: true}}})
			refuse(s)
		}
	}
	absent := []string{"absent"}
	expect(t, lacking, []doctoring{
		{"nothing", func(*story) {}, nil},
		{"nobody allowed it", func(s *story) { s.ofSecond(func(c *record.Call) { c.Request.AllowHold = false }) }, absent},
		{"it has not opted in", func(s *story) { s.Setup.Voters = []string{"south"} }, absent},
		{"it was never hurt", func(s *story) { s.Faults = nil }, absent},
		{"a bound is claimed", func(s *story) { s.ofSecond(func(c *record.Call) { c.Run.GapBound = 1 }) }, absent},
		{"a schedule does not say so", func(s *story) { s.read(record.ReadSchedule, "s", span(30, 31), 0, 2) }, absent},
		{"its flows move", func(s *story) { s.Bodies["flows 2"] = []byte(`{"ns": [10.1, 5]}`) }, absent},
		{"its vote was revoked", revoke(16), []string{"vote ends"}},
		{"it voted again after a revocation", revoke(5), nil},
		{"a run is refused although its vote stands", refuse, []string{"survives"}},
		{"a run is refused after a revocation", func(s *story) { revoke(26)(s); refuse(s) }, nil},
		{"a run is refused after the area has revoked its vote itself", revokeItself(1), nil},
		{"that was another vote", revokeItself(3), []string{"survives"}},
		{"a plan changes an open period", southPlans(`{"flows": {"ns": [10.2, 5]}, "shed_mw": [0, 1]}`), nil},
		{"it changes a kept period", southPlans(`{"flows": {"ns": [10.2, 5]}, "shed_mw": [1, 0]}`), []string{"past"}},
		{"an area that was never cut off has followed another", southPlans(`{"flows": {"ns": [10.2, 5]}, "followed": {}}`), []string{"past"}},
		{"its flows in force have an old number", serve("flows 1"), nil},
		{"they are older flows", serve("flows 0"), []string{"in force"}},
	})
}
