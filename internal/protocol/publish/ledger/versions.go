package ledger

import (
	"context"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// CountKey implements archive.Versions.
func (Ledger) CountKey() string { return publish.LatestKey }

// Reader implements archive.Versions.
func (l Ledger) Reader() store.Store { return l.Store }

// LastKnown reads the last version, up to a number, that is not void.
func (l Ledger) LastKnown(ctx context.Context, number uint64) (publish.Base, error) {
	for ; ; number-- {
		if base, err := l.Base(ctx, number); err != nil || !base.Version.Void {
			return base, err
		}
	}
}

// LatestBase reads the latest version.
func (l Ledger) LatestBase(ctx context.Context) (publish.Base, error) {
	number, err := l.Latest(ctx)
	if err != nil {
		return publish.Base{}, err
	}
	return l.Base(ctx, number)
}

// Latest reads the latest version's number.
func (l Ledger) Latest(ctx context.Context) (number uint64, err error) {
	err = store.Read(ctx, l.Store, store.Count(publish.LatestKey, &number))
	return number, err
}

// noScheduleKey has the last number that RepeatsNothing.
const noScheduleKey = "no-schedule-through"

// numbering is how far the numbers have come.
type numbering struct{ latest, noSchedule uint64 }

func (n *numbering) with(others ...store.Query) []store.Query {
	return append(others, store.Count(publish.LatestKey, &n.latest), store.Count(noScheduleKey, &n.noSchedule))
}

// published is the latest version as readers are told it: 0 while there is no schedule, even if a restore has used numbers up.
func (n *numbering) published() uint64 {
	if n.latest == n.noSchedule {
		return 0
	}
	return n.latest
}

// LatestPublished is Latest for readers.
func (l Ledger) LatestPublished(ctx context.Context) (uint64, error) {
	var numbers numbering
	err := store.Read(ctx, l.Store, numbers.with()...)
	return numbers.published(), err
}

// Base reads a version that is known to exist.
func (l Ledger) Base(ctx context.Context, number uint64) (publish.Base, error) {
	base := publish.Base{Version: &pb.Version{}}
	err := store.Read(ctx, l.Store, store.One(publish.VersionKey(number), &base.Version), store.One(publish.BasisKey(number), &base.Basis))
	return base, err
}

// Schedule reads a version, or for 0 the latest.
func (l Ledger) Schedule(ctx context.Context, asked uint64) (*pb.Schedule, error) {
	number := asked
	if number == 0 {
		var err error
		if number, err = l.Latest(ctx); err != nil {
			return nil, err
		}
	}
	var version *pb.Version
	var shadowPriced bool
	if number > 0 {
		if err := store.Read(ctx, l.Store, store.One(publish.VersionKey(number), &version), store.Has(shadowPricedKey, &shadowPriced)); err != nil {
			return nil, err
		}
	}
	schedule, err := publish.ScheduleOf(asked, number, version)
	if err == nil && shadowPriced {
		var basis *records.Basis
		err = store.Read(ctx, l.Store, store.One(publish.BasisKey(number), &basis))
		schedule.ShadowPrices = basis.GetShadowPrices()
	}
	return schedule, err
}

// shadowPricedKey exists once any version has had shadow prices. Until then no reader waits for a version's large basis.
const shadowPricedKey = "shadow-priced"
