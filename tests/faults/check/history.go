package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"tieline/tests/faults/record"
)

// history is a record, with its calls in the order of their replies, and indexed.
type history struct {
	record.Record
	// audit returns the validator's verdict, which it asks for only once.
	audit func() ([]string, error)
	// runs are in the order of their first replies.
	runs  []*run
	byKey map[string]*run
	// byVersion has the first run that claimed each version.
	byVersion map[uint64]*run
	// reads are the successful reads of schedules and plans.
	reads []record.Call
	// outageCalls record or end an outage, or try to.
	outageCalls []record.Call
	voteReads   []record.Call
	// plans has the digest of each area's plan for a run, as first read.
	plans    map[*run]map[string]string
	areas    []string
	latest   uint64
	restores []restore
	// adoptions are by area.
	adoptions map[string][]adoption
	// firstTold has the time at which a client first heard of version 1 or a later one, then of 2, and so on.
	firstTold []time.Time
}

// run is all that was heard under one key.
type run struct {
	// Run is the first full description with an outcome, or else the last one.
	record.Run
	request record.Request
	calls   []record.Call
	// known spans from the first attempt to submit until the first reply with an outcome.
	known record.Span
}

func index(r *record.Record, validate Validate) *history {
	h := &history{
		Record: *r,
		byKey:  map[string]*run{}, byVersion: map[uint64]*run{}, plans: map[*run]map[string]string{},
	}
	h.restores = restoresIn(r)
	h.audit = sync.OnceValues(func() ([]string, error) { return validate(h.results()) })
	h.Calls = slices.SortedStableFunc(slices.Values(r.Calls), func(a, b record.Call) int {
		return a.End.Compare(b.End)
	})
	for _, group := range r.Setup.Groups {
		if group != record.Coordinator && !slices.Contains(h.areas, group) {
			h.areas = append(h.areas, group)
		}
	}
	slices.Sort(h.areas)
	for _, call := range h.Calls {
		h.latest = max(h.latest, call.Version, call.Run.Version)
		for call.Code == "" && uint64(len(h.firstTold)) < max(call.Version, call.Run.Version) {
			h.firstTold = append(h.firstTold, call.End)
		}
		if call.Request.Key != "" {
			h.addToRun(call)
		} else if call.Code == "" && call.Op.ReadsVersion() {
			h.reads = append(h.reads, call)
		} else if call.Op == record.BeginOutage || call.Op == record.EndOutage {
			h.outageCalls = append(h.outageCalls, call)
		} else if len(call.Votes) > 0 {
			h.voteReads = append(h.voteReads, call)
		}
	}
	for _, call := range h.Calls {
		h.addPlan(call)
	}
	h.adoptions = map[string][]adoption{}
	for _, area := range h.Setup.Voters {
		h.adoptions[area] = h.adoptionsOf(area)
	}
	return h
}

func (h *history) addToRun(call record.Call) {
	r := h.byKey[call.Request.Key]
	if r == nil {
		r = &run{request: call.Request, known: record.Span{Start: call.Start}}
		h.byKey[call.Request.Key], h.runs = r, append(h.runs, r)
		h.plans[r] = map[string]string{}
	}
	r.calls = append(r.calls, call)
	if call.Start.Before(r.known.Start) {
		r.known.Start = call.Start
	}
	if slot := call.Request.Slot; !slot.Start.IsZero() && call.Run.ID != "" {
		// The timetable is this run's client.
		r.known.Start = slot.Start.Add(-skew)
		r.request.Deadline, r.request.FromPeriod = slot.End.Sub(call.Run.Submitted), call.Run.FromPeriod
	}
	if call.Request.Plain && call.Run.ID != "" && r.Decided.IsZero() {
		r.request.FromPeriod = call.Run.FromPeriod // The service chose it, and passedHours judges that.
	}
	if call.Run.Outcome != "" && r.known.End.IsZero() {
		r.known.End = call.End
	}
	if call.Run.ID != "" && r.Decided.IsZero() {
		r.Run = call.Run
	}
	if r.Outcome == record.Committed && h.byVersion[r.Version] == nil {
		h.byVersion[r.Version] = r
	}
}

func (h *history) addPlan(call record.Call) {
	if r := h.runOfPlan(call); r != nil && h.plans[r][h.group(call)] == "" {
		h.plans[r][h.group(call)] = call.Body
	}
}

// runOfPlan is the run whose plan the call read, or nil.
func (h *history) runOfPlan(call record.Call) *run {
	switch {
	case call.Code != "":
	case call.Op == record.ReadPlan:
		return h.byVersion[call.Version]
	case call.Op == record.ReadWhatIf:
		return h.byKey[call.Request.Key]
	}
	return nil
}

func (h *history) group(call record.Call) string { return h.Setup.Groups[call.Node] }

// flows decodes a body. One that is unreadable has no ties, which no promise accepts.
func (h *history) flows(digest string) record.Flows {
	var flows record.Flows
	if json.Unmarshal(h.Bodies[digest], &flows) != nil {
		return nil
	}
	return flows
}

// faulty reports whether some fault of interest overlaps the span.
func (h *history) faulty(span record.Span, ofInterest func(record.Fault) bool) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Overlaps(span) && ofInterest(f)
	})
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }

func describe(call record.Call) string {
	what := string(call.Op)
	if call.Request.Key != "" {
		what += " of " + call.Request.Key
	} else if call.Asked != 0 {
		what += fmt.Sprint(" ", call.Asked)
	}
	if call.Holder != "" {
		what += " of " + call.Holder
	}
	if call.Node != "" {
		what += " at " + call.Node
	}
	return fmt.Sprintf("%s (%s to %s)", what, clock(call.Start), clock(call.End))
}

func (r *run) String() string { return fmt.Sprintf("run %s (%s)", r.request.Key, r.ID) }
