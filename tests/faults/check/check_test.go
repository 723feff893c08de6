package check_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tieline/tests/faults/check"
	"tieline/tests/faults/record"
)

func at(second float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(second * float64(time.Second)))
}

func span(start, end float64) record.Span { return record.Span{Start: at(start), End: at(end)} }

// story is a small record that tests can doctor.
type story struct {
	record.Record
	violations []string
}

// faithful keeps every promise. Run "1" commits version 1 between seconds 10 and 13, run "2"
// starts warm and commits version 2 between 20 and 23, and every replica is read after each.
func faithful() *story {
	s := &story{Record: record.Record{
		Setup: record.Setup{
			Groups:  map[string]string{"c": record.Coordinator, "n": "north", "s": "south"},
			Workers: map[string]string{"north-worker": "north", "south-worker": "south"},
			Ties:    map[string]record.Tie{"ns": {From: "north", To: "south"}},
		},
		Bodies:  map[string]json.RawMessage{"flows 0": []byte(`{}`)},
		Windows: []record.Window{{Span: span(9, 14), Duty: record.MustCommit}},
	}}
	s.read(record.ReadSchedule, "c", span(1, 2), 0, 0)
	for version := uint64(1); version <= 2; version++ {
		start := 10 * float64(version)
		s.Bodies[fmt.Sprint("flows ", version)] = fmt.Appendf(nil, `{"ns": [%d0, 5]}`, version)
		s.Bodies[fmt.Sprint("plan ", version)] = fmt.Appendf(nil, `{"flows": {"ns": [%d0.2, 5]}}`, version)
		s.run(record.Request{Key: fmt.Sprint(version), Deadline: record.Patient}, start, committed(version))
		for _, node := range []string{"c", "n", "s"} {
			s.read(record.ReadSchedule, node, span(start+4, start+5), 0, version)
			if node != "c" {
				s.read(record.ReadPlan, node, span(start+4, start+5), version, version)
			}
		}
	}
	return s
}

func committed(version uint64) record.Decision {
	return record.Decision{Outcome: record.Committed, Version: version, Latest: version}
}

func refused(refusal string, kept uint64) record.Decision {
	return record.Decision{Outcome: record.Refused, Refusal: refusal, Latest: kept}
}

// run adds a submission at start, a report of round 20 a second later, and then the decision.
func (s *story) run(request record.Request, start float64, decision record.Decision) {
	run := record.Run{ID: "id " + request.Key, Submitted: at(start), Deadline: at(start).Add(request.Deadline)}
	add := func(op record.Op, when record.Span) {
		s.Calls = append(s.Calls, record.Call{Span: when, Op: op, Node: "c", Request: request, Run: run})
	}
	add(record.Submit, span(start, start+0.1))
	run.Progress = record.Progress{Stage: "fix", Round: 20, Solves: 40, Warm: request.Key == "2"}
	add(record.Follow, span(start+1, start+1.1))
	run.Round, run.Decision, run.Decided, run.Reason = 40, decision, at(start+2.9), decision.Refusal
	run.Flows = fmt.Sprint("flows ", decision.Version)
	add(record.Follow, span(start+2, start+3))
}

func (s *story) read(op record.Op, node string, when record.Span, asked, got uint64) *record.Call {
	body := map[record.Op]string{record.ReadSchedule: "flows ", record.ReadPlan: "plan "}[op]
	return s.add(record.Call{Span: when, Op: op, Node: node, Asked: asked, Version: got, Body: fmt.Sprint(body, got)})
}

func (s *story) add(call record.Call) *record.Call {
	s.Calls = append(s.Calls, call)
	return &s.Calls[len(s.Calls)-1]
}

// again repeats at another time the nth call about run "2".
func (s *story) again(n int, when record.Span) *record.Call {
	call := s.Calls[slices.IndexFunc(s.Calls, func(c record.Call) bool { return c.Request.Key == "2" })+n]
	call.Span = when
	return s.add(call)
}

