package check_test

import (
	"slices"
	"testing"

	"tieline/tests/faults/check"
	"tieline/tests/faults/record"
)

// faithfulRestore has a backup at second 16, between the two versions. The coordinator is restored from it at
// second 40, and its files are confirmed at 50. Run "3" was submitted at 30, and had no outcome by then.
func faithfulRestore() *story {
	s := faithful()
	s.Faults = []record.Fault{{Span: span(16, 17), Kind: record.Backup}, {Span: span(40, 41), Kind: record.Restore}}
	s.add(record.Call{Span: span(50, 51), Op: record.Confirm})
	s.run(patient, 30, record.Decision{})
	s.add(record.Call{Span: span(41.5, 41.6), Op: record.Follow, Request: patient, Code: "unavailable"})
	s.forget(patient)
	return s
}

func (s *story) forget(request record.Request) {
	s.add(record.Call{Span: span(42, 43), Op: record.Follow, Request: request, Code: record.NotFound, Error: "id " + request.Key})
}

// rebuilt is a reply about run "2" after the restore.
func (s *story) rebuilt() *record.Run {
	run := &s.again(2, span(60, 61)).Run
	run.Progress, run.GapBound, run.NoGapBound = record.Progress{}, -1, "restored"
	return run
}

// giveUp says that a number is void, and that the next version has the flows of another.
func (s *story) giveUp(void uint64, flows string) {
	s.add(record.Call{Span: span(44, 45), Op: record.ReadSchedule, Node: "c", Asked: void, Code: record.NotFound, Error: "given up"})
	s.read(record.ReadSchedule, "c", span(46, 47), 0, void+1).Body = flows
}

func TestARestoreIsExcusedOnlyForWhatItMayLose(t *testing.T) {
	other := record.Request{Key: "4", Deadline: record.Patient}
	expect(t, faithfulRestore, []doctoring{
		{"nothing", func(*story) {}, nil},
		{"a version's run has lost its bound", func(s *story) { s.rebuilt() }, nil},
		{"a lost key starts another run", func(s *story) {
			s.run(patient, 45, refused("files unconfirmed", 2))
			for i := range 3 {
				s.Calls[len(s.Calls)-1-i].Run.ID = "another"
			}
		}, nil},
		{"a number that nobody saw is void", func(s *story) { s.giveUp(3, "flows 2") }, nil},

		{"a run that committed is forgotten", func(s *story) { s.forget(record.Request{Key: "2", Deadline: record.Patient}) }, []string{"durable"}},
		{"its key starts another run", func(s *story) { s.rebuilt().ID = "another" }, []string{"one outcome", "resumes"}},
		{"its flows change", func(s *story) { s.rebuilt().Flows = "flows 1" }, []string{"one outcome"}},
		{"a run in the backup is forgotten", func(s *story) {
			s.run(other, 12, record.Decision{})
			s.forget(other)
		}, []string{"durable", "one outcome"}},
		{"a forgotten run comes back", func(s *story) {
			s.run(patient, 45, refused("files unconfirmed", 2))
			s.alter(patient.Key, func(r *record.Run) { r.Submitted, r.Deadline = at(30), at(30).Add(patient.Deadline) })
		}, []string{"durable", "one outcome", "resumes"}},
		{"a call about a forgotten run is rejected", func(s *story) {
			s.add(record.Call{Span: span(44, 45), Op: record.Follow, Node: "c", Request: patient, Code: "failed_precondition"})
		}, []string{"honest errors"}},
		{"a call about a forgotten run hangs", func(s *story) {
			s.add(record.Call{Span: span(44, 64), Op: record.Follow, Node: "c", Request: patient, Code: "unavailable"})
		}, []string{"prompt"}},
		{"a run that began after the backup is refused as open in it", func(s *story) {
			s.run(other, 33, refused("cancelled", 2))
			s.add(record.Call{Span: span(33.2, 33.3), Op: record.Cancel, Node: "c", Request: other})
			again := s.add(s.Calls[len(s.Calls)-2])
			again.Span, again.Run.Refusal = span(44, 45), "coordinator failed"
		}, []string{"one outcome"}},
		{"a number that a client saw is void", func(s *story) {
			s.giveUp(2, "flows 1")
		}, []string{"atomic", "durable", "linearizable", "numbered", "whole"}},
		{"the version after a void one is not the last known", func(s *story) { s.giveUp(3, "flows 1") }, []string{"whole"}},
		{"a run is refused after the confirmation", func(s *story) { s.run(other, 55, refused("files unconfirmed", 2)) }, []string{"survives"}},
		{"a later run blames the restore", func(s *story) { s.run(other, 45, refused("coordinator failed", 2)) }, []string{"survives"}},
		{"a run commits before the confirmation", func(s *story) {
			s.Calls = slices.DeleteFunc(s.Calls, func(c record.Call) bool { return c.Request.Key == patient.Key })
			s.Faults[1].Span = span(18, 19)
		}, []string{"unconfirmed"}},
	})
}

