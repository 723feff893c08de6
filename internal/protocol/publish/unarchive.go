package publish

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// An archive outlives its group's disks, so it may have versions that are newer than the backup. It
// has them whole, whereas the other groups can give back their flows alone. A file that cannot be read
// counts as missing here, since a recovery must not depend on the archive.

// recoverArchived appends a version with its prices, its run and that run's key, as the archive has
// them. It reports false if the archive does not have the version, or is not to be believed.
func (l Ledger) recoverArchived(ctx context.Context, number uint64, areas Recollections) (bool, error) {
	read, err := shelfOf(ctx, l.Store)
	base := Base{Version: &pb.Version{}, Basis: &records.Basis{}}
	if err != nil || !read(versionKey(number), base.Version) || !read(basisKey(number), base.Basis) {
		return false, err
	}
	known, err := l.lastKnown(ctx, number-1)
	if err != nil || !sharesHistory(read, known.Version) || !areas.allow(base, known) {
		return false, err
	}
	change := appending(base)
	var record records.Run
	if read(runPrefix+base.Version.Key.GetRun(), &record) && record.Run.GetVersion() == number {
		run := record.Run
		change.Put = append(append(change.Put, store.Record(runPrefix+run.Id, &record)), slotOutcome(run)...)
		if key := run.Request.GetKey(); key != "" {
			change.Put = append(change.Put, store.Entry{Key: keyPrefix + key, Value: []byte(run.Id)})
		}
		change.Delete = closing(run.Id) // The backup may have it open.
	} else if byVote(base.Version) && l.isOpen(ctx, base.Version.Key.Run) {
		return false, nil // It needs an outcome, which recoverVersion gives it.
	}
	return true, l.append(ctx, change)
}

// isOpen reports whether a run is undecided. If the store cannot be read, it says yes.
func (l Ledger) isOpen(ctx context.Context, run string) (open bool) {
	return store.Read(ctx, l.Store, store.Has(OpenKey(run), &open)) != nil || open
}

// sharesHistory reports whether a shelf has the same version as the ledger, and so is no other group's.
func sharesHistory(read shelfReader, version *pb.Version) bool {
	var archived pb.Version
	return version.Number == 0 || read(versionKey(version.Number), &archived) && sameVersion(&archived, version)
}

// allow reports whether no area's recollection rules out an archived version, which follows `known`.
func (t Recollections) allow(archived, known Base) bool {
	members := slices.Concat(archived.Areas(), known.Areas())
	for area, memory := range t {
		_, agrees := corroborate(memory, heading(archived.Version), known.Version)
		if !agrees && (slices.Contains(members, area) || installed(memory, archived.Version.Number) != nil) {
			return false
		}
	}
	// A version that none of the areas took part in is another system's.
	return archived.Version.Void || slices.ContainsFunc(members, func(area string) bool { return t[area] != nil })
}

// archivedPlan returns an area's stored plan for a version if its archive has it, or else nil.
func (a Area) archivedPlan(ctx context.Context, version *pb.Version) ([]byte, error) {
	var plan records.Prepared
	read, err := shelfOf(ctx, a.Store)
	if err != nil || !read(planKey(version.Number), &plan) || !proto.Equal(plan.Holding.GetVersion().GetKey(), version.Key) {
		return nil, err
	}
	return store.Record("", &plan).Value, nil
}
