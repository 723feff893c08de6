package check_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"tieline/tests/faults/check"
	"tieline/tests/faults/record"
)

// operated is a story of the north alone, with periods of 10 s and horizons of four. Its unit ramps by 100 MW between 100 and
// 400 MW, and must rest for three periods. Version 1 has it at 300 MW, and fills a store of 50 MWh by 10 in each period.
type operated struct{ *story }

func newOperated() operated {
	s := operated{lacking()}
	s.Calls, s.Faults = nil, nil
	delete(s.Setup.Groups, "s")
	s.Setup.Periods, s.Setup.Day = 4, &record.Day{Length: 20 * time.Second}
	s.Bodies["file"] = []byte(`{"storage": {"lake": {"capacity_mwh": 50}}, "thermal_generators": {"coal": {
		"power_output_minimum": 100, "power_output_maximum": 400, "ramp_up_limit": 100, "ramp_down_limit": 100,
		"ramp_startup_limit": 150, "ramp_shutdown_limit": 150, "time_up_minimum": 1, "time_down_minimum": 3}}}`)
	s.add(record.Call{Span: span(0, 0.1), Op: record.ReadArea, Node: "n", Body: "file"})
	s.publish(1, 0, 0, "", s.plan(0, 300, `[300, 300, 300, 300]`, ""))
	return s
}

// plan has the unit's output before the horizon and in it. `notes` go into its `initial`.
func (s operated) plan(start float64, initialMW float64, mw, notes string) string {
	begins, _ := json.Marshal(at(start))
	digest, level := fmt.Sprint("plan ", len(s.Bodies)), start
	s.Bodies[digest] = fmt.Appendf(nil, `{"start": %s, "thermal": {"coal": {"on": [1, 1, 1, 1], "mw": %s}},
		"storage": {"lake": {"level_mwh": [%v, %v, %v, %v]}},
		"initial": {"thermal": {"coal": {"on": true, "periods": 9, "mw": %v}}, "storage": {"lake": %v} %s}}`,
		begins, mw, level+10, level+20, level+30, level+40, initialMW, level, notes)
	return digest
}

// publish adds a version, whose run is open from second 10*version for one second.
func (s operated) publish(version uint64, start float64, from uint32, absent, plan string) {
	during := span(10*float64(version), 10*float64(version)+1)
	request := record.Request{Key: fmt.Sprint(version), FromPeriod: from}
	run := record.Run{ID: request.Key, Start: at(start), FromPeriod: from, Decided: during.End, Decision: committed(version)}
	run.Absent = absent
	s.add(record.Call{Span: during, Op: record.Follow, Node: "c", Request: request, Run: run})
	s.add(record.Call{Span: span(90, 91), Op: record.ReadPlan, Node: "n", Version: version, Body: plan})
}

// adopt has the unit go to 400 MW from second 10 on, and stay there in a tail.
func (s operated) adopt(code string) {
	s.add(record.Call{Span: span(12, 13), Op: record.Adopt, Node: "n", Revision: 2, Code: code, Version: 1, Adopted: span(10, 60)})
	if code == "" {
		main, tail := s.plan(0, 300, `[300, 400, 400, 400]`, ""), s.plan(20, 400, `[400, 400, 400, 400]`, "")
		s.add(record.Call{Span: span(13, 14), Op: record.ReadPlanInForce, Node: "n", Revision: 2, Version: 1, Body: main, Rolled: tail})
	}
}

func (s operated) wantCarried(t *testing.T, kept bool) {
	t.Helper()
	if evidence := check.Evidence(&s.Record, "carried"); (evidence == nil) != kept {
		t.Errorf("kept should be %v, and the evidence is %q", kept, evidence)
	}
}

