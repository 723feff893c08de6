package check_test

import (
	"testing"

	"tieline/tests/faults/check"
	"tieline/tests/faults/record"
)

// faithfulEvents adds to the faithful day. Its periods last 10 s, and version 3 plans from second 40.
// Outages of the tie and of a northern unit, from second 50 to 60, are recorded by second 26. Run "2" is a
// plain one, and a scenario is deleted under a run at second 91.
func faithfulEvents() *story {
	s := faithfulDay()
	s.Setup.Day.Events = true
	s.Bodies["flows 3"] = []byte(`{"ns": [20, 5, 5, 5, 5, 0]}`)
	s.Bodies["plan 3"] = []byte(`{"flows": {"ns": [20, 5, 5, 5, 5, 0]}, "thermal": {"coal": {"mw": [9, 9, 9, 9, 9, 0]}}}`)
	s.makePlain(3, 620)
	s.run(record.Request{Key: "gone", Scenario: record.Fleeting, Deadline: record.Patient}, 90, refused("bad input", 3))
	s.Calls = append(s.Calls, []record.Call{
		{Span: span(24, 25), Op: record.BeginOutage, Outage: record.Outage{Span: span(50, 60), Name: "ns"}},
		{Span: span(25, 26), Op: record.BeginOutage, Outage: record.Outage{Span: span(50, 60), Name: "coal", Area: "north"}},
		{Span: span(90.5, 91), Op: record.DeleteScenario, Scenario: record.Fleeting},
		{Span: span(91, 92), Op: record.SubmitDeleted, Scenario: record.Fleeting, Code: record.BadInput},
	}...)
	return s
}

// makePlain has the service choose the first period of run "2", which is submitted at second 20 and decided at 22.9.
func (s *story) makePlain(fromPeriod uint32, due float64) {
	for i := range s.Calls {
		if call := &s.Calls[i]; call.Request.Key == "2" {
			call.Request.Plain, call.Run.FromPeriod, call.Run.Deadline = true, fromPeriod, at(due)
		}
	}
}

// recordOutage adds one that version 3 ignores.
func (s *story) recordOutage(when record.Span, name, area string) record.Outage {
	outage := record.Outage{Span: span(45, 46), Name: name, Area: area}
	s.add(record.Call{Span: when, Op: record.BeginOutage, Outage: outage})
	return outage
}

