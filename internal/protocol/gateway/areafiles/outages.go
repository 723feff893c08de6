package areafiles

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "tieline/internal/gen/tieline/v1"
)

// An area's file has the outages that it states itself, and those that `tieline outage` has recorded. A new
// forecast must not put a broken unit back in service, whichever program loads it, so the gateway reads both.
const stated, recorded = "outages", "recorded_outages"

// forgotten stands among the recorded outages in the place of a unit, and spans those that are no longer kept.
const forgotten = "x-forgotten"

// document is an area's file, of which only a few fields are decoded.
type document map[string]json.RawMessage

func (d document) text(field string) (value string) {
	_ = json.Unmarshal(d[field], &value) // Anything else counts as empty.
	return value
}

// outage has `from`, and perhaps `until` and `counted_from`.
type outage map[string]any

type outagesByUnit map[string][]outage

// takesOutages reports whether the file is in a format that has a place for them.
func (d document) takesOutages() bool {
	var solver string
	return d["solver"] == nil || json.Unmarshal(d["solver"], &solver) == nil && solver == "pypsa"
}

// outages reads those of one kind. A file may have a single outage without its list.
func (d document) outages(key string) (outagesByUnit, error) {
	var units map[string]json.RawMessage
	if !d.takesOutages() || d[key] == nil {
		return outagesByUnit{}, nil
	}
	if json.Unmarshal(d[key], &units) != nil {
		return outagesByUnit{}, fmt.Errorf("%s: must be an object", key)
	}
	all := outagesByUnit{}
	for _, unit := range slices.Sorted(maps.Keys(units)) {
		text := units[unit]
		if bytes.HasPrefix(text, []byte("{")) {
			text = slices.Concat([]byte("["), text, []byte("]"))
		}
		var own []outage
		if json.Unmarshal(text, &own) != nil || slices.ContainsFunc(own, func(o outage) bool { return o["from"] == nil }) {
			return all, fmt.Errorf("%s.%s: must be a list of outages, each with `from`", key, unit)
		}
		all[unit] = own
	}
	return all, nil
}

func (o outage) String() string {
	when := func(moment any) string {
		if period, byPeriod := moment.(float64); byPeriod {
			return fmt.Sprintf("period %.0f", period)
		}
		if moment == nil {
			return "further notice"
		}
		return fmt.Sprint(moment)
	}
	text := "from " + when(o["from"]) + " until " + when(o["until"])
	if o["counted_from"] != nil {
		text += ", counted from " + when(o["counted_from"])
	}
	return text
}

// setAsideKey has the recorded outages of the area's last pglib-uc or PyPSA file, all of which were over when it was
// replaced. An own solver's file has no place for them, and a run that goes back may need them.
const setAsideKey = "outages-set-aside"

// withOutages is a request's file as it is to be stored.
type withOutages struct {
	file, aside []byte
	ended       []endedOutage
	corrected   []endedOutage        // what had elapsed of those that are withdrawn or restated
	added       map[string][]stretch // by unit
	dailyFrom   map[string]string
	changes     string // how its outages differ from those in force
}

func keepOutages(current, aside []byte, dailyFrom map[string]string, request *pb.LoadAreaRequest, now present) (made withOutages, err error) {
	var old, next document
	_ = json.Unmarshal(current, &old) // There may be none.
	if err := json.Unmarshal(request.Json, &next); err != nil || next == nil {
		return made, fmt.Errorf("is not a JSON object: %w", cmp.Or(err, errors.New("it is null")))
	}
	from, asked := old, request
	if !old.takesOutages() || len(aside) > 0 && old["solver"] != nil && request.OutageChanges == "" { // The caller has not seen what was set aside, and cannot mean to end it.
		from, asked = nil, &pb.LoadAreaRequest{}
		_ = json.Unmarshal(aside, &from)
	}
	if !next.takesOutages() {
		if err := old.checkOutagesOver(now); err != nil {
			return made, err
		}
		made.aside, _ = json.Marshal(document{"start": from["start"], recorded: from[recorded]})
	}
	kept, given := map[string]outagesByUnit{}, map[string][]byte{}
	for _, key := range []string{stated, recorded} {
		if kept[key], err = next.outages(key); err != nil {
			return made, err
		}
		given[key], _ = json.Marshal(kept[key]) // They were JSON a moment ago.
		dateNew(from, next, key, kept[key], now)
	}
	carryOver(from, next, kept, asked, now)
	made.dailyFrom = dailyFromAfter(dailyFrom, from, next, kept[stated], now)
	made.endDropped(from, next, kept, dailyFrom, now)
	kept[recorded].recordEnded(made.ended, now)
	isEdited := next[eventsField] != nil && next.takesOutages() // That is a copy of the gateway's.
	delete(next, eventsField)
	for key, own := range kept {
		if text, _ := json.Marshal(own); !bytes.Equal(text, given[key]) {
			next[key], isEdited = text, true
		}
	}
	if made.file = request.Json; isEdited {
		made.file, _ = json.Marshal(next)
	}
	made.changes = strings.Join(append(describeOutageChanges(old, next), describeEnded(old, next, now)...), "; ")
	return made, nil
}