func TestAVersionContinuesAPlanIfAndOnlyIfItWasAdopted(t *testing.T) {
	for _, c := range []struct {
		name, answer           string
		mayBeOld, mayBeAdopted bool
	}{
		{"acknowledged", "", false, true},
		{"rejected", record.BadInput, true, false},
		{"unanswered", record.NoReply, true, true},
	} {
		for mw, kept := range map[float64]bool{300: c.mayBeOld, 400: c.mayBeAdopted} {
			rows := fmt.Sprintf("[%v, %[1]v, 300, 300]", mw)
			for name, publish := range map[string]func(operated){
				"kept periods": func(s operated) { s.publish(2, 0, 2, "", s.plan(0, 300, fmt.Sprintf("[300, %v, 300, 300]", mw), "")) },
				"a roll":       func(s operated) { s.publish(2, 20, 0, "", s.plan(20, mw, `[300, 300, 300, 300]`, "")) },
				"a missed roll": func(s operated) {
					s.publish(2, 20, 0, "north", s.plan(20, mw, fmt.Sprintf("[%v, %[1]v, %[1]v, %[1]v]", mw), ""))
					s.publish(3, 20, 2, "", s.plan(20, mw, rows, ""))
				},
			} {
				t.Run(fmt.Sprint(c.name, ", ", name, " at ", mw), func(t *testing.T) {
					s := newOperated()
					s.adopt(c.answer)
					publish(s)
					s.wantCarried(t, kept)
				})
			}
		}
	}
}

func TestAnAreaThatWasAbsentCannotStateAnyStart(t *testing.T) {
	s := newOperated()
	s.publish(2, 0, 1, "north", s.plan(0, 300, `[300, 300, 300, 300]`, ""))
	s.publish(3, 20, 0, "", s.plan(20, 250, `[300, 300, 300, 300]`, `}, "followed": {`))
	s.wantCarried(t, false)
}

// withTie gives a plan a tie, with its flow before the horizon and in it.
func (s operated) withTie(plan string, initialMW float64, mw string) string {
	text := strings.Replace(string(s.Bodies[plan]), `"initial": {`, fmt.Sprintf(`"flows": {"ns": %s}, "initial": {"flows": {"ns": %v}, `, mw, initialMW), 1)
	s.Bodies[plan] = []byte(text)
	return plan
}

// Version 1 has the tie at 10, 20, 30 and 40 MW, from 5 MW before.
func TestATieContinuesFromItsFlowOnRecord(t *testing.T) {
	for _, c := range []struct {
		name             string
		start, initialMW float64
		from             uint32
		mw               string
		kept             bool
	}{
		{"a roll", 20, 20, 0, `[0, 0, 0, 0]`, true},
		{"a roll from the first horizon's start", 20, 5, 0, `[0, 0, 0, 0]`, false},
		{"a roll from one period later", 20, 30, 0, `[0, 0, 0, 0]`, false},
		{"a roll from a little more", 20, 20.01, 0, `[0, 0, 0, 0]`, false},
		{"a roll by a whole horizon", 40, 40, 0, `[0, 0, 0, 0]`, true},
		{"that from nothing", 40, 0, 0, `[0, 0, 0, 0]`, false},
		{"kept periods", 0, 5, 2, `[10, 20, 0, 0]`, true},
		{"a kept period changes", 0, 5, 2, `[10, 21, 0, 0]`, false},
		{"kept periods after a roll", 20, 20, 1, `[30, 0, 0, 0]`, true},
		{"they are those of the old numbers", 20, 20, 1, `[10, 0, 0, 0]`, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newOperated()
			s.withTie(s.first(record.ReadPlan).Body, 5, `[10, 20, 30, 40]`)
			s.publish(2, c.start, c.from, "", s.withTie(s.plan(c.start, 300, `[300, 300, 300, 300]`, ""), c.initialMW, c.mw))
			s.wantCarried(t, c.kept)
		})
	}
}

