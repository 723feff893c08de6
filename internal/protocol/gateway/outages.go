package gateway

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

// setAsideKey has the recorded outages of the area's last pglib-uc or PyPSA file. An own solver's file has no place for
// them, so they wait here for the next file that has.
const setAsideKey = "outages-set-aside"

// keepOutages returns the file to store for a request, what to set aside, and how the outages differ from those in force.
func keepOutages(current, aside []byte, request *pb.LoadAreaRequest) (file, setAside []byte, changes string, err error) {
	var old, next document
	_ = json.Unmarshal(current, &old) // There may be none.
	if err := json.Unmarshal(request.Json, &next); err != nil || next == nil {
		return nil, nil, "", fmt.Errorf("is not a JSON object: %w", cmp.Or(err, errors.New("it is null")))
	}
	from, asked := old, request
	if !old.takesOutages() || len(aside) > 0 && old["solver"] != nil && request.OutageChanges == "" { // The caller has not seen what was set aside, and cannot mean to end it.
		from, asked = nil, &pb.LoadAreaRequest{}
		_ = json.Unmarshal(aside, &from)
	}
	if !next.takesOutages() {
		setAside, _ = json.Marshal(document{"start": from["start"], recorded: from[recorded]})
	}
	file = request.Json
	for _, key := range []string{stated, recorded} {
		own, err := next.outages(key)
		if err != nil {
			return nil, nil, "", err
		}
		if carryOver(from, next, key, own, asked) {
			next[key], _ = json.Marshal(own) // Both were JSON a moment ago.
			file, _ = json.Marshal(next)
		}
	}
	before, after := old.describeOutages(), next.describeOutages()
	var lines []string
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
	return file, setAside, strings.Join(lines, "; "), nil
}

// keepsStated reports whether a file states no outages, and to load it would keep all that the file in force states.
func (h heldFile) keepsStated(source []byte) bool {
	var fields document
	next, _, _, err := keepOutages(h.file, h.aside, &pb.LoadAreaRequest{Json: source})
	if err != nil || json.Unmarshal(source, &fields) != nil || fields[stated] != nil {
		return false
	}
	kept := outagesIn(next, stated)
	for unit, outages := range outagesIn(h.file, stated) {
		if len(kept[unit]) < len(outages) {
			return false
		}
	}
	return true
}

// carryOver adds the old file's outages of one kind to the next file's own, and reports whether there were any to add.
// Only a caller who has read the file in force, and says that it changes the outages, can end a recorded one.
func carryOver(old, next document, key string, own outagesByUnit, request *pb.LoadAreaRequest) (added bool) {
	_, states := next[key]
	hasRead := request.Replaces != 0
	if !next.takesOutages() || hasRead && request.OutageChanges != "" || states && (hasRead || key == stated) {
		return false
	}
	units := next.equipment()
	var oldStart, nextStart string
	_, _ = json.Unmarshal(old["start"], &oldStart), json.Unmarshal(next["start"], &nextStart)
	earlier, _ := old.outages(key) // No run has used what cannot be read.
	for unit, outages := range earlier {
		if key == stated && units[unit] == nil { // A file can state outages of its own units only.
			continue
		}
		for _, o := range outages {
			// An outage by period must go on meaning the same hours in a file with another start.
			if _, byPeriod := o["from"].(float64); byPeriod && oldStart != "" && oldStart != nextStart && o["counted_from"] == nil {
				own[unit] = slices.DeleteFunc(own[unit], func(copied outage) bool { return copied.String() == o.String() })
				o["counted_from"] = oldStart
			}
			if !slices.ContainsFunc(own[unit], func(other outage) bool { return other.String() == o.String() }) {
				own[unit], added = append(own[unit], o), true
			}
		}
	}
	return added
}

// equipment returns all in the file that can have an outage, by name.
func (d document) equipment() map[string]json.RawMessage {
	var network document
	_ = json.Unmarshal(d["network"], &network)
	all := document{}
	for _, table := range []json.RawMessage{d["thermal_generators"], d["renewable_generators"], d["storage"], network["lines"]} {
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
				texts = append(texts, unit+" "+o.String())
			}
		}
	}
	return texts
}
