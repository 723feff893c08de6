package check_test

import (
	"fmt"
	"testing"
	"time"

	"tieline/tests/faults/check"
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
	revokeItself := func(version uint64, revisedAt string) func(*story) {
		return func(s *story) {
			s.add(record.Call{Span: span(25, 26), Op: record.Revise, Node: revisedAt})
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
		{"a run is refused after the area has revoked its vote itself", revokeItself(1, "n"), nil},
		{"its files had not changed", revokeItself(1, "s"), []string{"survives"}},
		{"that was another vote", revokeItself(3, "n"), []string{"survives"}},
		{"a plan changes an open period", southPlans(`{"flows": {"ns": [10.2, 5]}, "shed_mw": [0, 1]}`), nil},
		{"it changes a kept period", southPlans(`{"flows": {"ns": [10.2, 5]}, "shed_mw": [1, 0]}`), []string{"past"}},
		{"it notes an outage", southPlans(`{"flows": {"ns": [10.2, 5]}, "x-outages": {"ties": {"ns": {"periods": [1]}}}}`), nil},
		{"a unit of that name changes", southPlans(`{"flows": {"ns": [10.2, 5]}, "thermal": {"x-outages": {"mw": [1, 0]}}}`), []string{"past"}},
		{"a run's own plan has prices", southPlans(`{"flows": {"ns": [10.2, 5]}, "x-end_prices": {"ns": [1, 1]}}`), []string{"past"}},
		{"an area that was never cut off has followed another", southPlans(`{"flows": {"ns": [10.2, 5]}, "followed": {}}`), []string{"past"}},
		{"its flows in force have an old number", serve("flows 1"), nil},
		{"they are older flows", serve("flows 0"), []string{"in force"}},
	})
}

// missingTwo has periods of 10 s. The north votes for version 1, and misses versions 2 and 3. Those are
// decided after 9 and 29 s, and open periods 1 and 3.
func missingTwo(thirdPlan, thirdFile string) *story {
	s := lacking()
	s.Calls, s.Faults[0].Span = nil, span(3, 40)
	s.Setup.Periods, s.Setup.Day = 4, &record.Day{Length: 20 * time.Second}
	for i, plan := range []string{`{"mw": [0, 0, 0, 0]}`, `{"mw": [0, 0, 0, 0]}`, thirdPlan} {
		version, decided := uint64(i+1), []float64{1, 9, 29}[i]
		request := record.Request{Key: fmt.Sprint(version), AllowHold: true}
		run := record.Run{ID: request.Key, Decision: committed(version)}
		run.Start, run.Decided, run.Flows, run.FromPeriod = at(0), at(decided), "flows 1", []uint32{0, 1, 3}[i]
		if s.Bodies[plan] = []byte(plan); i > 0 {
			run.Absent, run.GapBound = "north", -1
		}
		during := span(decided, decided+0.1)
		s.add(record.Call{Span: during, Op: record.Follow, Node: "c", Request: request, Run: run})
		s.add(record.Call{Span: during, Op: record.ReadPlan, Node: "n", Version: version, Body: plan})
		s.add(record.Call{Span: during, Op: record.ReadInputs, Node: "n", Request: request, Body: []string{"old", "old", thirdFile}[i]})
	}
	return s
}

func TestAnAbsentAreaThatAdoptsNothingKeepsItsPlanAndItsFile(t *testing.T) {
	for _, c := range []struct {
		plan, file string
		kept       bool
	}{
		{`{"mw": [0, 0, 0, 0]}`, "old", true},
		{`{"mw": [0, 0, 0, 0]}`, "new", false},
		{`{"mw": [0, 0, 0, 7]}`, "new", false},
		{`{"mw": [0, 0, 0, 7]}`, "old", false},
		{`{"mw": [0, 0, 0, 0], "x-end_prices": {"ns": [5, 6, 5, 5]}}`, "old", false},
		{`{"mw": [0, 0, 0, 0], "followed": {"mw": [0, 0, 7]}}`, "old", false},
	} {
		if evidence := check.Evidence(&missingTwo(c.plan, c.file).Record, "absent"); (evidence == nil) != c.kept {
			t.Errorf("%+v: %q", c, evidence)
		}
	}
}
