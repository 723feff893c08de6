package check_test

import (
	"slices"
	"strings"
	"testing"

	"tieline/tests/faults/check"
	"tieline/tests/faults/record"
)

// mayRefuse reports whether a run may be refused for the north, which is cut off after version 1.
func (s operated) mayRefuse(start float64, from uint32, reason string) bool {
	s.fault(span(15, 60), "n", "north")
	request := record.Request{Key: "refused", Deadline: record.Patient, AllowHold: true, FromPeriod: from}
	run := record.Run{ID: request.Key, Start: at(start), FromPeriod: from, Decided: at(40), Decision: refused("area failed", 1)}
	run.Reason = "north is out of reach, and cannot be held: " + reason
	s.add(record.Call{Span: span(20, 40), Op: record.Follow, Node: "c", Request: request, Run: run})
	return check.Evidence(&s.Record, "survives") == nil
}

// The unit is planned at 300 MW and ramps by 100 MW. The store is planned at 10 MWh as period 1 begins.
func TestAVoteMayBeUnfitOnlyWhereAMeasurementAheadOfItsPlanCannotBeFollowed(t *testing.T) {
	unit := func(second, mw, since float64) record.Measurement {
		return record.Measurement{Name: "coal", At: at(second), On: mw > 0, Value: mw, Since: at(since)}
	}
	store := func(mwh float64) record.Measurement {
		return record.Measurement{Name: "lake", At: at(10), Value: mwh}
	}
	beforeTheVote, afterIt := span(5, 6), span(12, 13)
	for _, c := range []struct {
		name      string
		when      record.Span
		measured  record.Measurement
		reserveMW string
		unfit     []uint32
	}{
		{"nothing", beforeTheVote, record.Measurement{}, "", nil},
		{"as planned", beforeTheVote, unit(10, 300, -90), "", nil},
		{"within a ramp", beforeTheVote, unit(10, 200, -90), "", nil},
		{"within a ramp, but not with its reserve", beforeTheVote, unit(10, 200, -90), `"reserve_mw": [5, 5, 0, 0], `, []uint32{1}},
		{"two ramps away", beforeTheVote, unit(10, 100, -90), "", []uint32{1}},
		{"off and rested", beforeTheVote, unit(10, 0, -90), "", []uint32{1, 2}},
		{"off and resting", beforeTheVote, unit(20, 0, 20), "", []uint32{2, 3}},
		{"counted by the vote", beforeTheVote, unit(0, 100, -90), "", nil},
		{"stated after the vote", afterIt, unit(10, 100, -90), "", nil},
		{"a store as planned", beforeTheVote, store(10), "", nil},
		{"a store off its plan", beforeTheVote, store(9), "", []uint32{1, 2, 3}},
	} {
		var unfit []uint32
		for from := range uint32(4) {
			s := newOperated()
			plan := s.first(record.ReadPlan).Body
			s.Bodies[plan] = []byte(strings.Replace(string(s.Bodies[plan]), `"on": [`, c.reserveMW+`"on": [`, 1))
			s.add(record.Call{Span: c.when, Op: record.Revise, Node: "n", Measured: c.measured})
			if s.mayRefuse(0, from, "its plan of version 1 is not confirmed for a run that opens at period") {
				unfit = append(unfit, from)
			}
		}
		if !slices.Equal(unfit, c.unfit) {
			t.Errorf("%s: runs from %v may be refused, and not from %v", c.name, unfit, c.unfit)
		}
	}
}

// It has only just stopped as the horizon's last period begins, so the tail may need it too soon.
func TestAUnitThatHasNotRejoinedItsPlanExcusesOnlyARoll(t *testing.T) {
	for _, c := range []struct {
		start, since float64
		from         uint32
		excused      bool
	}{{0, 30, 3, false}, {20, 30, 1, true}, {20, -90, 1, false}} {
		s := newOperated()
		plan := s.first(record.ReadPlan).Body
		s.Bodies[plan] = []byte(strings.NewReplacer("[1, 1, 1, 1]", "[0, 0, 0, 0]", "[300, 300, 300, 300]", "[0, 0, 0, 0]").Replace(string(s.Bodies[plan])))
		s.add(record.Call{Span: span(5, 6), Op: record.Revise, Node: "n", Measured: record.Measurement{Name: "coal", At: at(30), Since: at(c.since)}})
		if s.mayRefuse(c.start, c.from, "its plan of version 1 is not confirmed for a run that opens at period") != c.excused {
			t.Errorf("%+v is not so", c)
		}
	}
}

func TestATiesOutageExcusesARefusalOnlyInAnOpenPeriodInWhichItIsLoaded(t *testing.T) {
	for out, excused := range map[float64]bool{0: false, 10: false, 20: true, 30: false} {
		s := newOperated()
		s.Bodies["loaded"], s.first(record.Follow).Run.Flows = []byte(`{"ns": [7, 0, 7, 0]}`), "loaded"
		s.add(record.Call{Span: span(16, 17), Op: record.BeginOutage, Outage: record.Outage{Span: span(out, out+10), Name: "ns"}})
		if s.mayRefuse(0, 1, "its flow on ns passes the limit") != excused {
			t.Errorf("for an outage from second %v, excused should be %v", out, excused)
		}
	}
}
