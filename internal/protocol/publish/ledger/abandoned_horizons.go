package ledger

import (
	"context"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// abandoningLatest is abandoning for a version that follows the latest, which it reads only if need be.
func (l Ledger) abandoningLatest(ctx context.Context, next *pb.Version) ([]store.Entry, error) {
	if next.Key.GetBackToVersion() == 0 {
		return nil, nil
	}
	before, err := l.Base(ctx, next.Number-1)
	return publish.Abandoning(before.Version, next), err
}

// AbandonedHorizons lists the versions from which the next went back, oldest first.
func (l Ledger) AbandonedHorizons(ctx context.Context) (horizons []*pb.AbandonedHorizon, err error) {
	err = store.Read(ctx, l.Store, store.All(store.Under(publish.AbandonedKind+"/"), &horizons))
	return horizons, err
}
