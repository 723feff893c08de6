package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
)

// A restored group first compares the backup's service and last versions with the other groups'.

// checkBackup sets the service to be continued. `known` is the last version up to `latest` that is not void.
func (r *recovery) checkBackup(ctx context.Context, latest uint64, known publish.Base) error {
	r.service = r.Secret.Service()
	r.service = r.serviceAfter(known)
	others := r.areas.that(func(memory *pb.Recollection) bool {
		return memory.Service != nil && !memory.Restored && memory.InstalledVersion > 0
	})
	if len(others) == 0 { // Any other area may have a wrong backup too, or have heard only of a mistaken founding.
		others = r.areas.that(func(memory *pb.Recollection) bool { return memory.Service != nil })
	}
	ours := slices.ContainsFunc(others, func(area string) bool { return publish.ServiceName(r.areas[area].Service) == r.service })
	if !ours && len(others) > 0 {
		furthest := slices.MaxFunc(others, func(a, b string) int { return cmp.Compare(r.areas[a].InstalledVersion, r.areas[b].InstalledVersion) })
		theirs, published := publish.ServiceName(r.areas[furthest].Service), r.areas[furthest].InstalledVersion > 0
		switch refounded := r.orders.GetRefounded(); {
		case r.Service == "" && (latest > 0 && published || latest == 0 && refounded): // The backup is older than its service's name, so its versions must tell.
			r.service = theirs
		case refounded && !published:
		case refounded && known.Version.Certificate == nil: // An identity that has signed nothing can be dropped, which leaves such a backup.
			return cmp.Or(r.Append(ctx, store.Change{If: []store.Condition{store.Exists(store.RestoredKey)}, Delete: []store.Span{store.Key(store.ServiceKey)}}), errAskAgain)
		case published && known.Version.Certificate != nil:
			return fmt.Errorf("%w: it is of service %s, and %s has versions of service %s", publish.ErrOtherHistory, r.service, furthest, theirs)
		default:
			return fmt.Errorf("%w: it is of service %s, and %s belongs to service %s. %s", publish.ErrOtherHistory, r.service, furthest, theirs, publish.IfRefounded)
		}
	}
	if known.Version.Number == 0 {
		return nil
	}
	return r.checkVersions(ctx, known, ours || r.orders.GetRefounded())
}

// checkVersions compares the backup's last versions with the areas', and withdraws the latest if it never committed.
func (r *recovery) checkVersions(ctx context.Context, base publish.Base, ours bool) error {
	latest, disowned, sharesPrevious, sharesAny := base.Version.Number, r.areas.disown(base), false, false
	for _, area := range r.areas.areas() {
		for _, theirs := range r.areas[area].Earlier[:min(len(r.areas[area].Earlier), 2)] {
			own, err := archive.ReadUnlessArchived(ctx, r.Store, theirs.Number)
			switch {
			case err != nil:
				return err
			case publish.Differ(own, theirs) && (theirs.Number < latest || !disowned):
				return fmt.Errorf("%w: its version %d is not that of %s", publish.ErrOtherHistory, theirs.Number, area)
			case own != nil && proto.Equal(publish.Heading(own), theirs):
				sharesAny, sharesPrevious = true, sharesPrevious || theirs.Number == latest-1
			}
		}
	}
	// This shows another system's backup even if the versions that could be compared are in its archive.
	for _, area := range r.areas.that(func(memory *pb.Recollection) bool { return !memory.Restored && memory.InstalledVersion > 0 }) {
		voted := slices.Contains(base.Areas(), area) || !slices.ContainsFunc(base.Areas(), func(voter string) bool { return r.areas[voter] != nil })
		if has := r.areas[area].InstalledVersion; !ours && !sharesAny && voted && has < base.Version.Key.GetBaseVersion() {
			return fmt.Errorf("%w: it has version %d, and %s only %d", publish.ErrOtherHistory, latest, area, has)
		}
	}
	unheard, err := r.Unheard(ctx) // A version that an area had acknowledged has committed, whatever they say now.
	if err != nil {
		return err
	}
	if !disowned {
		return r.checkLatestWitnessed(base, unheard)
	}
	if unheard == latest && ours || sharesPrevious && (unheard == latest || base.Version.Certificate == nil) {
		return cmp.Or(r.Withdraw(ctx, base), errAskAgain)
	}
	if r.areas.neverSaw(base) {
		return r.unlessVouchedFor(base, "The backup")
	}
	return fmt.Errorf("%w: no area has its version %d", publish.ErrOtherHistory, latest)
}

// disown reports whether the areas show that a version never committed: every intact area that voted for it has another
// under that number, or has neither it nor a plan for it.
func (t Recollections) disown(base publish.Base) (disowned bool) {
	version := base.Version
	for _, area := range base.Areas() {
		if memory := t[area]; intact(memory) && publish.ByVote(version) && !publish.WentWithout(version, area) {
			other := slices.ContainsFunc(memory.Earlier, func(own *pb.Version) bool { return own.Number == version.Number && publish.Differ(own, version) })
			if disowned = other || memory.InstalledVersion+1 == version.Number && t.denies(area, version); !disowned {
				return false
			}
		}
	}
	return disowned
}
