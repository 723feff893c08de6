package areafiles

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"

	"tieline/internal/host/machine"
	"tieline/internal/protocol/folder"
)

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
func (m measurement) place(h present) float64 { return m.placeOf("at", h) }

func (m measurement) placeOf(field string, h present) float64 {
	period, byPeriod := m.Measured[field].(float64)
	origin := timeOf(m.Measured[field])
	if byPeriod {
		origin = timeOf(m.CountedFrom)
	}
	if origin.IsZero() || !h.Timed() {
		return period
	}
	return period + float64(origin.Sub(h.Start))/float64(h.Period)
}

// boundary is the period from whose beginning it counts: the nearest, the earlier of two, and none before a unit's switch.
func (m measurement) boundary(h present) int {
	const rounding = 1e-9
	period := m.place(h) - 0.5
	if m.Measured["since"] != nil {
		period = max(period, m.placeOf("since", h))
	}
	return int(math.Ceil(period - rounding))
}

func (m measurement) isDated() bool { return m.CountedFrom != "" || !timeOf(m.Measured["at"]).IsZero() }

// isAhead reports whether it cannot have been taken yet. Only the clock can tell, and a gauge may be dated by the next period.
func (m measurement) isAhead(now present) bool {
	return now.live && m.place(now) > float64(now.elapsed())/float64(now.Period)+1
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
		if slices.ContainsFunc(own, func(m measurement) bool { return !m.isDated() }) {
			return true
		}
	}
	return false
}

// add keeps those that m corrects, since they count again if it is withdrawn. To repeat the last one that stands states
// nothing new, but lets the next withdrawal take it.
func (all gauges) add(name string, m measurement) {
	own := all[name]
	for i, last := range slices.Backward(own) {
		if m.repeats(last) {
			own = slices.Delete(own, i, i+1)
		}
		if !last.Withdrawn || m.repeats(last) {
			break
		}
	}
	all[name] = append(own, m)
}

// withdraw takes back the one that was stated last, and all whose time has yet to come. It returns their times.
func (all gauges) withdraw(name string, now present) (times []string) {
	for i, m := range all[name] {
		if !m.Withdrawn && (i == len(all[name])-1 || m.isAhead(now)) {
			all[name][i].Withdrawn, times = true, append(times, m.String())
		}
	}
	return times
}

// checkRecent rejects a measurement that no run could count. An old file may still repeat one that stands, or have one
// that has long been superseded.
func (all gauges) checkRecent(said statement, m measurement, now present) error {
	first := now.bound()
	isKnown := func(other measurement) bool {
		return !other.Withdrawn && (m.repeats(other) || m.place(now) < other.place(now) && other.boundary(now) <= first)
	}
	if !now.Timed() || m.boundary(now) >= first || slices.ContainsFunc(all[said.name], isKnown) {
		return nil
	}
	return fmt.Errorf("%s: is %s, which is too old to count. Runs go back only to %s, so measure %s again",
		said.timeField, m, timeText(now.startOf(first)), said.name)
}

// A statement is what a file says of one unit's or store's state. A nil `measured` is a withdrawal.
type statement struct {
	name      string
	field     string // that has its output or level, if that can be judged
	timeField string // that says when it was measured
	isStore   bool
	measured  map[string]any
	start     string  // of the file, if `at` is a period
	most      float64 // its maximum, or its capacity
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

// measuredDigest returns nil unless a file has measurements, and all of them have a date.
func measuredDigest(file []byte) folder.Digest {
	var fields document
	if !bytes.Contains(file, []byte(`"measured"`)) || json.Unmarshal(file, &fields) != nil {
		return nil
	}
	delete(fields, initialStateField)
	var text []byte
	for _, said := range statementsOf(fields) {
		if said.measured != nil && !(measurement{Measured: said.measured, CountedFrom: said.start}).isDated() {
			return nil
		}
		text = fmt.Appendln(text, said.field, said.start, said.measured)
	}
	if text == nil {
		return nil
	}
	return folder.Sum(text)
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
			said := statement{name: name, timeField: "start", measured: units[name].measuredAt(at), most: units[name].maximumMW}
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
			said := statement{name: name, timeField: list + "." + name + ".measured.at", isStore: !strings.HasSuffix(list, "generators")}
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
func (all *events) measure(now present, path string, old, next document) (changes []string, err error) {
	known := map[string][]statement{}
	for _, said := range statementsOf(old) {
		known[said.name] = append(known[said.name], said)
	}
	earlierUnits := sync.OnceValue(func() map[string]initialState { return initialStates(old) })
	measured := map[string]int{}
	for _, said := range statementsOf(next) {
		own := all.Units
		if said.isStore {
			own = all.Stores
		}
		switch {
		case slices.ContainsFunc(known[said.name], func(was statement) bool {
			return was.start == said.start && was.timeField == said.timeField && reflect.DeepEqual(was.measured, said.measured)
		}):
			for i, m := range own[said.name] {
				own[said.name][i].Stated = m.Stated || reflect.DeepEqual(m.Measured, said.measured)
			}
		case said.measured != nil:
			m := said.dated(now)
			if err := cmp.Or(said.checkPossible(), all.Unstated.check(said, m, now)); err != nil {
				return nil, machine.InputErrorf("%s: %w", path, err)
			}
			if err := own.checkRecent(said, m, now); err != nil {
				if _, isOld := earlierUnits()[said.name]; isOld || said.timeField != "start" { // A new unit has no other state than its file's.
					return nil, machine.InputErrorf("%s: %w", path, err)
				}
			}
			own.add(said.name, m)
			measured[m.String()]++
		case len(own[said.name]) > 0:
			for _, at := range own.withdraw(said.name, now) {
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
