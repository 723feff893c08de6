package check

import (
	"encoding/json"
	"maps"
	"math"
	"time"
)

// areasRecord is what an area has done or is to do, by the time at which each period begins, in Unix nanoseconds.
// It lacks the periods for which the area never had a plan.
type areasRecord map[int64]period

// period is one of a plan. If series is nil, the area had a plan that no client has seen.
type period struct {
	// series has each figure by its path, such as "thermal/coal/mw".
	series map[string]float64
	// before and after are where the plan has each unit and store, as the period begins and ends.
	before, after map[string]state
	// opened is when the run was submitted, if this was its first open period.
	opened time.Time
	// unpublished says that it is of an adopted tail, which no version has had.
	unpublished bool
}

// state is that of a unit, which has had its status for some periods, or of a store, which has only a value.
type state struct {
	On      bool
	Periods int
	Value   float64 `json:"mw"`
}

func (s state) then(on bool, value float64) state {
	if on != s.On {
		s.Periods = 0
	}
	return state{on, s.Periods + 1, value}
}

func (s state) sameAs(other state) bool {
	return s.On == other.On && math.Abs(s.Value-other.Value) <= offMW
}

// plan is a dispatch document, as its area follows it. docs/formats.md and docs/real-state.md describe it.
type plan struct {
	Start            time.Time
	Flows, Renewable map[string][]float64
	Thermal, Storage map[string]map[string][]float64
	Initial          struct {
		Flows, Storage map[string]float64
		Thermal        map[string]state
		Units          map[string]struct{ Openings map[int]state } `json:"x-units"`
		Accounts       map[string]struct {
			Openings map[int]float64 `json:"openings_mwh"`
		} `json:"x-accounts"`
	}
}

func (h *history) planIn(digest string) (p plan) {
	var document map[string]any
	_ = json.Unmarshal(h.Bodies[digest], &document) // feasible reports a plan that is unreadable.
	overlay(document, document["followed"])
	text, _ := json.Marshal(document)
	_ = json.Unmarshal(text, &p)
	return p
}

func (p plan) initialStates() map[string]state {
	states := map[string]state{}
	maps.Copy(states, p.Initial.Thermal)
	for name, mwh := range p.Initial.Storage {
		states[name] = state{Value: mwh}
	}
	return states
}

// periodsOf lays a plan out in time.
func (h *history) periodsOf(p plan) areasRecord {
	periods, states := areasRecord{}, p.initialStates()
	for t := range h.Setup.Periods {
		now := period{series: map[string]float64{}, before: maps.Clone(states), after: map[string]state{}}
		add := func(prefix string, rows map[string][]float64) {
			for name, row := range rows {
				if t < len(row) {
					now.series[prefix+name] = row[t]
				}
			}
		}
		add("flows/", p.Flows)
		add("renewable/", p.Renewable)
		for name, rows := range p.Thermal {
			if opening, found := p.Initial.Units[name].Openings[t]; found {
				now.before[name] = opening
			}
			path := "thermal/" + name + "/"
			add(path, rows)
			now.after[name] = now.before[name].then(now.series[path+"on"] == 1, now.series[path+"mw"])
		}
		for name, rows := range p.Storage {
			if mwh, found := p.Initial.Accounts[name].Openings[t]; found {
				now.before[name] = state{Value: mwh}
			}
			path := "storage/" + name + "/"
			add(path, rows)
			now.after[name] = state{Value: now.series[path+"level_mwh"]}
		}
		periods[h.after(p.Start.UnixNano(), t)], states = now, now.after
	}
	return periods
}

// after is the time so many periods later.
func (h *history) after(t int64, periods int) int64 { return t + int64(periods)*int64(h.period()) }

// replaced is the record with other periods from some time on.
func (a areasRecord) replaced(from int64, with areasRecord) areasRecord {
	result := areasRecord{}
	for t, each := range a {
		if t < from {
			result[t] = each
		}
	}
	for t, each := range with {
		if t >= from {
			result[t] = each
		}
	}
	return result
}

// unseen is the record after a plan that no client has read has taken over. It reaches no further than the next horizon.
func (h *history) unseen(a areasRecord, from time.Time) areasRecord {
	first, blanks := from.UnixNano()-from.UnixNano()%int64(h.period()), areasRecord{}
	for t := range 2 * h.Setup.Periods {
		blanks[h.after(first, t)] = period{}
	}
	return a.replaced(first, blanks)
}
