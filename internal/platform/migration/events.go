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
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/participant"
)

// measurementsKey had each store's latest measurement, and the one before it.
const measurementsKey = "measurements"

// dateEvents begins a gateway's record of events.
func dateEvents(ctx context.Context, a archive.Archive) error {
	s := a.Store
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
	start, err := startOfUndated(ctx, a, installed)
	if err = errors.Join(err, unstatedErr); err != nil {
		return err
	}
	entries, err := areafiles.FirstEvents(ctx, s, levels, unstated, start)
	if err != nil {
		return err
	}
	return write(ctx, s, store.Change{Put: entries, Delete: []store.Span{store.Key(measurementsKey)}})
}

// startOfUndated returns the first start. If that cannot be read, it goes by the earlier releases, which took an undated
// outage to have begun once the horizon had rolled.
func startOfUndated(ctx context.Context, a archive.Archive, installed uint64) (time.Time, error) {
	start, isFirst, err := firstStart(ctx, a, installed)
	if err != nil || isFirst || start.IsZero() {
		return start, err
	}
	var latest *records.Prepared
	var plan struct{ Initial struct{ Carried bool } }
	err = store.Read(ctx, a.Store, store.One(numbered("plan", installed), &latest))
	if readJSON(latest.GetPlanGzip(), &plan); plan.Initial.Carried {
		start = start.AddDate(-1, 0, 0)
	}
	return start, err
}

// withdrawImpossibleLevels is for those that format 7 recorded without a check, and that its workers passed over.
func withdrawImpossibleLevels(ctx context.Context, a archive.Archive) error {
	entries, err := areafiles.WithoutImpossibleLevels(ctx, a.Store)
	if err != nil {
		return err
	}
	return write(ctx, a.Store, store.Change{Put: entries})
}

// keepVoteOnItsFiles has a standing vote of format 7 name its files as runs now get them, with the record of events.
// Otherwise the area would take them for revised.
func keepVoteOnItsFiles(ctx context.Context, a archive.Archive) error {
	var own *records.StandingPlan
	if err := store.Read(ctx, a.Store, store.One(participant.StandingPlanKey, &own)); err != nil || own == nil {
		return err
	}
	var today records.Inputs
	var then *records.Inputs
	var hasReplans bool
	err := areafiles.ReadFiles(ctx, a.Store, own.Brief.GetScenario(), &today, store.Count(areafiles.RevisionKey, &today.Revision),
		store.One(numbered("sources", own.Vote.GetVersion()), &then), store.Has(absence.ReplansKey(own), &hasReplans))
	if err != nil || hasReplans || then == nil || !bytes.Equal(own.Files, areafiles.FilesDigest(then)) || !areafiles.SameFiles(then, &today) {
		return err
	}
	own.Files = areafiles.FilesDigest(&today)
	return write(ctx, a.Store, store.Change{Put: []store.Entry{store.Record(participant.StandingPlanKey, own)}})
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
