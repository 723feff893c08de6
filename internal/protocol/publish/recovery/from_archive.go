package recovery

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// An archive outlives its group's disks, so it may have versions that are newer than the backup. It
// has them whole, whereas the other groups can give back their flows alone. A file that cannot be read
// counts as missing here, since a recovery must not depend on the archive.

// fromArchive appends a version with its prices, its run and that run's key, as the archive has them. It returns
// none if the archive does not have the version, or is not to be believed.
func (r *recovery) fromArchive(ctx context.Context, number uint64, known publish.Base) (publish.Base, error) {
	read, err := archive.ShelfOf(ctx, r.Store)
	base := publish.Base{Version: &pb.Version{}, Basis: &records.Basis{}}
	if err != nil || !read(publish.VersionKey(number), base.Version) || !read(publish.BasisKey(number), base.Basis) ||
		!sharesHistory(read, base.Version, known.Version) || !r.allows(base, known) {
		return publish.Base{}, err
	}
	if err := r.checkWitnessed(base, "That part of the archive"); err != nil {
		return publish.Base{}, err
	}
	change := ledger.Appending(base)
	change.Put = append(change.Put, publish.Abandoning(known.Version, base.Version)...)
	var record records.Run
	if read(publish.RunPrefix+base.Version.Key.GetRun(), &record) && record.Run.GetVersion() == number {
		run := record.Run
		change.Put = append(append(change.Put, ledger.RunEntries(&record)...), ledger.SlotOutcome(run)...)
		change.Put = append(change.Put, ledger.KeyEntries(run, base.Version)...)
		change.Delete = append(ledger.Closing(run.Id), ledger.RefusalOf(run.Id)...) // The backup may have it open.
	} else if publish.ByVote(base.Version) && r.IsOpen(ctx, base.Version.Key.Run) {
		return publish.Base{}, nil // It needs an outcome, which appendRebuilt gives it.
	} else if rebuilt := ledger.RebuiltRun(r.Secret, base); rebuilt != nil {
		change.Put, change.Delete = append(change.Put, rebuilt...), ledger.RefusalOf(base.Version.Key.Run)
	} else if base.Version.Void {
		if err := r.keepRun(ctx, r.givenUp(number, known)); err != nil {
			return publish.Base{}, err
		}
	}
	return base, r.Append(ctx, change)
}

// givenUp returns what the areas can still prove of a version that an earlier restore made void. The archive has no run for it.
func (r *recovery) givenUp(number uint64, known publish.Base) (lost publish.Base) {
	if claim, _, err := r.believed(number, known); err == nil && claim != nil && publish.ByVote(claim) && follows(claim, known.Version) {
		lost, _ = r.assemble(claim, known)
	}
	return lost
}

// sharesHistory reports whether a shelf is no other group's: its next version names the ledger's last, or it has that one too.
func sharesHistory(read archive.ShelfReader, next, known *pb.Version) bool {
	var archived pb.Version
	return known.Number == 0 || known.Certificate != nil && proto.Equal(next.Certificate.GetPrevious(), publish.Link(known)) ||
		read(publish.VersionKey(known.Number), &archived) && publish.SameVersion(&archived, known)
}

// allows reports whether an archived version has the service's signature, and no area can prove another. If the backup
// cannot tell, it is enough that some area took part in it, and that none rules it out.
func (r *recovery) allows(archived, known publish.Base) bool {
	version := archived.Version
	if trusted := r.isTrusted(version.Certificate, known); trusted || r.Service != "" {
		contradicts := func(memory *pb.Recollection) bool { // The archive may be of a history that every group has since lost.
			own := installed(memory, version.Number)
			return publish.Differ(own, version) && r.believes(own, known)
		}
		return trusted && publish.IsSigned(version) && len(r.areas.that(contradicts)) == 0
	}
	members := slices.Concat(archived.Areas(), known.Areas())
	for area, memory := range r.areas {
		if publish.Differ(installed(memory, version.Number), version) || publish.ByVote(version) && slices.Contains(archived.Areas(), area) && r.areas.denies(area, version) {
			return false
		}
	}
	return version.Void || slices.ContainsFunc(members, func(area string) bool { return r.areas[area] != nil })
}
