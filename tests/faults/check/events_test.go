package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
	s.makePlain(2, 30)
	s.run(record.Request{Key: "gone", Scenario: record.Fleeting, Deadline: record.Patient}, 90, refused("bad input", 3))
	s.Calls = append(s.Calls, []record.Call{
		{Span: span(24, 25), Op: record.BeginOutage, Outage: record.Outage{Span: span(50, 60), Name: "ns"}},
		{Span: span(25, 26), Op: record.BeginOutage, Outage: record.Outage{Span: span(50, 60), Name: "coal", Area: "north"}},
		{Span: span(90.5, 91), Op: record.DeleteScenario, Scenario: record.Fleeting},
		{Span: span(91, 92), Op: record.SubmitDeleted, Scenario: record.Fleeting, Code: record.BadInput},
	}...)
	return s
}

// makePlain has the service choose the first period and the deadline of run "2", which is submitted at second 20.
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
			s.add(record.Call{Span: span(7, 8), Op: record.BeginOutage, Outage: record.Outage{Span: span(0, 30), Name: "ns"}})
			s.Bodies["flows 1"], s.Bodies["plan 1"] = []byte(`{"ns": [0, 0, 0]}`), []byte(`{"flows": {"ns": [0, 0, 0]}}`)
			s.Bodies["flows 2"], s.Bodies["plan 2"] = []byte(`{"ns": [0, 0, 7]}`), []byte(`{"flows": {"ns": [0, 0, 7]}}`)
		}, []string{"outages"}},
		{"a plain run rewrites the past", func(s *story) { s.makePlain(1, 20) }, []string{"deadline", "passed hours"}},
		{"a plain run keeps too much", func(s *story) { s.makePlain(4, 50) }, []string{"passed hours"}},
		{"a plain run may outlast its first period", func(s *story) { s.makePlain(2, 20+(10*time.Minute).Seconds()) }, []string{"passed hours"}},
		{"a plain run's deadline changes though nothing overtook it", func(s *story) {
			s.again(0, span(20.2, 20.3)).Run.Deadline = at(620)
		}, []string{"one outcome"}},
		{"a plain run is given too little time", func(s *story) { s.makePlain(2, 25) }, []string{"deadline"}},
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

// overtakenPlainRun has the plain run "2" accepted at second 12, a moment before run "1" commits. It then
// keeps no period, and has the deadline that it asked for. By second 20.1 it has chosen again.
func overtakenPlainRun() *story {
	s := faithfulEvents()
	s.again(0, span(12, 12.1))
	for i := range s.Calls {
		if call := &s.Calls[i]; call.Request.Key == "2" {
			call.Run.Submitted = at(12)
		}
	}
	accepted := s.acceptance()
	accepted.Run.FromPeriod, accepted.Run.Deadline = 0, at(12).Add(record.Patient)
	return s
}

func (s *story) acceptance() *record.Call {
	return &s.Calls[slices.IndexFunc(s.Calls, func(c record.Call) bool { return c.Request.Key == "2" && c.Start.Equal(at(12)) })]
}

func TestAnOvertakenRunIsExcusedOnlyForChoosingItsPastAgain(t *testing.T) {
	expect(t, overtakenPlainRun, []doctoring{
		{"nothing", func(*story) {}, nil},
		{"its first deadline is not the one asked for", func(s *story) { s.acceptance().Run.Deadline = at(500) }, []string{"one outcome"}},
		{"its first deadline comes back", func(s *story) {
			stale := *s.acceptance()
			stale.Span = span(20.5, 20.6)
			s.add(stale)
		}, []string{"one outcome"}},
		{"its deadline changes without its past", func(s *story) {
			s.again(0, span(13, 13.1)).Run.Deadline = at(12).Add(record.Patient)
		}, []string{"one outcome"}},
		{"its deadline changes before version 1 is decided", func(s *story) { s.again(0, span(12.2, 12.3)) }, []string{"one outcome"}},
		{"it was accepted after version 1, though an attempt had failed before", func(s *story) {
			failed := *s.acceptance()
			failed.Run, failed.Code = record.Run{}, "unavailable"
			accepted := s.acceptance()
			accepted.Span, accepted.Run.Deadline = span(15, 15.1), at(15).Add(record.Patient)
			s.add(failed)
			s.alter("2", func(r *record.Run) { r.Submitted = at(15) })
		}, []string{"one outcome"}},
		{"it had a past before its deadline changed", func(s *story) { s.acceptance().Run.FromPeriod = 1 }, []string{"one outcome"}},
		{"it keeps a period that had not begun when it chose", func(s *story) {
			accepted := *s.acceptance()
			s.makePlain(3, 40)
			*s.acceptance() = accepted
			s.again(0, span(14, 14.1))
		}, []string{"passed hours"}},
	})
}

// lateChoice adds a plain run that is accepted at second 99, and commits version 5. Version 4 overtakes it, on a horizon
// that begins at the given second. Its first reply plans from one second and is due at another, and its later ones likewise.
func lateChoice(horizon, firstOpens, firstDue, opens, due float64) func(*story) {
	return func(s *story) {
		for _, version := range []uint64{4, 5} {
			s.Bodies[fmt.Sprint("flows ", version)], s.Bodies[fmt.Sprint("plan ", version)] = s.Bodies["flows 3"], s.Bodies["plan 3"]
			for _, node := range []string{"c", "n", "s"} {
				if s.read(record.ReadSchedule, node, span(108, 109), version, version); node != "c" {
					s.read(record.ReadPlan, node, span(108, 109), version, version)
				}
			}
		}
		s.run(record.Request{Key: "4", Deadline: record.Patient}, 100, committed(4))
		s.run(record.Request{Key: "5", Deadline: record.Patient, Plain: true}, 104, committed(5))
		accepted := s.add(s.Calls[len(s.Calls)-3])
		s.alter("4", func(r *record.Run) { r.Start = at(horizon) })
		s.alter("5", func(r *record.Run) {
			r.Submitted, r.Start, r.FromPeriod, r.Deadline = at(99), at(horizon), uint32(opens-horizon)/10, at(due)
		})
		accepted.Span, accepted.Run.Start = span(99, 99.1), at(0)
		accepted.Run.FromPeriod, accepted.Run.Deadline = uint32(firstOpens)/10, at(firstDue)
	}
}

// A run that had a version to follow when it was submitted has no cause to change its first open period, or its deadline.
func TestOnlyTheFirstVersionLetsARunChooseItsPastAgain(t *testing.T) {
	asked := 99 + record.Patient.Seconds()
	expect(t, faithfulEvents, []doctoring{
		{"it keeps its choice", lateChoice(0, 100, 110, 100, 110), nil},
		{"it keeps its choice through a roll", lateChoice(80, 100, 110, 100, 110), nil},
		{"it gives up a period", lateChoice(0, 100, 120, 110, 120), []string{"passed hours"}},
		{"it gives up a period at a roll", lateChoice(80, 100, 120, 110, 120), []string{"passed hours"}},
		{"its deadline comes forward", lateChoice(0, 0, asked, 100, 110), []string{"one outcome"}},
		{"its deadline comes forward at a roll", lateChoice(80, 100, asked, 100, 110), []string{"one outcome"}},
	})
}
