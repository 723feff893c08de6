package areafiles

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"time"

	"tieline/internal/host/store"
	"tieline/internal/protocol/gzipped"
)

// Package migration makes the record of events from what earlier formats kept.

// EarlierLevel is a store's measurement from a record of an earlier format. At is a time, or a period from CountedFrom.
type EarlierLevel struct {
	At          any     `json:"at"`
	LevelMWh    float64 `json:"level_mwh"`
	CountedFrom string  `json:"counted_from"`
}

// FirstEvents returns what must be stored to begin the record, with the file in force and these earlier measurements.
func FirstEvents(ctx context.Context, s store.Store, levels map[string][]EarlierLevel, unstated *UnstatedLevels, firstStart time.Time) ([]store.Entry, error) {
	held, err := readHeld(ctx, s)
	if err != nil {
		return nil, err
	}
	now, err := readPresent(ctx, s)
	if err != nil {
		return nil, err
	}
	var file document
	_ = json.Unmarshal(held.file, &file) // There may be none.
	all := events{Stores: gauges{}, Unstated: unstated}
	for _, said := range statementsOf(file) {
		if said.isStore && said.measured != nil {
			all.Stores.add(said.name, said.dated(now))
		}
	}
	for name, own := range levels {
		for _, level := range own {
			m := measurement{Measured: map[string]any{"at": level.At, "level_mwh": level.LevelMWh}, CountedFrom: level.CountedFrom}
			all.Stores.add(name, m)
		}
	}
	all.Undated = file.hasUndatedOutage() || all.Stores.hasUndated()
	entries := []store.Entry{{Key: EventsKey, Value: all.record()}}
	if !firstStart.IsZero() {
		entries = append(entries, store.Entry{Key: firstStartKey, Value: []byte(timeText(firstStart))})
	}
	return entries, nil
}

// WithoutImpossibleLevels returns what must be stored to withdraw the levels that were recorded without a check. One that
// has been checked fitted the revision that stated it, although the capacity may have been cut since.
func WithoutImpossibleLevels(ctx context.Context, s store.Store) ([]store.Entry, error) {
	held, err := readHeld(ctx, s)
	all, readErr := ReadEvents(held.events)
	if err = errors.Join(err, readErr); err != nil {
		return nil, err
	}
	var suspects []statement
	var recorded []*measurement
	var file struct{ Storage map[string]document } // Only that format had such a record.
	_ = json.Unmarshal(held.file, &file)
	for name, own := range all.Stores {
		for i, m := range own {
			said := statement{name: name, field: "level_mwh", isStore: true, measured: m.Measured, most: mostOf(file.Storage[name], true)}
			if file.Storage[name] != nil && !m.Withdrawn && said.checkPossible() != nil {
				suspects, recorded = append(suspects, said), append(recorded, &own[i])
			}
		}
	}
	for revision := held.revision; len(suspects) > 0 && revision > 0 && held.revision-revision <= RevisionsKept; revision-- {
		var fileGzip []byte
		if err := store.Read(ctx, s, store.Bytes(replacedKey(revision), &fileGzip)); err != nil {
			return nil, err
		}
		var earlier document
		text, _ := gzipped.Decompress(fileGzip)
		_ = json.Unmarshal(text, &earlier) // Only those of format 8 are kept.
		for _, said := range statementsOf(earlier) {
			i := slices.IndexFunc(suspects, func(other statement) bool {
				return other.name == said.name && reflect.DeepEqual(other.measured, said.measured)
			})
			if i >= 0 && said.checkPossible() == nil {
				suspects, recorded = slices.Delete(suspects, i, i+1), slices.Delete(recorded, i, i+1)
			}
		}
	}
	for _, m := range recorded {
		m.Withdrawn = true
	}
	if len(recorded) == 0 {
		return nil, nil
	}
	return []store.Entry{{Key: EventsKey, Value: all.record()}}, nil
}
