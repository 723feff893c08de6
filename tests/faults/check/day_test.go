package check_test

import (
	"slices"
	"testing"
	"time"

	"tieline/tests/faults/record"
)

// faithfulDay adds a day of 80 s, which begins at second 0, to the faithful story. The slots of
// seconds 30, 40 and 50 are committed as version 3, missed and refused. The north loads revisions at
// 15 and 31.5, a what-if is turned away at 60.5, and a guest's certificate is revoked at 72.
func faithfulDay() *story {
	s := faithful()
	s.Setup.Periods, s.Setup.Day = 16, &record.Day{Length: 80 * time.Second, Slot: 10 * time.Second, RunningWhatIfs: 1}
	s.Bodies["flows 3"], s.Bodies["plan 3"] = s.Bodies["flows 2"], s.Bodies["plan 2"]
	slots := []record.Slot{
		{Span: span(50, 60), State: record.Refused, Run: "b", Version: 3, Reason: "deadline"},
		{Span: span(40, 50), State: record.Missed, Reason: "away"},
		{Span: span(30, 40), State: record.Committed, Run: "a", Version: 3, DayAhead: true},
	}
	s.slot(slots[2], committed(3))
	s.slot(slots[0], refused("deadline", 3))
	s.fault(span(39, 49.9), "c", record.Coordinator)
	s.run(record.Request{Key: "what-if", WhatIf: true, Deadline: time.Second}, 60, refused("deadline", 3))
	for i := range s.Calls {
		s.Calls[i].Run.Start = at(0)
	}
	s.Shelves = []record.Shelf{{At: at(33), Group: "north", Versions: 1}}
	for _, node := range []string{"c", "n", "s"} {
		for _, version := range []uint64{1, 3} {
			if s.read(record.ReadSchedule, node, span(34, 35), version, version); node != "c" {
				s.read(record.ReadPlan, node, span(34, 35), version, version)
			}
		}
	}
	s.Calls = append(s.Calls, []record.Call{
		{Span: span(25, 26), Op: record.SetTimetable},
		{Span: span(58, 59), Op: record.SetTimetable},
		{Span: span(80, 81), Op: record.ReadTimetable, Slots: slots},
		{Span: span(80, 81), Op: record.ListRuns, Keys: map[string]string{"a": "slot-a", "id 1": "1"}},
		{Span: span(1, 2), Op: record.ReadArea, Node: "n", Revision: 1, Body: "file 1"},
		{Span: span(15, 16), Op: record.Revise, Node: "n", Revision: 2, Body: "file 2"},
		{Span: span(31.5, 32), Op: record.Revise, Node: "n", Revision: 3, Body: "file 3"},
		{Span: span(35, 36), Op: record.ReadInputs, Node: "n", Request: record.Request{Key: "slot-a"}, Body: "file 2", Base: 2},
		{Span: span(36, 37), Op: record.ReadDetail, Node: "c", Version: 3, Body: "flows 3", Detail: "prices"},
		{Span: span(36, 37), Op: record.ReadOverview, Node: "c", Version: 3},
		{Span: span(60.5, 60.6), Op: record.Submit, Request: record.Request{Key: "more", WhatIf: true}, Code: record.TurnedAway},
		{Span: span(70, 71), Op: record.VisitByCertificate, Holder: "guest"},
		{Span: span(71, 72), Op: record.Revoke, Holder: "guest"},
		{Span: span(73, 74), Op: record.VisitByLogin, Holder: "guest"},
		{Span: span(75, 76), Op: record.VisitByLogin, Holder: "guest", Code: "unauthenticated"},
	}...)
	return s
}

func (s *story) slot(slot record.Slot, decision record.Decision) {
	s.run(record.Request{Key: record.SlotKey(slot.Run), Slot: slot.Span, Deadline: 10 * time.Second},
		slot.Start.Sub(at(0)).Seconds(), decision)
	for i := range 3 {
		run := &s.Calls[len(s.Calls)-1-i].Run
		run.FromPeriod, run.Reached = 4, int(run.Solves)/20
		if run.Refusal == "deadline" {
			run.Decided = slot.End
			s.Calls[len(s.Calls)-1].Span = record.Span{Start: slot.End, End: slot.End.Add(100 * time.Millisecond)}
		}
	}
}

