package participant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// An area installs versions in order, so a new or restored one needs all the old ones before it can take
// part in a run. Runs must not wait for the coordinator's archive. If that fails, the area installs the
// archived versions as unread, and completes each as soon as the coordinator can give it.

const (
	// unreadKind has the versions that await that, among those up to the count in examinedKey.
	unreadKind  = "unread"
	examinedKey = "examined-through"
)

// Version reads a version that the area has installed. It is nil if there is no such version.
func (a Area) Version(ctx context.Context, number uint64) (version *pb.Version, err error) {
	if err := store.Read(ctx, a.Store, store.One(publish.VersionKey(number), &version)); err != nil || !version.GetUnread() {
		return version, err
	}
	versions, err := a.askForUnread(ctx, number)
	if err != nil {
		return nil, err
	}
	return versions[0], nil
}

// askForUnread returns a version, and as many of those that follow as a majority of the coordinator's replicas gives alike.
func (a Area) askForUnread(ctx context.Context, number uint64) ([]*pb.Version, error) {
	inquiry := &pb.Inquiry{InstalledVersion: number - 1}
	decisions, err := a.Inquire(ctx, inquiry)
	versions := decisions.GetVersions()
	if err == nil && len(versions) > 0 && a.Poll != nil {
		err = a.Poll(ctx, inquiry, func(other *pb.Decisions) bool {
			alike := 0
			for alike < min(len(versions), len(other.Versions)) && proto.Equal(versions[alike], other.Versions[alike]) {
				alike++
			}
			if alike > 0 {
				versions = versions[:alike]
			}
			return alike > 0
		})
	}
	if err != nil {
		return nil, fmt.Errorf("version %d is only in the coordinator's archive: %w", number, err)
	}
	if len(versions) == 0 {
		return nil, fmt.Errorf("%w: it has version %d, and the coordinator %d", publish.ErrAhead, number, decisions.LatestVersion)
	}
	if s, err := a.position(ctx); err != nil {
		return nil, err
	} else if service := publish.ServiceName(decisions.Service); s.isForeign(service) {
		return nil, fmt.Errorf("%w: its versions are of service %s, and the coordinator is %s", publish.ErrAhead, s.service, service)
	}
	return versions, nil
}

// CompleteUnread stores the content of the unread versions after a number, up to the first that it cannot get. It returns
// that one's number, or else 0. A caller that passes this back thus lets no version hold up another.
func (a Area) CompleteUnread(ctx context.Context, after uint64) (stuck uint64, err error) {
	var names []string
	var restored bool
	if err := a.listUnread(ctx); err != nil {
		return after, err
	}
	if err := store.Read(ctx, a.Store, store.Names(unreadKind+"/", &names), store.Has(store.RestoredKey, &restored)); err != nil || restored {
		return after, err
	}
	var given []*pb.Version
	for _, name := range names {
		number, _ := strconv.ParseUint(name, 10, 64) // Numbered wrote it.
		if number <= after {
			continue
		}
		at := slices.IndexFunc(given, func(version *pb.Version) bool { return version.Number == number })
		if at < 0 {
			at = 0
			given, err = a.askForUnread(ctx, number)
		}
		if err == nil {
			err = a.complete(ctx, number, given[at])
		}
		if err != nil {
			return number, err
		}
	}
	return 0, nil
}

// listUnread looks once at each version. One that it cannot read just now may be unread too.
func (a Area) listUnread(ctx context.Context) error {
	for {
		var examined, installed uint64
		if err := store.Read(ctx, a.Store, store.Count(examinedKey, &examined), store.Count(publish.InstalledKey, &installed)); err != nil || examined >= installed {
			return err
		}
		through := examined + publish.NextVersions(examined, installed)
		change := store.Change{If: []store.Condition{store.CounterAt(examinedKey, examined)}, Put: []store.Entry{store.Counter(examinedKey, through)}}
		impatient := archive.UntilItHangs(a.Store)
		for number := examined + 1; number <= through; number++ {
			if version, err := archive.ReadUnlessArchived(ctx, impatient, number); err != nil {
				return err
			} else if version == nil || version.Unread {
				change.Put = append(change.Put, store.Entry{Key: publish.Numbered(unreadKind, number)})
			}
		}
		if _, err := a.Store.Write(ctx, change); err != nil {
			return err
		}
	}
}

// complete gives an unread version what Install would have stored with it.
func (a Area) complete(ctx context.Context, number uint64, version *pb.Version) error {
	var own *pb.Version
	var lastOld uint64
	if err := store.Read(ctx, a.Store, store.Count(LastOfFormat6Key, &lastOld), store.One(publish.VersionKey(number), &own)); err != nil && !errors.Is(err, archive.ErrGivenUp) {
		return err
	}
	if version.Unread || version.Number != number {
		return fmt.Errorf("the coordinator has not given version %d", number)
	}
	change := store.Change{
		If:     []store.Condition{store.Absent(publish.Numbered(publish.MissedPrefix, number)), store.Absent(store.RestoredKey)},
		Delete: []store.Span{store.Key(publish.Numbered(unreadKind, number))},
	}
	if own.GetUnread() && (number > lastOld || !publish.WentWithout(version, a.Name)) { // See planStoredBeside.
		change.Put = append(change.Put, store.Record(publish.VersionKey(number), version))
		if plan, err := a.ArchivedPlan(ctx, version); err != nil {
			return err
		} else if plan != nil {
			change.Put = append(change.Put, store.Entry{Key: publish.StoredPlanKey(number), Value: plan})
		}
	}
	_, err := archive.Replace(ctx, a.Store, change)
	return err
}
