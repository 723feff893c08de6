package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/publish"
)

// runsSearchedFirst reaches past the what-ifs of several slots.
const runsSearchedFirst = 200

// Changes says what has happened in an area that its plan of the latest version does not take into account.
func Changes(ctx context.Context, area publish.Area) (*pb.GetChangesResponse, error) {
	answered, err := answeredSinceInstalled(ctx, area)
	if err != nil {
		return nil, err
	}
	ended, err := endedPublishing(ctx, area.Store, answered) // before the version is read, which one of them may have made
	if err != nil {
		return nil, err
	}
	schedule, _, err := area.InForce(ctx)
	if err != nil {
		return nil, err
	}
	published, err := area.NewestPublishedRun(ctx, schedule.Version)
	changes := &pb.GetChangesResponse{
		Version:     schedule.Version,
		RefusedRuns: slices.DeleteFunc(ended, func(run *pb.AnsweredRun) bool { return run.Run <= published }),
	}
	if err != nil || schedule.Version == 0 || schedule.Absent {
		return changes, err
	}
	sources, err := area.Sources(ctx, schedule.Version, "")
	if err != nil && !errors.Is(err, publish.ErrNotFound) {
		return nil, err
	}
	var inForce records.Inputs
	if err := readFiles(ctx, area.Store, sources.GetBrief().GetScenario(), &inForce, store.Count(revisionKey, &inForce.Revision)); err != nil {
		return nil, err
	}
	if sources != nil {
		changes.FilesChanged = !bytes.Equal(sources.AreaGzip, inForce.AreaGzip) || !bytes.Equal(sources.PatchGzip, inForce.PatchGzip)
	} else if i := slices.IndexFunc(answered, func(run *pb.AnsweredRun) bool { return run.Run == published }); i >= 0 {
		changes.FilesChanged = answered[i].AreaRevision != inForce.Revision // The files were too large to keep.
	} else {
		changes.Incomparable = "the gateway no longer has the files on which it was planned"
	}
	if changes.FilesChanged {
		changes.Files = hex.EncodeToString(filesDigest(&inForce))
	}
	file, err := decompress(inForce.AreaGzip)
	h := horizonOf(schedule, sources.GetBrief())
	changes.UnitOutages = unitOutages(file, h)
	if !changes.FilesChanged && changes.Incomparable == "" {
		changes.PlannedUnitOutages = changes.UnitOutages
	} else if sources != nil && err == nil {
		file, err = decompress(sources.AreaGzip)
		changes.PlannedUnitOutages = unitOutages(file, h)
	}
	return changes, err
}

// UseFilesInForce replaces the files in a plan's inputs with those that Changes has named.
func UseFilesInForce(ctx context.Context, s store.Store, inputs *pb.GetInputsResponse, name string) error {
	var inForce records.Inputs
	err := readFiles(ctx, s, inputs.Brief.GetScenario(), &inForce)
	if err == nil && hex.EncodeToString(filesDigest(&inForce)) != name {
		return fmt.Errorf("the files have changed again, so these are %w", publish.ErrNotFound)
	}
	if err == nil {
		inputs.AreaJson, err = decompress(inForce.AreaGzip)
	}
	if err == nil {
		inputs.PatchJson, err = decompress(inForce.PatchGzip)
	}
	return err
}

// answeredSinceInstalled lists the answered runs back to that of the installed version at least, however many came after it.
func answeredSinceInstalled(ctx context.Context, area publish.Area) ([]*pb.AnsweredRun, error) {
	installed, err := area.Installed(ctx)
	if err != nil {
		return nil, err
	}
	published, err := area.NewestPublishedRun(ctx, installed)
	if err != nil {
		return nil, err
	}
	isNoLater := func(run *pb.AnsweredRun) bool { return !run.WhatIf && run.Run <= published }
	for limit := runsSearchedFirst; ; limit *= 4 {
		runs, err := acceptance.List(ctx, area.Store, uint32(limit))
		if err != nil || len(runs) < limit || slices.ContainsFunc(runs, isNoLater) {
			return runs, err
		}
	}
}

