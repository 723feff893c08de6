package participant

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// unlistedKey has the last version of which an area cannot tell whether it was abandoned, since it has not read them all.
const unlistedKey = "unlisted-through"

// abandoningInstalled is abandoning for the version that an area installs next. Runs must not wait for an archive, so it reads none.
func (a Area) abandoningInstalled(ctx context.Context, next *pb.Version) ([]store.Entry, error) {
	if next.Unread {
		return []store.Entry{store.Counter(unlistedKey, next.Number)}, nil
	} else if !publish.ByVote(next) || next.Key.BackToVersion == 0 {
		return nil, nil
	}
	var before *pb.Version
	err := store.Read(ctx, archive.Unshelved(a.Store), store.One(publish.VersionKey(next.Number-1), &before))
	if before.GetKey() == nil || before.Void {
		return []store.Entry{store.Counter(unlistedKey, next.Number-1)}, err
	}
	return publish.Abandoning(before, next), err
}

// AbandonedHorizons is the ledger's list, as far as the area has its versions. It may lack any up to `unlisted`.
func (a Area) AbandonedHorizons(ctx context.Context) (horizons []*pb.AbandonedHorizon, unlisted uint64, err error) {
	err = store.Read(ctx, a.Store, store.All(store.Under(publish.AbandonedKind+"/"), &horizons), store.Count(unlistedKey, &unlisted))
	return horizons, unlisted, err
}
