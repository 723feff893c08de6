package areafiles

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"tieline/internal/host/machine"
	"tieline/internal/host/store"
)

// measurementsKept is how many times each unit and store keeps, and how many statements for each of those. A run takes the
// latest that is not ahead of it, and plans remember those that they have counted.
const measurementsKept = 4

// A meter may be wrong by this share of a unit's maximum, and a gauge by that share of a store's capacity.
const meterError, gaugeError = 0.02, 0.05

// A measurement is as a file had it, with the time that it was given.
type measurement struct {
	Measured map[string]any `json:"measured"`
	// CountedFrom dates one that was given by period.
	CountedFrom string `json:"counted_from,omitempty"`
	// AfterVersion takes its place in a study without times, whose day ends with the next run from period 0.
	AfterVersion uint64 `json:"after_version,omitempty"`
	Stated       bool   `json:"stated,omitempty"` // by the file in force
	Withdrawn    bool   `json:"withdrawn,omitempty"`
}

// place returns its period in a horizon, which may lie outside it.
func (m measurement) place(h present) float64 {
	period, byPeriod := m.Measured["at"].(float64)
	origin := timeOf(m.Measured["at"])
	if byPeriod {
		origin = timeOf(m.CountedFrom)
	}
	if origin.IsZero() || !h.Timed() {
		return period
	}
	return period + float64(origin.Sub(h.Start))/float64(h.Period)
}

func (m measurement) String() string {
	if at := timeOf(m.Measured["at"]); !at.IsZero() {
		return timeText(at)
	} else if m.CountedFrom != "" {
		return fmt.Sprintf("period %v, counted from %s", m.Measured["at"], m.CountedFrom)
	}
	return fmt.Sprintf("period %v", m.Measured["at"])
}

// repeats reports whether two say the same, however they spell it.
func (m measurement) repeats(other measurement) bool {
	says := func(m measurement) string {
		on, since := m.Measured["on"], m.Measured["since"]
		if at := timeOf(since); !at.IsZero() {
			since = timeText(at)
		}
		mw, _ := m.Measured["mw"].(float64)
		return fmt.Sprintln(m, on == true || on == 1.0, since, mw, m.Measured["level_mwh"])
	}
	return says(m) == says(other)
}

// gauges has the measurements of each unit, or of each store, in the order in which they were stated.
type gauges map[string][]measurement

func (all gauges) hasUndated() bool {
	for _, own := range all {
		if slices.ContainsFunc(own, func(m measurement) bool { return m.CountedFrom == "" && timeOf(m.Measured["at"]).IsZero() }) {
			return true
		}
	}
	return false
}

// add keeps those that m corrects, since they count again if it is withdrawn, and a plan may have counted them.
func (all gauges) add(name string, m measurement) {
	own := append(slices.DeleteFunc(all[name], m.repeats), m)
	var kept []measurement
	byTime := map[string]int{}
	for _, each := range slices.Backward(own) {
		if n := byTime[each.String()]; n < measurementsKept && (n > 0 || len(byTime) < measurementsKept) {
			kept, byTime[each.String()] = append(kept, each), n+1
		}
	}
	slices.Reverse(kept)
	all[name] = kept
}

// addFirst is for the horizon's beginning, unless that has been measured.
func (all gauges) addFirst(name string, m measurement, now present) {
	if !slices.ContainsFunc(all[name], func(other measurement) bool { return !other.Withdrawn && math.Abs(other.place(now)) < 0.5 }) {
		all[name] = slices.Insert(all[name], 0, m)
	}
}

// withdraw takes back the one that was stated last, and all whose time has yet to come. It returns their times.
func (all gauges) withdraw(name string, isAhead func(measurement) bool) (times []string) {
	for i, m := range all[name] {
		if !m.Withdrawn && (i == len(all[name])-1 || isAhead(m)) {
			all[name][i].Withdrawn, times = true, append(times, m.String())
		}
	}
	return times
}

// A statement is what a file says of one unit's or store's state. A nil `measured` is a withdrawal.
type statement struct {
	name     string
	field    string // that has its output or level, if that can be judged
	isStore  bool
	measured map[string]any
	start    string  // of the file, if `at` is a period
	most     float64 // its maximum, or its capacity
}