func describeOutageChanges(old, next document) (lines []string) {
	before, after := old.describeOutages(), next.describeOutages()
	for _, text := range before {
		if !slices.Contains(after, text) {
			lines = append(lines, "removed the outage of "+text)
		}
	}
	for _, text := range after {
		if !slices.Contains(before, text) {
			lines = append(lines, "added the outage of "+text)
		}
	}
	return lines
}

// checkOutagesOver is for a change to a format in which only the operator can say that a unit is out.
func (d document) checkOutagesOver(now present) error {
	for _, key := range []string{stated, recorded} {
		all, _ := d.outages(key) // No run has used what cannot be read.
		delete(all, forgotten)
		for _, unit := range slices.Sorted(maps.Keys(all)) {
			for _, o := range all[unit] {
				if !o.isOver(key, d.text("start"), now) {
					return fmt.Errorf("solver: cannot be told that %s is out %s. Take the unit out in the file's own terms, and then "+
						"end the record with `tieline outage %s --over`, adding `--from` if it has not begun", unit, o, unit)
				}
			}
		}
	}
	return nil
}

// keepsStated reports whether a file states no outages, and to load it would keep all that the file in force states.
func (h heldFile) keepsStated(source []byte) bool {
	var fields document
	next, err := keepOutages(h.file, h.aside, nil, &pb.LoadAreaRequest{Json: source}, present{})
	if err != nil || json.Unmarshal(source, &fields) != nil || fields[stated] != nil {
		return false
	}
	kept := outagesIn(next.file, stated)
	for unit, outages := range outagesIn(h.file, stated) {
		if len(kept[unit]) < len(outages) {
			return false
		}
	}
	return true
}

// carryOver adds the old file's outages to those that the next is to have, by kind. Only a caller who has read the file in
// force, and says that it changes the outages, can end a recorded one.
func carryOver(old, next document, kept map[string]outagesByUnit, request *pb.LoadAreaRequest, now present) {
	units, hasRead := next.equipment(), request.Replaces != 0
	for _, key := range []string{stated, recorded} {
		_, states := next[key]
		if !next.takesOutages() || hasRead && request.OutageChanges != "" || states && (hasRead || key == stated) {
			continue
		}
		earlier, _ := old.outages(key) // No run has used what cannot be read.
		for unit, outages := range earlier {
			into := key
			if units[unit] == nil { // A file can state outages of its own units only, and a PyPSA network none.
				into = recorded
			}
			own := kept[into]
			for _, o := range outages {
				own[unit] = slices.DeleteFunc(own[unit], func(copied outage) bool { return copied.String() == o.String() })
				if key != into {
					o[actualFrom] = o["from"]
				}
				if o.keepHours(key, into, old.text("start"), next.text("start"), now); !own.has(unit, o) {
					own[unit] = append(own[unit], o)
				}
			}
		}
	}
}

// equipment returns all in the file that can have an outage, by name.
func (d document) equipment() map[string]json.RawMessage {
	all := document{}
	maps.Copy(all, d.lines())
	for _, table := range []json.RawMessage{d["thermal_generators"], d["renewable_generators"], d["storage"]} {
		var items document
		_ = json.Unmarshal(table, &items)
		maps.Copy(all, items)
	}
	return all
}

func (d document) describeOutages() (texts []string) {
	for _, key := range []string{stated, recorded} {
		all, _ := d.outages(key)
		delete(all, forgotten)
		for _, unit := range slices.Sorted(maps.Keys(all)) {
			for _, o := range all[unit] {
				if o[ended] != true {
					texts = append(texts, unit+" "+o.String())
				}
			}
		}
	}
	return texts
}
