package participant

import (
	"context"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// LastOldPlanKey has the last version whose plan may be from before the store was migrated.
const LastOldPlanKey = "last-old-plan"

// RolledFromKey has a copy of a version's plan, which is never archived.
func RolledFromKey(number uint64) string { return publish.Numbered("rolled-from", number) }

// RolledFromPlan reads the area's plan for a brief's rolled_from_version, gzipped, from which its workers check the
// starting state in the plan that they continue. Only an old plan's can be wrong, so there is none for a later roll, and only
// an old plan's run waits for the archive. Nor is there one after a roll that may have gone on without the area's solver:
// that state may follow from a plan which no version has.
func (a Area) RolledFromPlan(ctx context.Context, brief *pb.Brief) ([]byte, error) {
	number := brief.RolledFromVersion
	if number == 0 {
		return nil, nil
	}
	var archived, lastOld uint64
	var plan *records.Prepared
	var roll *pb.Version
	err := store.Read(ctx, archive.Unshelved(a.Store), store.Count(archive.ArchivedKey, &archived), store.Count(LastOldPlanKey, &lastOld),
		store.One(RolledFromKey(number), &plan), store.One(publish.VersionKey(number+1), &roll))
	if key := roll.GetKey(); number > lastOld || roll.GetUnread() || slices.Contains(key.GetAbsent(), a.Name) || slices.Contains(key.GetHeld(), a.Name) {
		return nil, err
	}
	if err == nil && plan == nil && (number > archived || publish.PastVersion(brief) <= lastOld) {
		err = store.Read(ctx, a.Store, store.One(publish.StoredPlanKey(number), &plan))
	}
	return plan.GetPlanGzip(), err
}