// measuredLists has the fields whose items can be measured, in either format.
var measuredLists = []string{"thermal_generators", "generators", "storage", "storage_units", "stores"}

// withoutMeasurements returns nil for a file that has none.
func withoutMeasurements(file []byte) []byte {
	var fields document
	if !bytes.Contains(file, []byte(`"measured"`)) || json.Unmarshal(file, &fields) != nil || !fields.takesOutages() {
		return nil
	}
	for _, list := range measuredLists {
		var items map[string]document
		if json.Unmarshal(fields[list], &items) == nil {
			for _, item := range items {
				delete(item, "measured")
			}
			fields[list], _ = json.Marshal(items) // They were JSON a moment ago.
		}
	}
	file, _ = json.Marshal(fields)
	return file
}

// statementsOf lists a file's, with those that its `initial_state` makes. What cannot be read is left for a run to refuse.
func statementsOf(file document) (all []statement) {
	if !file.takesOutages() {
		return nil
	}
	start := file.text("start")
	if file.text(initialStateField) == "measured" {
		var at any = start
		if start == "" {
			at = 0.0
		}
		units := initialStates(file)
		for _, name := range slices.Sorted(maps.Keys(units)) {
			said := statement{name: name, measured: units[name].measuredAt(at), most: units[name].maximumMW}
			if said.most > 0 { // Otherwise it trips from whatever it gave.
				said.field = "initial_state: the output of " + name
			}
			all = append(all, said)
		}
	}
	taken := map[string]bool{}
	for _, list := range measuredLists {
		var items map[string]document
		if list != "storage_units" && !bytes.Contains(file[list], []byte(`"measured"`)) { // Most need not be decoded.
			continue
		}
		_ = json.Unmarshal(file[list], &items)
		for _, name := range slices.Sorted(maps.Keys(items)) {
			said := statement{name: name, isStore: !strings.HasSuffix(list, "generators")}
			if said.field = list + "." + name + ".measured.mw"; said.isStore {
				said.field = list + "." + name + ".measured.level_mwh"
			}
			if list == "stores" && taken[name] { // PyPSA lets a store have a storage unit's name.
				said.name = "stores/" + name
			}
			taken[name] = taken[name] || said.isStore
			if json.Unmarshal(items[name]["measured"], &said.measured) != nil {
				continue
			}
			if _, byPeriod := said.measured["at"].(float64); byPeriod {
				said.start = start
			} else if said.measured != nil && timeOf(said.measured["at"]).IsZero() {
				continue
			}
			said.most = mostOf(items[name], said.isStore)
			all = append(all, said)
		}
	}
	return all
}

// checkPossible keeps what no run may use out of the record, whichever program loads it. It has to be judged now, since a
// later file may lower the limits. tieline/study/measurements.py has the full rules.
func (said statement) checkPossible() error {
	field, margin := "mw", meterError
	if said.isStore {
		field, margin = "level_mwh", gaugeError
	}
	if value, _ := said.measured[field].(float64); said.field != "" && value > (1+margin+1e-9)*said.most {
		return fmt.Errorf("%s: is %v, which is over %v%% above %v", said.field, value, 100*margin, said.most)
	}
	return nil
}

// mostOf returns a unit's maximum or a store's capacity, in either format.
func mostOf(item document, isStore bool) float64 {
	highest := func(field string, least float64) float64 {
		series := make([]float64, 1)
		if json.Unmarshal(item[field], &series[0]) != nil {
			_ = json.Unmarshal(item[field], &series)
		}
		return slices.Max(append(series, least))
	}
	if isStore {
		return max(highest("capacity_mwh", 0), highest("p_nom", 0)*highest("max_hours", 1), highest("e_nom", 0)*highest("e_max_pu", 1))
	}
	return max(highest("power_output_maximum", 0), highest("p_nom", 0)*highest("p_max_pu", 1))
}

