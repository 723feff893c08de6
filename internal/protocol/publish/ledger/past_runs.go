package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// These keys serve only the page and the commands that show past runs. No decision reads them.
const (
	// refusedPrefix marks each run that was meant to publish and did not, so that no number of
	// what-ifs can hide it.
	refusedPrefix = "refused/"
	// evaluatedPrefix has the grid and prices of the last whatIfsDetailed what-ifs.
	evaluatedPrefix = "evaluated/"
	whatIfsDetailed = 200

	refusalsShown, whatIfsShown = 10, 20
)

// Overview reads the open runs, and the last few that ended without a version.
func (l Ledger) Overview(ctx context.Context) (*pb.GetOverviewResponse, error) {
	overview := &pb.GetOverviewResponse{}
	var open, refused, spent []string
	var numbers numbering
	err := store.Read(ctx, l.Store, numbers.with(
		store.Names(OpenPrefix, &open), store.Has(publish.UnconfirmedKey, &overview.FilesUnconfirmed),
		store.LastNames(refusedPrefix, refusalsShown, &refused), store.LastNames(SpentPrefix, whatIfsShown, &spent))...)
	if err != nil {
		return nil, err
	}
	overview.LatestVersion = numbers.published()
	runs, err := l.summaries(ctx, slices.Compact(slices.Sorted(slices.Values(slices.Concat(open, refused, spent)))))
	for _, run := range runs {
		switch {
		case run == nil: // It has just been pruned.
		case run.Outcome == pb.Run_OUTCOME_UNSPECIFIED:
			overview.OpenRuns = append(overview.OpenRuns, run)
		case run.Request.WhatIf:
			overview.WhatIfs = slices.Insert(overview.WhatIfs, 0, run)
		case run.Outcome == pb.Run_OUTCOME_REFUSED:
			overview.Refusals = slices.Insert(overview.Refusals, 0, run)
		}
		overview.LatestVersion = max(overview.LatestVersion, run.GetLatestVersion())
	}
	return overview, err
}

// Committed reads the runs that made the last versions below a number, newest first. 0 is above all.
func (l Ledger) Committed(ctx context.Context, before uint64, limit int) ([]*pb.Run, error) {
	newest, err := l.Latest(ctx)
	if err != nil {
		return nil, err
	}
	if before > 0 {
		newest = min(newest, before-1)
	}
	versions, err := l.listable(ctx, newest, limit)
	if err != nil {
		return nil, err
	}
	ids := make([]string, len(versions))
	for i, version := range versions {
		ids[i] = version.Key.GetRun()
	}
	runs, err := l.summaries(ctx, ids)
	for i, run := range runs {
		runs[i] = maker(versions[i], run)
	}
	return runs, err
}

// listable reads the last versions up to a number, without their flows. It reads on past void numbers, since callers take an empty page for the end.
// A version that is lost for good ends the page, and fails one that would be empty: callers would take it for void.
func (l Ledger) listable(ctx context.Context, newest uint64, limit int) (found []*pb.Version, _ error) {
	for batch, singly := min(limit, wholeRecordsPerRead), false; newest > 0 && len(found) < limit; {
		versions := make([]*pb.Version, min(newest, uint64(batch)))
		queries := make([]store.Query, len(versions))
		for i := range versions {
			queries[i] = store.One(publish.VersionKey(newest-uint64(i)), &versions[i])
		}
		err := store.Read(ctx, l.Store, queries...)
		switch lost := errors.Is(err, archive.ErrGivenUp); {
		case lost && len(versions) > 1:
			batch, singly = 1, true // Those above the lost one can still be read.
			continue
		case lost && len(found) > 0:
			return found, nil
		case err != nil:
			return nil, err
		}
		newest -= uint64(len(versions))
		versions = slices.DeleteFunc(versions, func(version *pb.Version) bool {
			return version == nil || version.Void || publish.RepeatsNothing(version)
		})
		for _, version := range versions {
			found = append(found, &pb.Version{Number: version.Number, Key: version.Key, Origin: version.Origin, Certificate: version.Certificate})
		}
		if !singly && len(versions) == 0 {
			batch = archive.VoidsPerRead
		} else if !singly {
			batch = min(limit-len(found), wholeRecordsPerRead)
		}
	}
	return found[:min(len(found), limit)], nil
}

// maker returns the run that committed a version, or a stand-in if a restore made the version.
func maker(version *pb.Version, run *pb.Run) *pb.Run {
	if run.GetVersion() != version.Number {
		return publish.RunOfVersion(version)
	}
	return run
}

// VersionDetail reads all that is public about a version.
func (l Ledger) VersionDetail(ctx context.Context, number uint64) (*pb.GetDetailResponse, error) {
	base, err := l.Base(ctx, number)
	if err != nil {
		return nil, err
	}
	if base.Version.Number == 0 || base.Version.Void || publish.RepeatsNothing(base.Version) {
		return nil, fmt.Errorf("version %d: %w", number, publish.ErrNotFound)
	}
	var record *records.Run
	if err := store.Read(ctx, l.Store, store.One(publish.RunPrefix+base.Version.Key.GetRun(), &record)); err != nil {
		return nil, err
	}
	return detail(maker(base.Version, record.GetRun()), publish.WithoutTails(base.Version.Flows), base.Basis), nil
}

// RunDetail reads all that is public about a run.
func (l Ledger) RunDetail(ctx context.Context, id string) (*pb.GetDetailResponse, error) {
	run, err := l.Run(ctx, id)
	if err != nil {
		return nil, err
	}
	key := evaluatedPrefix + id
	if run.Version != 0 {
		key = publish.BasisKey(run.Version)
	}
	var basis *records.Basis
	if err := store.Read(ctx, l.Store, store.One(key, &basis)); err != nil {
		return nil, err
	}
	return detail(run, run.Flows, basis), nil
}

func detail(run *pb.Run, flows []*pb.Flow, basis *records.Basis) *pb.GetDetailResponse {
	run.Flows, run.ShadowPrices = nil, basis.GetShadowPrices()
	// A repeat may have its original's whole basis.
	unsealed := run.NoGapBound == publish.LostInRestore && len(basis.GetPrices())+len(basis.GetGrid().GetLimits()) == 0
	found := &pb.GetDetailResponse{
		Run: run, Grid: basis.GetGrid(), Flows: flows, Prices: publish.PricesOf(flows, basis), PhysicalFlows: basis.GetPhysicalFlows(),
		LimitsLost: basis.GetLimitsLost() || unsealed,
	}
	nameLostFields(found, basis)
	return found
}

// pruneDetails forgets the grids and prices of old what-ifs.
func (l Ledger) pruneDetails(ctx context.Context) error {
	var ids []string
	if err := store.Read(ctx, l.Store, store.Names(evaluatedPrefix, &ids)); err != nil {
		return err
	}
	for old := range slices.Chunk(ids[:max(0, len(ids)-whatIfsDetailed)], runsPerRead) {
		var change store.Change
		for _, id := range old {
			change.Delete = append(change.Delete, store.Key(evaluatedPrefix+id))
		}
		if _, err := l.Store.Write(ctx, change); err != nil {
			return err
		}
	}
	return nil
}
