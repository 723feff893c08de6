package publish

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// An archive outlives its group's disks, so it may have versions that are newer than the backup. It
// has them whole, whereas the other groups can give back their flows alone. A file that cannot be read
// counts as missing here, since a recovery must not depend on the archive.

// untilItHangs returns a store for one step, which has the time to wait for only one read that hangs.
func untilItHangs(s store.Store) store.Store {
	a, _ := s.(Archive)
	if a.Shelf == nil {
		return s
	}
	a.Shelf = &impatientShelf{Shelf: a.Shelf}
	return a
}

type impatientShelf struct {
	Shelf
	last error
}

func (s *impatientShelf) Get(key string) (file File, _ error) {
	if !errors.Is(s.last, ErrShelfHangs) {
		file, s.last = s.Shelf.Get(key)
	}
	return file, s.last
}

// fromArchive appends a version with its prices, its run and that run's key, as the archive has them. It returns
// none if the archive does not have the version, or is not to be believed.
func (r *recovery) fromArchive(ctx context.Context, number uint64, known Base) (Base, error) {
	read, err := shelfOf(ctx, r.Store)
	base := Base{Version: &pb.Version{}, Basis: &records.Basis{}}
	if err != nil || !read(versionKey(number), base.Version) || !read(basisKey(number), base.Basis) ||
		!sharesHistory(read, known.Version) || !r.allows(base, known) {
		return Base{}, err
	}
	if err := r.checkWitnessed(base, "That part of the archive"); err != nil {
		return Base{}, err
	}
	change := appending(base)
	change.Put = append(change.Put, abandoning(known.Version, base.Version)...)
	var record records.Run
	if read(runPrefix+base.Version.Key.GetRun(), &record) && record.Run.GetVersion() == number {
		run := record.Run
		change.Put = append(append(change.Put, runEntries(&record)...), slotOutcome(run)...)
		change.Put = append(change.Put, keyEntries(run, base.Version)...)
		change.Delete = append(closing(run.Id), refusalOf(run.Id)...) // The backup may have it open.
	} else if byVote(base.Version) && r.isOpen(ctx, base.Version.Key.Run) {
		return Base{}, nil // It needs an outcome, which appendRebuilt gives it.
	} else if rebuilt := r.Secret.rebuiltRun(base); rebuilt != nil {
		change.Put, change.Delete = append(change.Put, rebuilt...), refusalOf(base.Version.Key.Run)
	} else if base.Version.Void {
		if err := r.keepRun(ctx, r.givenUp(number, known)); err != nil {
			return Base{}, err
		}
	}
	return base, r.append(ctx, change)
}

// givenUp returns what the areas can still prove of a version that an earlier restore made void. The archive has no run for it.
func (r *recovery) givenUp(number uint64, known Base) (lost Base) {
	if claim, _, err := r.believed(number, known); err == nil && claim != nil && byVote(claim) && follows(claim, known.Version) {
		lost, _ = r.assemble(claim, known)
	}
	return lost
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

// allows reports whether an archived version has the service's signature, and no area can prove another. If the backup
// cannot tell, it is enough that some area took part in it, and that none rules it out.
func (r *recovery) allows(archived, known Base) bool {
	version := archived.Version
	if trusted := r.isTrusted(version.Certificate, known); trusted || r.Service != "" {
		contradicts := func(memory *pb.Recollection) bool { // The archive may be of a history that every group has since lost.
			own := installed(memory, version.Number)
			return differ(own, version) && r.believes(own, known)
		}
		return trusted && isSigned(version) && len(r.areas.that(contradicts)) == 0
	}
	members := slices.Concat(archived.Areas(), known.Areas())
	for area, memory := range r.areas {
		if differ(installed(memory, version.Number), version) || byVote(version) && slices.Contains(archived.Areas(), area) && r.areas.denies(area, version) {
			return false
		}
	}
	return version.Void || slices.ContainsFunc(members, func(area string) bool { return r.areas[area] != nil })
}

// recallArchived adds to a restored area's reply the certified versions that only its archive has. It may be the last copy of a tie.
func (a Area) recallArchived(ctx context.Context, after uint64, memory *pb.Recollection) error {
	read, err := shelfOf(ctx, a.Store)
	number, room := max(after, memory.InstalledVersion), versionBytesPerMessage-proto.Size(memory)
	for ; err == nil && number < after+versionsPerMessage; number++ {
		version := &pb.Version{}
		if !read(versionKey(number+1), version) || version.Certificate == nil || !proto.Equal(version.Certificate.Service, memory.Service) {
			break
		}
		memory.InstalledVersion, memory.Prepared = number+1, nil
		if room <= 0 && len(memory.Installed) > 0 { // The coordinator will ask again.
			break
		}
		memory.Installed, room = append(memory.Installed, &pb.Holding{Version: version}), room-proto.Size(version)
	}
	return err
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