// measure takes in the statements that the next file has and the one in force lacks, and says what has changed.
func (all *events) measure(ctx context.Context, s store.Store, now present, path string, old, next document) (changes []string, err error) {
	known := map[string][]statement{}
	for _, said := range statementsOf(old) {
		known[said.name] = append(known[said.name], said)
	}
	var reached *float64
	measured := map[string]int{}
	for _, said := range statementsOf(next) {
		own := all.Units
		if said.isStore {
			own = all.Stores
		}
		switch {
		case slices.ContainsFunc(known[said.name], func(was statement) bool {
			return was.start == said.start && was.field == said.field && reflect.DeepEqual(was.measured, said.measured)
		}):
			for i, m := range own[said.name] {
				own[said.name][i].Stated = m.Stated || reflect.DeepEqual(m.Measured, said.measured)
			}
		case said.measured != nil:
			m := said.dated(now)
			if err := cmp.Or(said.checkPossible(), all.Unstated.check(said, m, now)); err != nil {
				return nil, machine.InputErrorf("%s: %w", path, err)
			}
			own.add(said.name, m)
			measured[m.String()]++
		case len(own[said.name]) > 0:
			if reached == nil {
				if reached, err = now.reached(ctx, s); err != nil {
					return nil, err
				}
			}
			for _, at := range own.withdraw(said.name, func(m measurement) bool { return m.place(now) > *reached }) {
				changes = append(changes, fmt.Sprintf("withdrew the measurement of %s at %s", said.name, at))
			}
		}
	}
	return append(changes, describeMeasured(measured)...), nil
}

func (all gauges) unmarked() gauges {
	for _, own := range all {
		for i := range own {
			own[i].Stated = false
		}
	}
	if all == nil {
		return gauges{}
	}
	return all
}

func (said statement) dated(now present) measurement {
	m := measurement{Measured: said.measured, CountedFrom: said.start, Stated: true}
	if _, byPeriod := said.measured["at"].(float64); !byPeriod || said.start != "" {
		return m
	}
	if now.Timed() {
		m.CountedFrom = midnight(now.Start)
	} else {
		m.AfterVersion = now.version
	}
	return m
}

// reached returns the period up to which a measurement can have been taken: by the clock, or else by the latest run.
func (p present) reached(ctx context.Context, s store.Store) (*float64, error) {
	brief, err := p.brief(ctx, s)
	period := float64(brief.GetFromPeriod()) + 0.5
	if p.isLive() {
		period = max(period, float64(p.clock.Sub(p.Start))/float64(p.Period)+1)
	} else if brief == nil {
		period = math.Inf(1)
	}
	return &period, err
}

// describeMeasured takes the number of new measurements at each time.
func describeMeasured(counts map[string]int) []string {
	times, total := slices.Sorted(maps.Keys(counts)), 0
	for _, count := range counts {
		total += count
	}
	switch {
	case total == 0:
		return nil
	case total == 1:
		return []string{"recorded a measurement at " + times[0]}
	case len(times) == 1:
		return []string{fmt.Sprintf("recorded %d measurements at %s", total, times[0])}
	}
	return []string{fmt.Sprintf("recorded %d measurements between %s and %s", total, times[0], times[len(times)-1])}
}

// UnstatedLevels says what the plan in force at an upgrade does not tell of its stores, because it has no accounts.
// It lacks the changes of level before its horizon.
type UnstatedLevels struct {
	// Stores may have had a measurement counted in any period up to FromPeriod, and so must be measured again.
	Stores     []string `json:"stores,omitempty"`
	FromPeriod uint32   `json:"from_period,omitempty"`
	Version    uint64   `json:"version"`
}

// check rejects a measurement that no run could follow forward.
func (u *UnstatedLevels) check(said statement, m measurement, now present) error {
	if u == nil || !said.isStore || now.version != u.Version {
		return nil
	}
	first := 0
	if slices.Contains(u.Stores, said.name) {
		first = int(u.FromPeriod)
	}
	when := fmt.Sprint("period ", first)
	if now.Timed() {
		when = timeText(now.startOf(first))
	}
	if m.place(now) < float64(first)-0.5 {
		return fmt.Errorf("storage.%s.measured.at: must be %s or later, since the plan in force is from an earlier release, "+
			"which kept no account of the level before that", said.name, when)
	}
	return nil
}
