package check

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"tieline/tests/faults/record"
)

// fact is something that an operator has stated about one period: a measurement at its beginning, or else an outage in it.
type fact struct {
	at       int64
	measured *state
	isLate   bool // The outage begins within the period, which then does not count towards a running unit's rest.
	// It was first asked for, and acknowledged, at those times. An outage may have been ended since.
	asked, acknowledged, ended time.Time
}

// factsOf has them by unit or store, in the order in which they were stated.
func (h *history) factsOf(area string) map[string][]fact {
	facts, asked, never := map[string][]fact{}, map[any]time.Time{}, time.Unix(1<<40, 0)
	for _, call := range h.Calls {
		what := [2]any{call.Measured, call.Outage}
		if asked[what].IsZero() {
			asked[what] = call.Start
		}
		f := fact{asked: asked[what], acknowledged: call.End, ended: never}
		if call.Code != "" {
			f.acknowledged = never
		}
		// A later try takes the place of one that got no answer.
		isRepeated := func(earlier fact) bool { return earlier.asked.Equal(f.asked) }
		m, out := call.Measured, call.Outage
		switch {
		case m.Name != "" && h.group(call) == area:
			f.at, f.measured = m.At.UnixNano(), &state{On: m.On, Value: m.Value}
			if !m.Since.IsZero() {
				f.measured.Periods = int(m.At.Sub(m.Since) / h.period())
			}
			facts[m.Name] = append(slices.DeleteFunc(facts[m.Name], isRepeated), f)
		case call.Op == record.BeginOutage && out.Area == area:
			facts[out.Name] = slices.DeleteFunc(facts[out.Name], isRepeated)
			for f.at = out.Start.UnixNano() / int64(h.period()) * int64(h.period()); f.at < out.End.UnixNano(); f.at = h.after(f.at, 1) {
				f.isLate = f.at < out.Start.UnixNano()
				facts[out.Name] = append(facts[out.Name], f)
			}
		case call.Op == record.EndOutage && out.Area == area:
			for i, earlier := range facts[out.Name] {
				if isRepeated(earlier) && earlier.ended.Equal(never) {
					facts[out.Name][i].ended = call.Start
				}
			}
		}
	}
	return facts
}

// realStates has each state in which a run may find a unit or a store at some time, by the rules of docs/real-state.md.
// There are several if it may or may not have heard of something, and none if nobody can tell, as after a lapse.
// Unless `binding`, it may pass over any fact.
func (j judge) realStates(r *run, name string, a areasRecord, until int64, binding bool) (states []state) {
	facts := slices.DeleteFunc(slices.Clone(j.facts[name]), func(f fact) bool { return !f.asked.Before(r.known.End) && !r.lacks(j.area) })
	binds := func(i int) bool {
		return binding && facts[i].acknowledged.Before(r.known.Start) && facts[i].ended.After(r.known.End) &&
			facts[i].at >= j.after(r.Start.UnixNano(), -j.Setup.Periods)
	}
	limits, first := j.limits[name], slices.Min(append(slices.Collect(maps.Keys(a)), until))
	// lastWord is when the last of the facts so far was settled.
	var lastWord time.Time
	heard := func(f fact) {
		if f.ended.Before(r.known.End) {
			f.acknowledged = f.ended.Add(aftermath)
		}
		lastWord = slices.MaxFunc([]time.Time{lastWord, f.acknowledged}, time.Time.Compare)
	}
	for t := first; ; t = j.after(t, 1) {
		var mayBeOut, isOut, mayTrip, trips bool
		for i, f := range facts {
			if f.at == t && f.measured != nil {
				if heard(f); binds(i) {
					states = []state{*f.measured}
				} else if states != nil {
					states = append(states, *f.measured)
				}
			}
		}
		if t == until {
			return states
		}
		planned, found := a[t]
		if lastWord.Before(planned.opened) { // That run knew as much, and has been judged.
			states = []state{planned.before[name]}
		}
		for i, f := range facts {
			if f.at == t && f.measured == nil {
				if heard(f); f.isLate {
					mayTrip, trips = true, trips || binds(i)
				} else {
					mayBeOut, isOut = true, isOut || binds(i)
				}
			}
		}
		var next []state
		for _, s := range states {
			if mayBeOut {
				next = append(next, s.then(false, 0))
			}
			if isOut {
				continue
			}
			untouched := limits.next(s, planned.before[name], planned.after[name])
			if mayTrip && untouched.On {
				next = append(next, state{})
			}
			if !trips || !untouched.On {
				next = append(next, untouched)
			}
		}
		switch {
		case !found && limits.isStore: // It keeps its level through a lapse.
		case planned.series != nil:
			states = distinct(next)
		default:
			states = nil
		}
	}
}

func distinct(states []state) (result []state) {
	for _, s := range states {
		if !slices.Contains(result, s) {
			result = append(result, s)
		}
	}
	return result
}

// limits are those of a unit or a store, from its area's file.
type limits struct {
	Least    float64 `json:"power_output_minimum"`
	Most     float64 `json:"power_output_maximum"`
	Up       float64 `json:"ramp_up_limit"`
	Down     float64 `json:"ramp_down_limit"`
	Startup  float64 `json:"ramp_startup_limit"`
	Shutdown float64 `json:"ramp_shutdown_limit"`
	TimeUp   int     `json:"time_up_minimum"`
	TimeDown int     `json:"time_down_minimum"`
	Capacity float64 `json:"capacity_mwh"`
	isStore  bool
}

// limitsIn takes them from the first file that was read, since no client changes them.
func (h *history) limitsIn(area string) map[string]limits {
	var file struct {
		Units   map[string]limits `json:"thermal_generators"`
		Storage map[string]limits
	}
	reads := h.answered(record.ReadArea)
	if i := slices.IndexFunc(reads, func(c record.Call) bool { return h.group(c) == area }); i >= 0 {
		_ = json.Unmarshal(h.Bodies[reads[i].Body], &file) // The gateway has accepted it.
	}
	for name, store := range file.Storage {
		store.isStore = true
		file.Units[name] = store
	}
	return file.Units
}

// served is how much of its minimum time a unit has behind it.
func (l limits) served(s state) int {
	if s.On {
		return min(s.Periods, l.TimeUp)
	}
	return min(s.Periods, l.TimeDown)
}

// next is where it stands after a period that was planned to take it from one state to another.
func (l limits) next(s, from, to state) state {
	switch {
	case l.isStore:
		return state{Value: min(max(s.Value+to.Value-from.Value, 0), max(l.Capacity, to.Value))}
	case s.sameAs(from) && l.served(s) >= l.served(from):
		return s.then(to.On, to.Value)
	case !s.On && to.On && s.Periods >= l.TimeDown:
		return s.then(true, min(to.Value, l.Startup, l.Least+l.Up))
	case !s.On, !to.On && s.Periods >= l.TimeUp && s.Value <= min(l.Shutdown, l.Least+l.Down)+offMW:
		return s.then(false, 0)
	}
	return s.then(true, min(max(to.Value, l.Least, s.Value-l.Down), s.Value+l.Up))
}