func TestDoctoredEventsBreakExactlyTheirPromises(t *testing.T) {
	turnAway := func(second float64) func(*story) {
		return func(s *story) {
			s.add(record.Call{Span: span(second, second+1), Op: record.Submit, Request: record.Request{Key: "late", Plain: true}, Code: record.BadInput})
		}
	}
	callUnknown := func(key, scenario string, second float64) func(*story) {
		return func(s *story) {
			request := record.Request{Key: key, Scenario: scenario, Deadline: record.Patient}
			s.add(record.Call{Span: span(second, second+1), Op: record.Submit, Request: request, Code: record.BadInput, Error: `"` + scenario + `" is unknown`})
		}
	}
	unexplained := []string{"honest errors", "one outcome"}
	expect(t, faithfulEvents, []doctoring{
		{"nothing", func(*story) {}, nil},
		{"a new run names a deleted scenario", callUnknown("new", record.Fleeting, 92), nil},
		{"so does a command, whose client then follows no run", func(s *story) {
			callUnknown("new", record.Fleeting, 92)(s)
			last := &s.Calls[len(s.Calls)-1]
			last.Op, last.Code = record.Command, record.ExitBadInput
			s.add(record.Call{Span: span(93, 94), Op: record.Follow, Request: last.Request, Code: record.NotFound})
		}, nil},
		{"a run of a deleted scenario is not found", func(s *story) {
			callUnknown("gone", record.Fleeting, 95)(s)
			s.add(record.Call{Span: span(96, 97), Op: record.Follow, Request: s.Calls[len(s.Calls)-1].Request, Code: record.NotFound})
		}, []string{"durable", "honest errors"}},
		{"a scenario is unknown before its deletion", callUnknown("new", record.Fleeting, 80), unexplained},
		{"another scenario is unknown", callUnknown("new", "gale", 92), unexplained},
		{"a key loses its run with its scenario", callUnknown("gone", record.Fleeting, 95), []string{"honest errors"}},
		{"an outage is recorded after the run was submitted", func(s *story) { s.recordOutage(span(30, 31), "ns", "") }, nil},
		{"an outage was ended", func(s *story) {
			s.add(record.Call{Span: span(28, 29), Op: record.EndOutage, Outage: s.recordOutage(span(26, 27), "ns", "")})
		}, nil},
		{"a plain run has nothing left to plan", turnAway(151), nil},

		{"a tie flows in its outage", func(s *story) { s.recordOutage(span(26, 27), "ns", "") }, []string{"outages"}},
		{"a unit runs in its outage", func(s *story) { s.recordOutage(span(26, 27), "coal", "north") }, []string{"outages"}},
		{"ending one outage ends another", func(s *story) {
			s.recordOutage(span(26, 27), "ns", "")
			s.add(record.Call{Span: span(28, 29), Op: record.EndOutage, Outage: s.first(record.BeginOutage).Outage})
		}, []string{"outages"}},
		{"a late copy ends an outage that was recorded again", func(s *story) {
			s.add(record.Call{Span: span(26.2, 26.4), Op: record.EndOutage, Outage: s.recordOutage(span(26, 26.1), "ns", "")})
			s.recordOutage(span(26.5, 27), "ns", "")
		}, []string{"outages"}},
		{"a version drops an outage that bound the one before", func(s *story) {
			s.add(record.Call{Span: span(5, 5.1), Op: record.Submit, Request: record.Request{Key: "2", Deadline: record.Patient, Plain: true}, Code: record.NoReply})
			s.add(record.Call{Span: span(7, 8), Op: record.BeginOutage, Outage: record.Outage{Span: span(0, 40), Name: "ns"}})
			s.Bodies["flows 1"], s.Bodies["plan 1"] = []byte(`{"ns": [0, 0, 0, 0]}`), []byte(`{"flows": {"ns": [0, 0, 0, 0]}}`)
			s.Bodies["flows 2"], s.Bodies["plan 2"] = []byte(`{"ns": [0, 0, 0, 7]}`), []byte(`{"flows": {"ns": [0, 0, 0, 7]}}`)
		}, []string{"outages"}},
		{"a plain run rewrites the past", func(s *story) { s.makePlain(1, 620) }, []string{"passed hours"}},
		{"a plain run changes a period that began after its submission", func(s *story) { s.makePlain(2, 620) }, []string{"passed hours"}},
		{"a plain run prices again before its first period", func(s *story) { s.again(1, span(21.5, 21.6)).Run.Stage = "price" }, []string{"resumes"}},
		{"it does so once that has begun", func(s *story) {
			again := s.again(1, span(21.5, 21.6))
			again.Run.Stage, again.Run.FromPeriod = "price", 2
		}, nil},
		{"a plain run keeps too much", func(s *story) { s.makePlain(4, 620) }, []string{"passed hours"}},
		{"a plain run has moved its first period on", func(s *story) { s.again(0, span(20.2, 20.3)).Run.FromPeriod = 2 }, nil},
		{"a plain run's deadline changes though nothing overtook it", func(s *story) {
			s.again(0, span(20.2, 20.3)).Run.Deadline = at(30)
		}, []string{"one outcome"}},
		{"a plain run is given too little time", func(s *story) { s.makePlain(3, 40) }, []string{"deadline"}},
		{"a plain run is turned away with periods left", turnAway(100), []string{"honest errors", "one outcome"}},
		{"a deleted scenario is accepted", func(s *story) { s.first(record.SubmitDeleted).Code = "" }, []string{"deleted"}},
		{"a deleted scenario commits", func(s *story) {
			for i := range s.Calls {
				if call := &s.Calls[i]; call.Request.Key == "2" {
					call.Request.Scenario = "old"
				}
			}
			s.add(record.Call{Span: span(21, 22), Op: record.DeleteScenario, Scenario: "old"})
		}, []string{"deleted"}},
		{"a scenario is lost before its deletion", func(s *story) { s.first(record.DeleteScenario).Span = span(95, 96) }, []string{"survives"}},
	})
}

// Periods begin every 10 s. Run "2" is submitted at second 20, so its first gate closes at 30.
func TestAPlainRunAllowsItselfMoreTimeOnlyAfterItsSecondGate(t *testing.T) {
	for _, c := range []struct {
		decided  float64
		lastFrom uint32
	}{{29, 3}, {31, 4}, {39, 4}, {41, 6}, {49, 7}, {51, 9}} {
		for from := uint32(c.decided/10) + 1; from <= c.lastFrom+1; from++ {
			s := faithfulEvents()
			s.makePlain(from, 620)
			s.ofSecond(func(call *record.Call) {
				if call.Run.Outcome != "" {
					call.Run.Decided = at(c.decided)
				}
			})
			if evidence := check.Evidence(&s.Record, "passed hours"); (evidence == nil) != (from <= c.lastFrom) {
				t.Errorf("decided at %v, from period %d: %q", c.decided, from, evidence)
			}
		}
	}
}
