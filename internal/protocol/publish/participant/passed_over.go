package participant

import (
	"context"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// PassedOverPrefix has, for a version that was installed unread, the version whose vote it rests on, if it has that
// vote's own plans. PassedOverPlansPrefix keeps those.
const PassedOverPrefix, PassedOverPlansPrefix = "passed-over", "passed-over-plans"

// planPassedOver returns the plan for a version that went on without the area, and that it could not read on its return.
// It is nil unless storeUnread has recorded it.
func (a Area) planPassedOver(ctx context.Context, number uint64) (*records.Prepared, error) {
	var voted, lastOld uint64
	var own *records.StandingPlan
	err := store.Read(ctx, a.Store, store.Count(publish.Numbered(PassedOverPrefix, number), &voted), store.Count(LastOfFormat6Key, &lastOld))
	if err == nil && number <= lastOld {
		return a.planStoredBeside(ctx, number)
	} else if err != nil || voted == 0 {
		return nil, err
	}
	version, err := a.Version(ctx, number)
	if err != nil || !publish.WentWithout(version, a.Name) {
		return nil, err
	}
	err = store.Read(ctx, a.Store, store.One(publish.Numbered(PassedOverPlansPrefix, voted), &own))
	if own = publish.PlansFor(own, version); own == nil {
		return nil, err
	}
	return &records.Prepared{PlanGzip: own.PlanGzip}, err
}

// LastOfFormat6Key has the last version that an area installed before its store was migrated to format 7.
const LastOfFormat6Key = "last-of-format-6"

// planStoredBeside is planPassedOver for such a version. Those formats stored its plan only once, with the nearest
// version of the same absence and horizon.
func (a Area) planStoredBeside(ctx context.Context, number uint64) (plan *records.Prepared, err error) {
	var version *pb.Version
	if err = store.Read(ctx, a.Store, store.One(publish.VersionKey(number), &version)); err != nil || !version.GetUnread() {
		return nil, err
	}
	if version, err = a.Version(ctx, number); err != nil {
		return nil, err
	}
	for _, step := range []int{-1, 1} {
		for other := version; plan == nil && publish.WentWithout(other, a.Name); {
			if other, err = a.Version(ctx, uint64(int(other.Number)+step)); err != nil {
				return nil, err
			}
			if other == nil || other.Key.GetStartUnixMs() != version.Key.StartUnixMs || step > 0 && !publish.WentWithout(other, a.Name) {
				break
			}
			if err = store.Read(ctx, a.Store, StoredPlan(other.Number, &plan)); err != nil {
				return nil, err
			}
		}
	}
	return plan, nil
}