// report adds a look at a run's progress.
func (s *story) report(key string, second float64, stage string, round uint32, warm bool) {
	call := s.Calls[slices.IndexFunc(s.Calls, func(c record.Call) bool { return c.Request.Key == key })]
	call.Op, call.Span = record.Follow, span(second, second+0.1)
	call.Run.Progress = record.Progress{Stage: stage, Round: round, Solves: 40, Warm: warm}
	s.add(call)
}

// endCold has run "2" end without its warm start.
func (s *story) endCold() {
	for i := range s.Calls {
		if run := &s.Calls[i].Run; run.Outcome != "" {
			run.Warm = false
		}
	}
}

// overlap makes run "2" an intraday one that was submitted before run "1" ended.
func (s *story) overlap() {
	s.again(0, span(12, 12.1))
	for i := range s.Calls {
		if call := &s.Calls[i]; call.Request.Key == "2" {
			call.Request.FromPeriod = 1
			call.Run.Submitted, call.Run.Deadline = at(12), at(12).Add(call.Request.Deadline)
		}
	}
}

// priceAgainWithoutEnd adds an intraday run that returns to pricing, and whose outcome nobody hears.
func (s *story) priceAgainWithoutEnd(start float64) {
	s.run(record.Request{Key: "3", Deadline: record.Patient, FromPeriod: 1}, start, record.Decision{})
	s.report("3", start+5, "price", 45, false)
}

// startOver adds a run that returns to pricing some times between seconds 31 and 32, and is then refused.
func (s *story) startOver(whatIf bool, times uint32) {
	s.run(record.Request{Key: "3", Deadline: 3 * time.Second, WhatIf: whatIf}, 30, refused("deadline", 2))
	for i := range times {
		s.report("3", 31.2+0.4*float64(i), "price", 21+2*i, false)
		s.report("3", 31.4+0.4*float64(i), "fix", 22+2*i, false)
	}
}

// hurry gives run "2" a shorter deadline.
func (s *story) hurry(deadline time.Duration) {
	for i := range s.Calls {
		if call := &s.Calls[i]; call.Request.Key == "2" {
			call.Request.Deadline, call.Run.Deadline = deadline, call.Run.Submitted.Add(deadline)
		}
	}
}

func (s *story) fault(when record.Span, node string, disables ...string) {
	s.Faults = append(s.Faults, record.Fault{Span: when, Kind: "kill", Nodes: []string{node}, Disables: disables})
}

func (s *story) missing(when record.Span, version uint64) {
	s.add(record.Call{Span: when, Op: record.ReadSchedule, Node: "n", Asked: version, Code: record.NotFound})
}

var (
	patient = record.Request{Key: "3", Deadline: record.Patient}
	hurried = record.Request{Key: "3", Deadline: time.Second}
)

type doctoring struct {
	name   string
	doctor func(*story)
	broken []string
}