func TestAMissedVersionHasTheTiesOfThePlanInForce(t *testing.T) {
	for mw, kept := range map[string]bool{`[10, 20, 30, 40]`: true, `[10, 20, 30, 41]`: false} {
		s := newOperated()
		s.withTie(s.first(record.ReadPlan).Body, 5, `[10, 20, 30, 40]`)
		s.publish(2, 0, 1, "north", s.withTie(s.plan(0, 300, `[300, 300, 300, 300]`, ""), 5, mw))
		s.wantCarried(t, kept)
	}
}

func TestARunStartsFromWhatWasAcknowledged(t *testing.T) {
	measure := func(when record.Span, m record.Measurement) record.Call {
		return record.Call{Span: when, Op: record.Revise, Node: "n", Measured: m}
	}
	low := func(second float64) record.Measurement {
		return record.Measurement{Name: "coal", At: at(second), On: true, Value: 100, Since: at(-90)}
	}
	off := func(since float64) record.Measurement {
		return record.Measurement{Name: "coal", At: at(10), Since: at(since)}
	}
	unit := func(mw float64, periods int) string {
		return fmt.Sprintf(`, "x-units": {"coal": {"openings": {"2": {"on": %v, "mw": %v, "periods": %d}}}}`, mw > 0, mw, periods)
	}
	store := func(mwh float64) string {
		return fmt.Sprintf(`, "x-accounts": {"lake": {"openings_mwh": {"2": %v}}}`, mwh)
	}
	before, during, after := span(15, 16), span(20, 20.5), span(25, 26)
	const asPlanned = ""
	for _, c := range []struct {
		name         string
		call         record.Call
		right, wrong []string
	}{
		{"nothing", record.Call{}, []string{asPlanned}, []string{unit(100, 9), store(5)}},
		{"at the first open period", measure(before, low(20)), []string{unit(100, 11)}, []string{asPlanned, unit(101, 11)}},
		{"one ramp earlier", measure(before, low(10)), []string{unit(200, 11)}, []string{asPlanned, unit(100, 11)}},
		{"two ramps earlier", measure(before, low(0)), []string{asPlanned}, []string{unit(200, 11)}},
		{"for a later period", measure(before, low(30)), []string{asPlanned}, []string{unit(100, 11)}},
		{"during the run", measure(during, low(20)), []string{asPlanned, unit(100, 11)}, []string{unit(200, 11)}},
		{"after the run", measure(after, low(20)), []string{asPlanned}, []string{unit(100, 11)}},
		{"off and rested", measure(before, off(-90)), []string{unit(150, 1)}, []string{asPlanned, unit(0, 11)}},
		{"off and resting", measure(before, off(0)), []string{unit(0, 2)}, []string{unit(150, 1), unit(0, 3)}},
		{"a store", measure(before, record.Measurement{Name: "lake", At: at(10), Value: 2}), []string{store(12)}, []string{asPlanned, store(2)}},
		{"a full store", measure(before, record.Measurement{Name: "lake", At: at(10), Value: 45}), []string{store(50)}, []string{store(55)}},
		{
			"an outage", record.Call{Span: before, Op: record.BeginOutage, Outage: record.Outage{Span: span(0, 8), Name: "coal", Area: "north"}},
			[]string{unit(0, 2)}, []string{asPlanned, unit(150, 1), unit(0, 1)},
		},
		{
			"a trip within a period", record.Call{Span: before, Op: record.BeginOutage, Outage: record.Outage{Span: span(2, 8), Name: "coal", Area: "north"}},
			[]string{unit(0, 1)}, []string{asPlanned, unit(150, 1), unit(0, 2)},
		},
	} {
		for kept, all := range map[bool][]string{true: c.right, false: c.wrong} {
			for _, notes := range all {
				t.Run(c.name+notes, func(t *testing.T) {
					s := newOperated()
					s.add(c.call)
					s.publish(2, 0, 2, "", s.plan(0, 300, `[300, 300, 300, 300]`, notes))
					s.wantCarried(t, kept)
				})
			}
		}
	}
}
