package migration

import (
	"context"
	"errors"
	"time"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/coordinator/gridrules"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// What was stated by period before a study had times counts from its first horizon with times.

const firstStartKey = "first-start"

// firstStart returns the start of that horizon, or zero if there is none. The upgrade does not wait for the archive: without
// it, this is the earliest start that could be read, and may not be the first.
func firstStart(ctx context.Context, a archive.Archive, latest uint64) (start time.Time, isFirst bool, err error) {
	isFirst = true
	for low, high := uint64(1), latest+1; low < high; { // A study never loses its times.
		number := low + (high-low)/2
		var version *pb.Version
		for next := number; err == nil && version.GetKey() == nil && next < high; next++ { // A void one has no horizon.
			err = store.Read(ctx, a, store.One(numbered("version", next), &version))
		}
		switch found := publish.StartOf(version.GetKey()); {
		case errors.Is(err, archive.ErrUnreadable):
			low, isFirst, err = number+1, false, nil
		case err != nil:
			return start, false, err
		case version.GetKey() == nil:
			high = number
		case found == nil || version.Absent:
			low, isFirst = number+1, true
		default:
			high, start = number, found.AsTime()
		}
	}
	return start, isFirst, nil
}

// correctFirstStart is for a gateway that came to format 8 with the oldest of its last 200 versions in the place of the first.
func correctFirstStart(ctx context.Context, a archive.Archive) error {
	var stored []byte
	var installed uint64
	if err := store.Read(ctx, a.Store, store.Bytes(firstStartKey, &stored), store.Count(publish.InstalledKey, &installed)); err != nil || stored == nil {
		return err
	}
	start, _, err := firstStart(ctx, a, installed)
	if noted, _ := time.Parse(time.RFC3339Nano, string(stored)); err != nil || start.IsZero() || !start.Before(noted) {
		return err
	}
	return write(ctx, a.Store, store.Change{Put: []store.Entry{{Key: firstStartKey, Value: []byte(start.UTC().Format(time.RFC3339Nano))}}})
}

// dateTieOutages is for those that format 8 left without a date, so that they closed their ties again every day.
func dateTieOutages(ctx context.Context, a archive.Archive) error {
	var grid *pb.Grid
	if err := store.Read(ctx, a.Store, store.One(gridKey, &grid)); err != nil || !gridrules.HasUndatedOutage(grid) {
		return err
	}
	latest, err := ledger.Ledger{Store: a.Store}.Latest(ctx)
	if err != nil {
		return err
	}
	start, _, err := firstStart(ctx, a, latest)
	if start.IsZero() && grid.Start != nil {
		start = grid.Start.AsTime()
	}
	if err != nil || start.IsZero() {
		return err
	}
	gridrules.DateOutages(grid, start)
	return write(ctx, a.Store, store.Change{Put: []store.Entry{store.Record(gridKey, grid)}})
}