func (s *story) first(op record.Op) *record.Call {
	return &s.Calls[slices.IndexFunc(s.Calls, func(c record.Call) bool { return c.Op == op })]
}

// repeat makes the first call of a kind again, at another time.
func (s *story) repeat(op record.Op, when record.Span) *record.Call {
	call := *s.first(op)
	call.Span, call.Slots = when, slices.Clone(call.Slots)
	return s.add(call)
}

// alter changes every reply about a run.
func (s *story) alter(key string, change func(*record.Run)) {
	for i := range s.Calls {
		if s.Calls[i].Request.Key == key {
			change(&s.Calls[i].Run)
		}
	}
}

// refusedInTheLastPeriod adds a plain run that plans only the period from second 150 to 160. Version 3 overtakes it without a roll.
func refusedInTheLastPeriod(second float64) func(*story) {
	return func(s *story) {
		s.run(record.Request{Key: "3", Deadline: record.Patient, Plain: true}, 29, refused("horizon moved", 3))
		s.alter("3", func(r *record.Run) { r.Start, r.FromPeriod = at(0), 15 })
		last := &s.Calls[len(s.Calls)-1]
		last.Span, last.Run.Decided = span(second, second+0.1), at(second)
	}
}

// endlessWhatIf replaces the day's what-if with one that is still open when the record ends.
func endlessWhatIf(second float64) func(*story) {
	return func(s *story) {
		s.Calls = slices.DeleteFunc(s.Calls, func(c record.Call) bool { return c.Request.Key == "what-if" })
		s.run(record.Request{Key: "what-if", WhatIf: true, Deadline: record.Patient}, second, record.Decision{})
		s.Calls = s.Calls[:len(s.Calls)-1]
		s.alter("what-if", func(r *record.Run) { r.Start = at(0) })
	}
}

