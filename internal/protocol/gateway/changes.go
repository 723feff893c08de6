package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/absence"
	"tieline/internal/protocol/acceptance"
	"tieline/internal/protocol/gateway/areafiles"
	"tieline/internal/protocol/gzipped"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// runsSearchedFirst reaches past the what-ifs of several slots.
const runsSearchedFirst = 200

// Changes says what has happened in an area that its plan of the latest version does not take into account.
func Changes(ctx context.Context, area participant.Area) (*pb.GetChangesResponse, error) {
	answered, err := answeredSinceInstalled(ctx, area)
	if err != nil {
		return nil, err
	}
	ended, err := endedPublishing(ctx, area.Store, answered) // before the version is read, which one of them may have made
	if err != nil {
		return nil, err
	}
	schedule, _, err := absence.InForce(ctx, area)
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
	if err := areafiles.ReadFiles(ctx, area.Store, sources.GetBrief().GetScenario(), &inForce, store.Count(areafiles.RevisionKey, &inForce.Revision)); err != nil {
		return nil, err
	}
	if sources != nil {
		changes.FilesChanged = !areafiles.SameFiles(sources, &inForce)
	} else if i := slices.IndexFunc(answered, func(run *pb.AnsweredRun) bool { return run.Run == published }); i >= 0 {
		changes.FilesChanged = answered[i].AreaRevision != inForce.Revision // The files were too large to keep.
	} else {
		changes.Incomparable = "the gateway no longer has the files on which it was planned"
	}
	if changes.FilesChanged {
		changes.Files = hex.EncodeToString(areafiles.FilesDigest(&inForce))
	}
	file, err := gzipped.Decompress(inForce.AreaGzip)
	h := areafiles.HorizonOf(schedule, sources.GetBrief())
	changes.UnitOutages = areafiles.UnitOutages(file, h)
	if !changes.FilesChanged && changes.Incomparable == "" {
		changes.PlannedUnitOutages = changes.UnitOutages
	} else if sources != nil && err == nil {
		file, err = gzipped.Decompress(sources.AreaGzip)
		changes.PlannedUnitOutages = areafiles.UnitOutages(file, h)
	}
	return changes, err
}

// UseFilesInForce replaces the files in a plan's inputs with those that Changes has named.
func UseFilesInForce(ctx context.Context, s store.Store, inputs *pb.GetInputsResponse, name string) error {
	var inForce records.Inputs
	err := areafiles.ReadFiles(ctx, s, inputs.Brief.GetScenario(), &inForce)
	if err == nil && hex.EncodeToString(areafiles.FilesDigest(&inForce)) != name {
		return fmt.Errorf("the files have changed again, so these are %w", publish.ErrNotFound)
	}
	if err == nil {
		inputs.AreaJson, err = gzipped.Decompress(inForce.AreaGzip)
	}
	if err == nil {
		inputs.PatchJson, err = gzipped.Decompress(inForce.PatchGzip)
	}
	return err
}

// answeredSinceInstalled lists the answered runs back to that of the installed version at least, however many came after it.
func answeredSinceInstalled(ctx context.Context, area participant.Area) ([]*pb.AnsweredRun, error) {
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
		queries[i] = store.Has(participant.Joined(run.Run).Key, &open[i])
	}
	err = store.Read(ctx, s, queries...)
	for i, run := range runs {
		if !open[i] {
			ended = append(ended, run)
		}
	}
	return ended, err
}
