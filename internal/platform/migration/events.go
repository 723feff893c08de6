package migration

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish/participant"
)

// measurementsKey had each store's latest measurement, and the one before it.
const measurementsKey = "measurements"

// dateEvents begins a gateway's record of events.
func dateEvents(ctx context.Context, s store.Store) error {
	var isDone bool
	var record []byte
	var installed uint64
	err := store.Read(ctx, s, store.Has("events", &isDone), store.Bytes(measurementsKey, &record), store.Count("installed", &installed))
	if err != nil || isDone {
		return err
	}
	var gauges map[string]struct{ Before, Latest *areafiles.EarlierLevel }
	readJSON(record, &gauges)
	levels := map[string][]areafiles.EarlierLevel{}
	for name, gauge := range gauges {
		for _, level := range []*areafiles.EarlierLevel{gauge.Before, gauge.Latest} {
			if level != nil {
				levels[name] = append(levels[name], *level)
			}
		}
	}
	unstated, unstatedErr := unstatedLevels(ctx, s, installed)
	start, err := firstStart(ctx, s, installed)
	if err = errors.Join(err, unstatedErr); err != nil {
		return err
	}
	entries, err := areafiles.FirstEvents(ctx, s, levels, unstated, start)
	if err != nil {
		return err
	}
	return write(ctx, s, store.Change{Put: entries, Delete: []store.Span{store.Key(measurementsKey)}})
}

// firstStart returns that of the oldest version with times whose files are still kept. Earlier releases took an undated
// outage to have begun once the horizon had rolled, so an older one would date it no differently.
func firstStart(ctx context.Context, s store.Store, installed uint64) (time.Time, error) {
	for number := max(installed, participant.RunsKept) - participant.RunsKept + 1; number <= installed; number++ {
		sources, err := keptSources(ctx, s, number)
		if err != nil {
			return time.Time{}, err
		}
		if ms := sources.GetBrief().GetStartUnixMs(); ms != 0 {
			return time.UnixMilli(ms), nil
		}
	}
	return time.Time{}, nil
}

// unstatedLevels returns nil unless the latest plan has stores and no accounts. Such a plan does not say where it has counted
// a measurement, so a store that any version of its horizon had one for must be measured again.
func unstatedLevels(ctx context.Context, s store.Store, installed uint64) (*areafiles.UnstatedLevels, error) {
	var latest *records.Prepared
	var file []byte
	if err := store.Read(ctx, s, store.One(numbered("plan", installed), &latest), store.Bytes("area", &file)); err != nil {
		return nil, err
	}
	var plan struct {
		Storage map[string]struct{}
		Initial struct {
			Accounts map[string]struct{} `json:"x-accounts"`
		}
	}
	if readJSON(latest.GetPlanGzip(), &plan); len(plan.Storage) == 0 || len(plan.Initial.Accounts) > 0 {
		return nil, nil
	}
	last, err := keptSources(ctx, s, installed)
	files := [][]byte{file}
	for number, sources := installed, last; err == nil && sources != nil; number-- {
		brief := sources.GetBrief()
		if brief.GetStartUnixMs() != last.GetBrief().GetStartUnixMs() {
			break
		}
		if files = append(files, sources.AreaGzip, sources.PatchGzip); brief.GetFromPeriod() == 0 && brief.GetBackToVersion() == 0 {
			break // It has kept no period of an earlier version.
		}
		sources, err = keptSources(ctx, s, number-1)
	}
	measured := map[string]bool{}
	for _, each := range files {
		var fields struct {
			Storage map[string]struct{ Measured *struct{} }
		}
		readJSON(each, &fields)
		for name, store := range fields.Storage {
			if store.Measured != nil {
				measured[name] = true
			}
		}
	}
	return &areafiles.UnstatedLevels{Version: installed, FromPeriod: last.GetBrief().GetFromPeriod(), Stores: slices.Sorted(maps.Keys(measured))}, err
}

func keptSources(ctx context.Context, s store.Store, number uint64) (sources *records.Inputs, err error) {
	err = store.Read(ctx, s, store.One(numbered("sources", number), &sources))
	return sources, err
}

// readJSON takes what it can from a compressed document, since no run has used one that cannot be read.
func readJSON(compressed []byte, into any) {
	if reader, err := gzip.NewReader(bytes.NewReader(compressed)); err == nil {
		text, _ := io.ReadAll(reader)
		_ = json.Unmarshal(text, into)
	}
}