// The command for run "2" ends at second 23, and the coordinator is restored at 40.
func TestACommandsRunMayLoseItsBoundOnlyIfTheBackupLacksIt(t *testing.T) {
	for _, c := range []struct {
		backup, reply float64
		excused       bool
	}{
		{backup: 16, reply: 60, excused: true},
		{backup: 24, reply: 60},
		{backup: 16, reply: 30},
	} {
		s := faithfulRestore()
		s.Faults[0].Span = span(c.backup, c.backup+1)
		reply := s.again(2, span(c.reply, c.reply+1))
		reply.Run.GapBound, reply.Run.NoGapBound = -1, "restored"
		command := record.Call{Span: span(20, 23), Op: record.Command, Request: reply.Request}
		command.Run = record.Run{ID: reply.Run.ID, Decision: reply.Run.Decision}
		s.Calls = slices.DeleteFunc(s.Calls, func(c record.Call) bool { return c.Request.Key == "2" && c.End.Before(at(24)) })
		s.add(command)
		check.All(&s.Record, func(results []check.Result) ([]string, error) {
			if results[1].Unbounded != c.excused {
				t.Errorf("%+v: excused is %v", c, results[1].Unbounded)
			}
			return nil, nil
		})
	}
}

// The command for run "2" begins at second 20. The next reply, at 60, says that the bound was lost in a restore.
func TestABoundThatACommandPrintedIsAuditedThoughARestoreLosesIt(t *testing.T) {
	for name, c := range map[string]struct {
		restored, bidsOnly, excused bool
		ends, printed, wantBound    float64
	}{
		"it printed one":                     {restored: true, ends: 23, printed: 7, wantBound: 7},
		"it printed none before the restore": {restored: true, ends: 23, printed: -1, wantBound: -1},
		"it printed none after the restore":  {restored: true, ends: 55, printed: -1, wantBound: -1, excused: true},
		"an integer-only area left it none":  {restored: true, bidsOnly: true, ends: 23, printed: -1, wantBound: -1, excused: true},
		"there was no restore":               {ends: 55, printed: 7, wantBound: -1},
	} {
		s := faithfulRestore()
		if !c.restored {
			s.Faults = nil
		}
		if c.bidsOnly {
			s.Setup.IntegerOnly = "north"
		}
		reply := s.again(2, span(60, 61))
		reply.Run.GapBound, reply.Run.NoGapBound = -1, "restored"
		command := record.Call{Span: span(20, c.ends), Op: record.Command, Request: reply.Request, PrintedBound: &c.printed}
		command.Run = record.Run{ID: reply.Run.ID, Decision: reply.Run.Decision}
		s.Calls = slices.DeleteFunc(s.Calls, func(c record.Call) bool { return c.Request.Key == "2" && c.End.Before(at(24)) })
		s.add(command)
		check.All(&s.Record, func(results []check.Result) ([]string, error) {
			if got := results[1]; got.Unbounded != c.excused || got.GapBound != c.wantBound {
				t.Errorf("%s: the bound is %v, and excused is %v", name, got.GapBound, got.Unbounded)
			}
			return nil, nil
		})
	}
}