func TestDoctoredDaysBreakExactlyTheirPromises(t *testing.T) {
	const slot = "once a slot"
	expect(t, faithfulDay, []doctoring{
		{"nothing", func(*story) {}, nil},
		{"a slot is seen running", func(s *story) { s.repeat(record.ReadTimetable, span(51, 52)).Slots[0].State = record.Running }, nil},

		{"a missed slot is not recorded", func(s *story) { c := s.first(record.ReadTimetable); c.Slots = slices.Delete(c.Slots, 1, 2) }, []string{slot}},
		{"the last slot is not recorded", func(s *story) { c := s.first(record.ReadTimetable); c.Slots = c.Slots[1:] }, []string{slot}},
		{"a slot is missed for nothing", func(s *story) { s.Faults = nil }, []string{slot}},
		{"a slot changes its run", func(s *story) { s.repeat(record.ReadTimetable, span(55, 56)).Slots[0].Run = "c" }, []string{slot}},
		{"a slot runs again", func(s *story) {
			s.repeat(record.ReadTimetable, span(78, 79))
			s.repeat(record.ReadTimetable, span(79.1, 79.2)).Slots[0].State = record.Running
		}, []string{slot}},
		{"a slot starts two runs", func(s *story) { s.first(record.ListRuns).Keys["c"] = "slot-c" }, []string{slot}},
		{"a slot disagrees with its run", func(s *story) { s.first(record.ReadTimetable).Slots[0].State = record.Committed }, []string{slot}},
		{"a slot plans the past", func(s *story) { s.alter("slot-a", func(r *record.Run) { r.FromPeriod = 3 }) }, []string{"rolling"}},
		{"the horizon moves back", func(s *story) { s.alter("2", func(r *record.Run) { r.Start = at(-80) }) }, []string{"rolling"}},
		{"a run blames a roll that never was", func(s *story) {
			s.run(patient, 90, refused("horizon moved", 3))
			s.alter(patient.Key, func(r *record.Run) { r.Start = at(0) })
		}, []string{"survives"}},
		{"a roll refuses a run on the horizon before", func(s *story) {
			s.run(patient, 90, refused("horizon moved", 3))
			s.alter(patient.Key, func(r *record.Run) { r.Start = at(-80) })
		}, nil},
		{"a roll refuses a what-if", func(s *story) {
			s.run(record.Request{Key: "3", Deadline: record.Patient, WhatIf: true}, 90, refused("horizon moved", 3))
			s.alter("3", func(r *record.Run) { r.Start = at(-80) })
		}, []string{"survives"}},
		{"a roll refuses a plain run that could follow it", func(s *story) {
			s.run(record.Request{Key: "3", Deadline: record.Patient, Plain: true}, 90, refused("horizon moved", 3))
			s.alter("3", func(r *record.Run) { r.Start = at(-80) })
		}, []string{"survives"}},
		{"a plain run is refused once the last period has begun", refusedInTheLastPeriod(151), nil},
		{"a plain run is refused while it can still plan the last period", refusedInTheLastPeriod(145), []string{"survives"}},
		{"a run has an old revision", func(s *story) { s.first(record.ReadInputs).Body = "file 1" }, []string{"revisions"}},
		{"a run takes up a new revision", func(s *story) { s.first(record.ReadInputs).Body = "file 3" }, []string{"revisions"}},
		{"a version has an older revision than the one before", func(s *story) {
			s.Calls = append(s.Calls,
				record.Call{Span: span(37, 38), Op: record.ReadInputs, Node: "n", Request: record.Request{Key: "2", Deadline: record.Patient}, Body: "file 3", Base: 1})
		}, []string{"revisions"}},
		{"a run has an unknown file", func(s *story) { s.first(record.ReadInputs).Body = "other" }, []string{"revisions"}},
		{"a revision is lost", func(s *story) { s.repeat(record.ReadArea, span(90, 91)) }, []string{"revisions"}},
		{"an archived version is not served", func(s *story) { s.Shelves[0].Versions = 2 }, []string{"archived"}},
		{"a turned-away what-if starts", func(s *story) { s.first(record.ListRuns).Keys["id"] = "more" }, []string{"admission"}},
		{"a what-if is turned away with room", func(s *story) { s.Setup.Day.QueuedWhatIfs = 1 }, []string{"admission"}},
		{"a what-if is turned away for one that never ends", endlessWhatIf(60), []string{"one outcome"}},
		{"a what-if is turned away before one that never ends", endlessWhatIf(61), []string{"admission", "one outcome"}},
		{"a what-if gets in without room", func(s *story) {
			s.run(record.Request{Key: "another", WhatIf: true, Deadline: time.Second}, 60.2, refused("deadline", 3))
			s.alter("another", func(r *record.Run) { r.Start = at(0) })
		}, []string{"admission"}},
		{"a revoked certificate is served", func(s *story) { s.repeat(record.VisitByCertificate, span(72.1, 72.2)) }, []string{"revoked"}},
		{"a revoked login is served", func(s *story) { s.repeat(record.VisitByLogin, span(74.1, 74.2)) }, []string{"revoked"}},
		{"a good certificate is refused", func(s *story) { s.repeat(record.VisitByCertificate, span(69, 70)).Code = "permission_denied" }, []string{"revoked"}},
		{"the overview goes back", func(s *story) { s.repeat(record.ReadOverview, span(90, 91)).Version = 2 }, []string{"linearizable", "monotonic"}},
		{"the page mixes flows", func(s *story) { s.repeat(record.ReadDetail, span(90, 91)).Body = "flows 1" }, []string{"whole"}},
		{"the page mixes prices", func(s *story) { s.repeat(record.ReadDetail, span(90, 91)).Detail = "other" }, []string{"whole"}},
	})
}
