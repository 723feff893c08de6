package publish

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// Horizons only advance, except where a run goes back. Those places are recorded, and never archived, so that the
// versions that have planned a day can be found without reading them all.
const abandonedKind = "abandoned"

// unlistedKey has the last version of which an area cannot tell whether it was abandoned, since it has not read them all.
const unlistedKey = "unlisted-through"

// abandoning returns what is stored with a version that follows another.
func abandoning(before, next *pb.Version) []store.Entry {
	if next.Key.GetBackToVersion() == 0 {
		return nil
	}
	left := &pb.AbandonedHorizon{Version: before.Number, Start: StartOf(before.Key)}
	return []store.Entry{store.Record(numbered(abandonedKind, before.Number), left)}
}

// abandoningLatest is abandoning for a version that follows the latest, which it reads only if need be.
func (l Ledger) abandoningLatest(ctx context.Context, next *pb.Version) ([]store.Entry, error) {
	if next.Key.GetBackToVersion() == 0 {
		return nil, nil
	}
	before, err := l.Base(ctx, next.Number-1)
	return abandoning(before.Version, next), err
}

// AbandonedHorizons lists the versions from which the next went back, oldest first.
func (l Ledger) AbandonedHorizons(ctx context.Context) (horizons []*pb.AbandonedHorizon, err error) {
	err = store.Read(ctx, l.Store, store.All(store.Under(abandonedKind+"/"), &horizons))
	return horizons, err
}

// abandoningInstalled is abandoning for the version that an area installs next. Runs must not wait for an archive, so it reads none.
func (a Area) abandoningInstalled(ctx context.Context, next *pb.Version) ([]store.Entry, error) {
	if next.Unread {
		return []store.Entry{store.Counter(unlistedKey, next.Number)}, nil
	} else if !byVote(next) || next.Key.BackToVersion == 0 {
		return nil, nil
	}
	var before *pb.Version
	err := store.Read(ctx, unshelved(a.Store), store.One(versionKey(next.Number-1), &before))
	if before.GetKey() == nil || before.Void {
		return []store.Entry{store.Counter(unlistedKey, next.Number-1)}, err
	}
	return abandoning(before, next), err
}

// AbandonedHorizons is the ledger's list, as far as the area has its versions. It may lack any up to `unlisted`.
func (a Area) AbandonedHorizons(ctx context.Context) (horizons []*pb.AbandonedHorizon, unlisted uint64, err error) {
	err = store.Read(ctx, a.Store, store.All(store.Under(abandonedKind+"/"), &horizons), store.Count(unlistedKey, &unlisted))
	return horizons, unlisted, err
}