var doctorings = []doctoring{
	{"nothing", func(*story) {}, nil},
	{"a slow read returns the old version", func(s *story) { s.read(record.ReadSchedule, "n", span(22, 26), 0, 1) }, nil},
	{"a read sees a version before its submitter", func(s *story) { s.read(record.ReadSchedule, "n", span(21, 22), 0, 2) }, nil},
	{"a hurried run is refused", func(s *story) { s.run(hurried, 30, refused("deadline", 2)) }, nil},
	{"a warm run gives up its short way", func(s *story) { s.report("2", 21.2, "price", 25, false); s.endCold() }, nil},
	{"nobody sees it price again", func(s *story) { s.endCold() }, nil},
	{"an overtaken run prices again", func(s *story) { s.overlap(); s.report("2", 21.2, "price", 25, true) }, nil},
	{"a fault delays a decision", func(s *story) { s.hurry(time.Second / 2); s.fault(span(20.4, 22), "c") }, nil},

	{"an overtaken what-if prices again", func(s *story) {
		s.run(record.Request{Key: "3", Deadline: record.Patient, FromPeriod: 1, WhatIf: true}, 21, record.Decision{Outcome: record.Evaluated, Latest: 2})
		s.report("3", 22.8, "price", 25, false)
	}, []string{"resumes"}},
	{"a stale read", func(s *story) { s.read(record.ReadSchedule, "n", span(30, 31), 0, 1) }, []string{"linearizable", "monotonic"}},
	{"a stale plan", func(s *story) { s.read(record.ReadPlan, "s", span(30, 31), 0, 1) }, []string{"linearizable", "monotonic"}},
	{"one area lags behind another's reader", func(s *story) {
		s.read(record.ReadSchedule, "n", span(21, 21.1), 0, 2)
		s.read(record.ReadSchedule, "s", span(21.2, 21.3), 0, 1)
	}, []string{"linearizable", "monotonic"}},
	{"a read from the future", func(s *story) { s.read(record.ReadSchedule, "c", span(16, 17), 2, 2) }, []string{"linearizable"}},
	{"a refusal keeps an old version", func(s *story) { s.run(hurried, 30, refused("deadline", 1)) }, []string{"linearizable"}},
	{"a version is lost", func(s *story) { s.missing(span(30, 31), 2) }, []string{"durable", "linearizable"}},
	{"a run is forgotten", func(s *story) {
		call := s.again(1, span(30, 31))
		call.Code, call.Run = record.NotFound, record.Run{}
	}, []string{"durable"}},
	{"an area lacks its plan", func(s *story) { s.Calls = s.Calls[:len(s.Calls)-1] }, []string{"atomic"}},
	{"a version has another's flows", func(s *story) { s.read(record.ReadSchedule, "n", span(30, 31), 0, 2).Body = "flows 1" }, []string{"whole"}},
	{"a version has two plans", func(s *story) { s.read(record.ReadPlan, "n", span(30, 31), 2, 2).Body = "plan 1" }, []string{"whole"}},
	{"the wrong version is returned", func(s *story) { s.read(record.ReadSchedule, "c", span(30, 31), 1, 2) }, []string{"whole"}},
	{"the ends of a tie disagree", func(s *story) {
		s.Bodies["other"] = []byte(`{"flows": {"ns": [19.6, 5]}}`)
		s.Calls[len(s.Calls)-1].Body = "other"
	}, []string{"consistent"}},
	{"both ends of a tie are far from the schedule", func(s *story) { s.Bodies["plan 2"] = []byte(`{"flows": {"ns": [20.3, 5]}}`) }, []string{"consistent"}},
	{"the validator objects", func(s *story) { s.violations = []string{"feasible: short of demand"} }, []string{"feasible"}},
	{"a number is used twice", func(s *story) { s.run(patient, 30, committed(2)) }, []string{"linearizable", "numbered"}},
	{"a number is skipped", func(s *story) { s.run(patient, 30, committed(4)) }, []string{"atomic", "linearizable", "numbered"}},
	{"a what-if publishes", func(s *story) {
		for i := range s.Calls {
			s.Calls[i].Request.WhatIf = s.Calls[i].Request.Key == "2"
		}
	}, []string{"numbered"}},
	{"a key starts a second run", func(s *story) { s.again(0, span(20.2, 20.3)).Run.ID = "other" }, []string{"one outcome"}},
	{"an outcome changes", func(s *story) { s.again(2, span(30, 31)).Run.Decision = refused("deadline", 1) }, []string{"one outcome"}},
	{"a bound changes", func(s *story) { s.again(2, span(30, 31)).Run.GapBound++ }, []string{"one outcome"}},
	{"an outcome is withdrawn", func(s *story) { s.again(2, span(30, 31)).Run.Decision = record.Decision{} }, []string{"one outcome"}},
	{"an overtaken run prices again and never ends", func(s *story) { s.priceAgainWithoutEnd(21) }, []string{"one outcome"}},
	{"a run that nothing overtook prices again and never ends", func(s *story) { s.priceAgainWithoutEnd(30) }, []string{"one outcome", "resumes"}},
	{"a run never ends", func(s *story) { s.run(patient, 30, record.Decision{}) }, []string{"one outcome"}},
	{"a run is turned away far from the limits", func(s *story) {
		s.add(record.Call{Span: span(30, 31), Op: record.Submit, Request: patient, Code: record.TurnedAway})
	}, []string{"one outcome"}},
	{"a wrong clock stamps a run", func(s *story) {
		s.run(hurried, 1230, refused("deadline", 2))
		for i := range 3 {
			s.Calls[len(s.Calls)-1-i].Span = span(32-float64(i), 33-float64(i))
		}
	}, []string{"true times"}},
	{"a hopeless run commits", func(s *story) { s.hurry(time.Millisecond) }, []string{"deadline"}},
	{"a run commits long after its deadline", func(s *story) { s.hurry(time.Second / 2) }, []string{"deadline"}},
	{"a run commits after an outage outlasted it", func(s *story) { s.hurry(time.Second); s.fault(span(19, 22), "n", "north") }, []string{"deadline"}},
	{"a run is given up early", func(s *story) {
		s.run(record.Request{Key: "3", Deadline: 4 * time.Second}, 30, refused("deadline", 2))
	}, []string{"deadline"}},
	{"a refusal is slow to come", func(s *story) {
		s.run(record.Request{Key: "3", Deadline: time.Second / 2}, 30, refused("deadline", 2))
	}, []string{check.Prompt}},
	{"a submission hangs", func(s *story) { s.again(2, span(30, 36)).Op = record.Submit }, []string{check.Prompt}},
	{"an area plans on another past", func(s *story) {
		s.overlap()
		inputs := s.again(2, span(30, 31))
		inputs.Op, inputs.Node, inputs.Base = record.ReadInputs, "n", 2
	}, []string{"whole"}},
	{"two areas give a what-if different pasts", func(s *story) {
		whatIf := record.Request{Key: "3", Deadline: record.Patient, WhatIf: true, FromPeriod: 1}
		s.run(whatIf, 30, record.Decision{Outcome: record.Evaluated, Latest: 2})
		s.add(record.Call{Span: span(34, 35), Op: record.ReadInputs, Node: "n", Request: whatIf, Base: 2})
		s.add(record.Call{Span: span(34, 35), Op: record.ReadInputs, Node: "s", Request: whatIf, Base: 1})
	}, []string{"whole"}},
	{"no what-if is evaluated", func(s *story) {
		s.Windows = append(s.Windows, record.Window{Span: span(9, 129), Duty: record.MustEvaluate})
	}, []string{"available"}},
	{"a version commits without an area", func(s *story) { s.fault(span(19, 24), "n", "north") }, []string{"no quorum, no word"}},
	{"a minority accepts a run", func(s *story) { s.fault(span(19, 21), "c", record.Coordinator) }, []string{"no quorum, no word"}},
	{"a minority serves a version", func(s *story) { s.fault(span(23.5, 26), "n", "north") }, []string{"no quorum, no word"}},
	{"a fault fails a run", func(s *story) { s.run(patient, 30, refused("area failed", 2)) }, []string{"survives"}},
	{"a run is cancelled unasked", func(s *story) { s.run(patient, 30, refused("cancelled", 2)) }, []string{"survives"}},
	{"a run counts its rounds afresh", func(s *story) { s.again(1, span(21.5, 21.6)).Run.Round = 1 }, []string{"resumes"}},
	{"a run prices again", func(s *story) { s.again(1, span(21.5, 21.6)).Run.Stage = "price" }, []string{"resumes"}},
	{"a cold run prices again, counting on", func(s *story) { s.report("1", 11.2, "price", 25, false) }, []string{"resumes"}},
	{"a warm run prices again, counting on", func(s *story) { s.report("2", 21.2, "price", 25, true) }, []string{"resumes"}},
	{"a gateway's fault restarts a what-if", func(s *story) { s.startOver(true, 1); s.fault(span(31, 32), "n") }, []string{"resumes"}},
	{"it does so twice", func(s *story) { s.startOver(true, 2); s.fault(span(31, 32), "n") }, []string{"resumes"}},
	{"it restarts a publishing run", func(s *story) { s.startOver(false, 1); s.fault(span(31, 32), "n") }, []string{"resumes"}},
	{"it was over before the what-if", func(s *story) { s.startOver(true, 1); s.fault(span(28, 29), "n") }, []string{"resumes"}},
	{"the coordinator's restarts a what-if", func(s *story) { s.startOver(true, 1); s.fault(span(31, 32), "c") }, []string{"resumes"}},
	{"a worker's restarts a what-if", func(s *story) { s.startOver(true, 1); s.fault(span(31, 32), "north-worker") }, []string{"resumes"}},
	{"a run gets its warm start back", func(s *story) { s.report("2", 21.2, "price", 25, false) }, []string{"resumes"}},
	{"a run forgets a solve", func(s *story) { s.again(1, span(21.5, 21.6)).Run.Solves-- }, []string{"resumes"}},
	{"an overtaken run counts afresh", func(s *story) { s.overlap(); s.report("2", 21.2, "price", 1, true) }, []string{"resumes"}},
	{"a run prices again before it is overtaken", func(s *story) {
		s.overlap()
		s.report("2", 12.2, "fix", 10, true)
		s.report("2", 12.4, "price", 15, true)
		// The later submission reports round 0, which would be a complaint of its own.
		s.Calls = slices.DeleteFunc(s.Calls, func(c record.Call) bool { return c.Op == record.Submit && c.Start.Equal(at(20)) })
	}, []string{"resumes"}},
	{"a run that gave up its warm start unseen prices again", func(s *story) {
		s.report("2", 21.4, "fix", 30, false)
		s.report("2", 21.6, "price", 35, false)
		s.endCold()
	}, []string{"resumes"}},
	{"nothing commits after healing", func(s *story) { s.Windows[0].Span = span(21, 140) }, []string{"available"}},
	{"a replica never rejoins", func(s *story) {
		s.Windows = append(s.Windows, record.Window{Span: span(30, 150), Duty: record.MustServeLatest, Node: "n"})
		s.read(record.ReadSchedule, "s", span(31, 32), 0, 2)
	}, []string{"available"}},
	{"a fault is blamed on the request", func(s *story) { s.read(record.ReadPlan, "n", span(30, 31), 0, 0).Code = "failed_precondition" }, []string{"honest errors"}},
	{"the command gives up needlessly", func(s *story) {
		s.add(record.Call{Span: span(20, 22), Op: record.Command, Request: record.Request{Key: "2"}, Code: record.ExitUnknown})
	}, []string{"honest errors"}},
	{"a node exits", func(s *story) { s.Exits = []record.Exit{{Node: "n"}} }, []string{"stays up"}},
	{"a replica hangs", func(s *story) { s.read(record.ReadSchedule, "n", span(30, 45), 0, 0).Code = record.NoReply }, []string{check.Prompt}},
}

func TestDoctoredRecordsBreakExactlyTheirPromises(t *testing.T) {
	expect(t, faithful, doctorings)
}

func expect(t *testing.T, original func() *story, doctorings []doctoring) {
	for _, d := range doctorings {
		t.Run(d.name, func(t *testing.T) {
			s := original()
			d.doctor(s)
			report := check.All(&s.Record, func([]check.Result) ([]string, error) { return s.violations, nil })
			if broken := slices.Sorted(maps.Keys(report.Broken)); !slices.Equal(broken, d.broken) {
				t.Errorf("broken: %q, want %q\n%s", broken, d.broken, report)
			}
		})
	}
}
