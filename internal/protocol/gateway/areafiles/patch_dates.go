package areafiles

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"tieline/internal/host/store"
	"tieline/internal/protocol/folder"
	"tieline/internal/protocol/gzipped"
)

// patchDatesPrefix has the dates that the outages in each scenario's patch got as it was loaded. They are kept beside
// the patch, since a load compares that with the folder's. An outage that has none counts from the study's first start.
const patchDatesPrefix = "patch-dates/"

// patchDates has each outage's `counted_from`, by its name.
type patchDates map[string]any

// patchOutage is one that awaits a date, once its patch has been applied to the file.
type patchOutage struct {
	key, unit string
	from      any
	given     map[string]any // as the patch has it
}

func (o patchOutage) name() string { return fmt.Sprintf("%s/%s/%v", o.key, o.unit, o.given["from"]) }

// readPatch is a patch with its outages decoded. What cannot be read is left for a run to refuse.
type readPatch struct {
	file, fields document
	outages      map[string]map[string]any // by kind and unit
	undated      []patchOutage
}

func mayHaveOutages(patch []byte) bool { return bytes.Contains(patch, []byte(`outages"`)) }

func readOutagesOf(patch, file []byte) (p readPatch) {
	if !mayHaveOutages(patch) {
		return p
	}
	_, _ = json.Unmarshal(patch, &p.fields), json.Unmarshal(file, &p.file)
	whole := document{}
	maps.Copy(whole, p.file)
	maps.Copy(whole, p.fields)
	if whole.text("start") != "" || !whole.takesOutages() {
		return p
	}
	p.outages = map[string]map[string]any{}
	for _, key := range []string{stated, recorded} {
		var inPatch, inFile map[string]any
		if _, _ = json.Unmarshal(p.fields[key], &inPatch), json.Unmarshal(p.file[key], &inFile); inPatch != nil {
			p.outages[key] = inPatch
		}
		for unit, own := range inPatch {
			list, isList := own.([]any)
			var single map[string]any
			if !isList { // Only a single outage is merged with the file's.
				list = []any{own}
				single, _ = inFile[unit].(map[string]any)
			}
			for _, each := range list {
				given, _ := each.(map[string]any)
				merged := outage{}
				maps.Copy(merged, single)
				maps.Copy(merged, given)
				isForAnyDay := merged["from"] == 0.0 && merged["until"] == nil
				if given != nil && merged.awaitsDate(key) && !isForAnyDay {
					p.undated = append(p.undated, patchOutage{key, unit, merged["from"], given})
				}
			}
		}
	}
	return p
}

// datePatch adds the dates of a scenario's next patch to the change that stores it, or deletes it if it is empty. It is
// for nextFile, or else for the file in force. An outage that it repeats from the last patch or the file keeps its time.
func datePatch(ctx context.Context, s store.Store, scenario string, patch, nextFile []byte, change *store.Change) error {
	key, dates := patchDatesPrefix+scenario, patchDates{}
	if mayHaveOutages(patch) {
		var last, record []byte
		var hasMoved bool
		held, err := readHeld(ctx, s, store.Bytes(patchPrefix+scenario, &last), store.Bytes(key, &record), store.Has(folder.FormerStartKey(scenario), &hasMoved))
		if err == nil {
			last, err = resolve(ctx, s, last)
		}
		if err == nil {
			last, err = gzipped.Decompress(last)
		}
		if err != nil {
			return err
		}
		now, err := readPresent(ctx, s)
		if err != nil {
			return err
		}
		if nextFile == nil {
			nextFile = held.file
		}
		var lastDates patchDates
		_ = json.Unmarshal(record, &lastDates) // There may be none.
		next, before := readOutagesOf(patch, nextFile), readOutagesOf(last, held.file).undated
		for _, o := range next.undated {
			dated := outage{"from": o.from}
			if !hasMoved && slices.ContainsFunc(before, func(was patchOutage) bool { return was.name() == o.name() }) {
				dated["counted_from"] = lastDates[o.name()]
			} else if own, _ := next.file.outages(o.key); next.file.text("start") != "" && own.begins(o.unit, o.from) {
				dated["counted_from"] = next.file.text("start") // The patch removes that start.
			} else {
				dateNew(next.file, nil, o.key, outagesByUnit{o.unit: {dated}}, now)
			}
			if origin := dated["counted_from"]; origin != nil {
				dates[o.name()] = origin
			}
		}
	}
	if len(dates) == 0 {
		change.Delete = append(change.Delete, store.Key(key))
		return nil
	}
	record, err := json.Marshal(dates)
	change.Put = append(change.Put, store.Entry{Key: key, Value: record})
	return err
}

func (all outagesByUnit) begins(unit string, period any) bool {
	return slices.ContainsFunc(all[unit], func(o outage) bool { return o["from"] == period })
}

// withDates gives its outages their dates in a run's copy of a patch.
func withDates(patchGzip, fileGzip, record, firstStart []byte) ([]byte, error) {
	patch, err := gzipped.Decompress(patchGzip)
	if err != nil || !mayHaveOutages(patch) || len(record)+len(firstStart) == 0 {
		return patchGzip, err
	}
	file, err := gzipped.Decompress(fileGzip)
	p := readOutagesOf(patch, file)
	if err != nil || len(p.undated) == 0 {
		return patchGzip, err
	}
	var dates patchDates
	_ = json.Unmarshal(record, &dates) // There may be none.
	for _, o := range p.undated {
		if origin := dates[o.name()]; origin != nil {
			o.given["counted_from"] = origin
		} else if len(firstStart) > 0 {
			o.given["counted_from"] = midnight(timeOf(string(firstStart)))
		}
	}
	for key, own := range p.outages {
		p.fields[key], _ = json.Marshal(own) // They were JSON a moment ago.
	}
	patch, err = json.Marshal(p.fields)
	return gzipped.Compress(patch), err
}
