package publish

import (
	"context"
	"errors"
	"fmt"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// An area installs versions in order, so a new or restored one needs all the old ones before it can take
// part in a run. Runs must not wait for the coordinator's archive. If that fails, the area installs the
// archived versions as unread, and asks for one only when somebody wants it.

// unshelved returns a store without the archive behind it.
func unshelved(s store.Store) store.Store {
	if archive, ok := s.(Archive); ok {
		return archive.Store
	}
	return s
}

// archivedBases reads those of the `count` versions after an inquiry's that are in the archive. If one
// fails, it passes over the rest if the inquiry allows that, or else returns those before it with the error.
func (l Ledger) archivedBases(ctx context.Context, inquiry *pb.Inquiry, count uint64) (bases []Base, err error) {
	var archived uint64
	if _, ok := l.Store.(Archive); ok && count > 0 {
		err = store.Read(ctx, l.Store, store.Count(archivedKey, &archived))
	}
	skip := inquiry.Archived == pb.Inquiry_ARCHIVED_SKIP_ALL
	for i := uint64(1); err == nil && i <= count && inquiry.InstalledVersion+i <= archived; i++ {
		var base Base
		if !skip {
			base, err = l.Base(ctx, inquiry.InstalledVersion+i)
			skip = errors.Is(err, errArchive) && inquiry.Archived == pb.Inquiry_ARCHIVED_SKIP_UNREADABLE
		}
		if skip {
			base, err = Base{Version: &pb.Version{Number: inquiry.InstalledVersion + i, Unread: true}}, nil
		}
		if err == nil {
			bases = append(bases, base)
		}
	}
	return bases, err
}

// version reads a version that the area has installed. It is nil if there is no such version.
func (a Area) version(ctx context.Context, number uint64) (version *pb.Version, err error) {
	if err := store.Read(ctx, a.Store, store.One(versionKey(number), &version)); err != nil || !version.GetUnread() {
		return version, err
	}
	inquiry := &pb.Inquiry{InstalledVersion: number - 1}
	decisions, err := a.Inquire(ctx, inquiry)
	if err == nil && len(decisions.Versions) > 0 && a.Poll != nil {
		first := &pb.Decisions{Versions: decisions.Versions[:1]}
		err = a.Poll(ctx, inquiry, func(other *pb.Decisions) bool { return bearsOut(other, first) })
	}
	if err != nil {
		return nil, fmt.Errorf("version %d is only in the coordinator's archive: %w", number, err)
	}
	if len(decisions.Versions) == 0 {
		return nil, fmt.Errorf("%w: it has version %d, and the coordinator %d", ErrAhead, number, decisions.LatestVersion)
	}
	return decisions.Versions[0], nil
}
