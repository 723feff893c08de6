package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// ErrCarriedArchived comes with a version that is complete but for that record. Nearly every run can do without it.
var ErrCarriedArchived = errors.New("the flows before the horizon are only in the archive, which cannot be read")

// Continuable reads a version for a run to continue. If it has no record of the period before its horizon, as when
// a restore has rebuilt it, that is found in the versions that it continued.
func (l Ledger) Continuable(ctx context.Context, number uint64) (publish.Base, error) {
	base, err := l.Base(ctx, number)
	if err != nil || !base.LacksCarried() {
		return base, err
	}
	carried, err := l.findCarried(ctx, base)
	if err != nil && l.isArchiving(ctx) {
		return base, fmt.Errorf("version %d: %w: %w", base.Version.Number, ErrCarriedArchived, err)
	}
	if err != nil {
		return base, fmt.Errorf("the flows before the horizon of version %d: %w", base.Version.Number, err)
	}
	base.Basis = proto.CloneOf(base.Basis)
	base.Basis.Carried = carried
	return base, nil
}

// KeptCarried returns the records that the coordinator completes before a version leaves its store, since they may be
// found only through that version. Every later version leads back to the next one, unless a run went back further.
func KeptCarried(ctx context.Context, a archive.Archive, leaving, latest uint64) (entries []store.Entry) {
	if a.Area != "" {
		return nil
	}
	ledger := Ledger{Store: a}
	for _, number := range slices.Compact([]uint64{leaving + 1, latest}) {
		base, err := ledger.Base(ctx, number)
		if err != nil || !base.LacksCarried() {
			continue
		}
		// An older file that is damaged must not stop the archiving.
		if base.Basis.Carried, err = ledger.findCarried(ctx, base); err == nil {
			entries = append(entries, store.Record(publish.BasisKey(number), base.Basis))
		}
	}
	return entries
}

func (l Ledger) findCarried(ctx context.Context, base publish.Base) (*records.Carried, error) {
	h := publish.HorizonOf(base.Basis.GetGrid(), publish.StartOf(base.Version.Key))
	for {
		earlier, err := l.continuedBy(ctx, base.Version)
		// Only a run that went back can begin before its base. If its record is lost too, it is taken to have gone
		// back to the last version from which it could have.
		for err == nil && earlier.Version.Key.GetStartUnixMs() > h.StartUnixMS() {
			earlier, err = l.LastKnown(ctx, earlier.Version.Number-1)
		}
		if err != nil {
			return nil, err
		}
		h.Periods = max(h.Periods, int(earlier.Basis.GetGrid().GetPeriods())) // A rebuilt version with no ties has none.
		if shift, leadsIn := earlier.Shift(h); shift != 0 || !leadsIn || earlier.Basis.GetCarried() != nil {
			return earlier.CarriedInto(h), nil
		}
		base = earlier
	}
}

// continuedBy reads the version from which another took its past.
func (l Ledger) continuedBy(ctx context.Context, version *pb.Version) (publish.Base, error) {
	var record *records.Run // Up to format 3, only this says whether a run went back.
	if err := store.Read(ctx, l.Store, store.One(publish.RunPrefix+version.Key.GetRun(), &record)); err != nil {
		return publish.Base{}, err
	}
	number := cmp.Or(version.Key.GetBackToVersion(), record.GetRun().GetRequest().GetBackToVersion(), version.Key.GetBaseVersion())
	return l.LastKnown(ctx, min(number, version.Number-1)) // An area may have made the key up, in a recollection.
}

func (l Ledger) isArchiving(ctx context.Context) bool {
	var archived uint64
	return store.Read(ctx, l.Store, store.Count(archive.ArchivedKey, &archived)) == nil && archived > 0
}