// endedPublishing returns those of the runs that were to publish, and whose end the area has heard of.
func endedPublishing(ctx context.Context, s store.Store, runs []*pb.AnsweredRun) (ended []*pb.AnsweredRun, err error) {
	runs = slices.DeleteFunc(slices.Clone(runs), (*pb.AnsweredRun).GetWhatIf)
	open, queries := make([]bool, len(runs)), make([]store.Query, len(runs))
	for i, run := range runs {
		queries[i] = store.Has(publish.Joined(run.Run).Key, &open[i])
	}
	err = store.Read(ctx, s, queries...)
	for i, run := range runs {
		if !open[i] {
			ended = append(ended, run)
		}
	}
	return ended, err
}

// horizonOf takes the number of periods from the flows if the brief is lost.
func horizonOf(schedule *pb.Schedule, brief *pb.Brief) publish.Horizon {
	grid := &pb.Grid{Periods: brief.GetPeriods(), PeriodMinutes: schedule.PeriodMinutes}
	for _, flow := range schedule.Flows {
		grid.Periods = uint32(len(flow.Mw))
	}
	return publish.HorizonOf(grid, schedule.Start)
}

// unitOutages lists the outages in an area's file that touch a horizon. What cannot be read is left out, since a run
// will refuse it.
func unitOutages(file []byte, h publish.Horizon) (listed []*pb.GetChangesResponse_UnitOutage) {
	var d document
	var known events
	_ = json.Unmarshal(file, &d)
	_ = json.Unmarshal(d[eventsField], &known)
	start := timeOf(d.text("start"))
	for _, key := range []string{stated, recorded} {
		all, _ := d.outages(key)
		delete(all, forgotten)
		for _, unit := range slices.Sorted(maps.Keys(all)) {
			for _, o := range all[unit] {
				origin := start
				if o[daily] == true {
					origin = time.Time{}
				} else if start.IsZero() && o.awaitsDate(key) && known.FirstStart != "" {
					origin = timeOf(midnight(timeOf(known.FirstStart)))
				}
				for _, span := range o.spans(h, origin) {
					listed = append(listed, &pb.GetChangesResponse_UnitOutage{Unit: unit, FromPeriod: uint32(span[0]), UntilPeriod: uint32(span[1])})
				}
			}
		}
	}
	return listed
}

// spans returns the periods of a horizon in which an outage lies. Periods with no date count from midnight, and recur
// with the file's series.
func (o outage) spans(h publish.Horizon, fileStart time.Time) (spans [][2]int) {
	const day = 24 * time.Hour
	midnight, days := h.Start.Truncate(day), (time.Duration(h.Periods)*h.Period+day-1)/day
	for _, begins := range []time.Time{midnight, midnight.Add(days * day)} {
		from, until := o.periods(h, cmp.Or(timeOf(o["counted_from"]), fileStart, begins))
		if from < until && (len(spans) == 0 || spans[0][1] < until) {
			spans = append(spans, [2]int{from, until})
		}
	}
	return spans
}

// periods returns the first period of a horizon that an outage touches, and the one after the last.
func (o outage) periods(h publish.Horizon, origin time.Time) (from, until int) {
	place := func(moment any, touches time.Duration) int {
		period, numbered := moment.(float64)
		switch {
		case numbered && !h.Timed():
			return int(period)
		case numbered:
			return h.PeriodAt(origin) + int(period)
		case h.Timed() && !timeOf(moment).IsZero():
			return h.PeriodAt(timeOf(moment).Add(-touches))
		}
		return h.Periods
	}
	return max(0, place(o["from"], h.Period-time.Nanosecond)), min(h.Periods, place(o["until"], 0))
}
