package areafiles

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gzipped"
)

// An outage or a measurement is a fact about the plant, and not about one file. It gets its time once, when it is
// loaded, and no later file moves or drops it. See journal/an-event-gets-its-time-once.md.
const (
	EventsKey = "events"
	// firstStartKey has the start of the study's first horizon with times. It dates what was loaded before that.
	firstStartKey = "first-start"
	// eventsField is added to a run's copy of the area's file. tieline/study/events.py reads it.
	eventsField = "x-events"
)

// events is what the gateway knows beyond the file in force.
type events struct {
	Units  gauges `json:"units,omitempty"`
	Stores gauges `json:"stores,omitempty"`
	// Ended has the outages that have been ended in a study without times.
	Ended     map[string][]endedPeriods `json:"ended,omitempty"`
	TakenBack map[string][]takenBack    `json:"taken_back,omitempty"`
	// DailyFrom has the first midnight of each unit's daily outages, if they came after a version with times.
	DailyFrom map[string]string `json:"daily_from,omitempty"`
	// Undated says that an outage in the file in force, or a measurement, counts from the first start.
	Undated bool `json:"undated,omitempty"`
	// Unstated is set by the migration of plans that have no accounts.
	Unstated *UnstatedLevels `json:"unstated,omitempty"`
	// FirstStart is only in a run's copy.
	FirstStart string `json:"first_start,omitempty"`
}

func ReadEvents(record []byte) (all events, err error) {
	text, err := gzipped.Decompress(record)
	if err == nil && len(text) > 0 {
		err = json.Unmarshal(text, &all)
	}
	return all, err
}

// record returns nil if there is nothing to remember.
func (all events) record() []byte {
	if text, _ := json.Marshal(all); string(text) != "{}" { // All of it was JSON a moment ago.
		return gzipped.Compress(text)
	}
	return nil
}

// MeasuredBetween reports whether a plan from a later period of a horizon would count a measurement that lay ahead of a
// plan from an earlier one. That plan then cannot stand in for it, although it was made on the same files.
func (all events) MeasuredBetween(horizon *pb.Brief, earlier, later int) bool {
	var h present
	if horizon.GetStartUnixMs() != 0 {
		h.Start, h.Period = time.UnixMilli(horizon.StartUnixMs), time.Duration(horizon.PeriodMs)*time.Millisecond
	}
	isBetween := func(m measurement) bool { return float64(earlier) < m.place(h) && m.place(h) <= float64(later)+0.5 }
	for _, table := range []gauges{all.Units, all.Stores} {
		for _, own := range table {
			if earlier < later && slices.ContainsFunc(own, isBetween) {
				return true
			}
		}
	}
	return false
}

// takeIn records what a file states that the one before did not, and says what has changed.
func (all *events) takeIn(ctx context.Context, s store.Store, now present, path string, before, file []byte) (changes []string, err error) {
	var old, next document
	_, _ = json.Unmarshal(before, &old), json.Unmarshal(file, &next) // There may be no old one, and the next has been read.
	all.Units, all.Stores = all.Units.unmarked(), all.Stores.unmarked()
	if err = checkInitialState(ctx, s, now, path, old, next); err == nil {
		changes, err = all.measure(now, path, old, next)
	}
	all.prune(now)
	all.Undated = next.hasUndatedOutage() || all.Units.hasUndated() || all.Stores.hasUndated()
	return changes, err
}

// withEvents adds the recorded events to a run's copy of the area's file.
func withEvents(fileGzip, record, firstStart []byte) ([]byte, error) {
	if len(record) == 0 || len(fileGzip) == 0 {
		return fileGzip, nil
	}
	all, recordErr := ReadEvents(record)
	file, err := gzipped.Decompress(fileGzip)
	if err = errors.Join(err, recordErr); err != nil || !takesEvents(file) {
		return fileGzip, err
	}
	if all.Undated {
		all.FirstStart = string(firstStart)
	}
	field, _ := json.Marshal(all) // It was JSON a moment ago.
	file = bytes.TrimSpace(file[:bytes.LastIndexByte(file, '}')])
	if !bytes.HasSuffix(file, []byte("{")) {
		file = append(file, ',')
	}
	file = slices.Concat(file, []byte(`"`+eventsField+`":`), field, []byte("}"))
	if compressed := gzipped.Compress(file); len(compressed) <= maxFileGzipBytes {
		return compressed, nil
	}
	return gzipped.CompressTightly(file), nil
}

// takesEvents spares most files the decoding.
func takesEvents(file []byte) bool {
	var fields document
	return !bytes.Contains(file, []byte(`"solver"`)) || json.Unmarshal(file, &fields) == nil && fields.takesOutages()
}
