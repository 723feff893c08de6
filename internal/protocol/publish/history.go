package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A restored group first compares the backup's service and last versions with the other groups'.

// errOtherHistory is why a restored group stays unreconciled until it is given another backup.
var errOtherHistory = errors.New("the backup belongs to another group, or to another founding of this one")

const ifRefounded = "If the other founding was the mistake, restore again with --refounded"

// explain returns an error, having stored it for the group's callers if only a person can get past it.
func explain(ctx context.Context, s store.Store, err error) error {
	if errors.Is(err, errOtherHistory) || errors.Is(err, ErrNeedsPerson) {
		_, _ = s.Write(ctx, store.Change{
			If:  []store.Condition{store.Exists(store.RestoredKey)},
			Put: []store.Entry{{Key: store.UnreconciledKey, Value: []byte(err.Error())}},
		}) // The next attempt writes it again.
	}
	return err
}

// differ reports whether two records of one number cannot be of the same history.
func differ(a, b *pb.Version) bool {
	known := func(version *pb.Version) bool { return version != nil && !version.Void && !version.Unread }
	return known(a) && known(b) && !proto.Equal(heading(a), heading(b))
}

// readUnlessArchived reads a version, or gives nil if that would take an archive which fails. A recovery
// must not depend on one.
func readUnlessArchived(ctx context.Context, s store.Store, number uint64) (version *pb.Version, err error) {
	if err = store.Read(ctx, s, store.One(versionKey(number), &version)); errors.Is(err, errArchive) {
		return nil, nil
	}
	return version, err
}

// checkBackup sets the service to be continued. `known` is the last version up to `latest` that is not void.
func (r *recovery) checkBackup(ctx context.Context, latest uint64, known Base) error {
	r.service = r.Secret.Service()
	r.service = r.serviceAfter(known)
	others := r.areas.that(func(memory *pb.Recollection) bool {
		return memory.Service != nil && !memory.Restored && memory.InstalledVersion > 0
	})
	if len(others) == 0 { // Any other area may have a wrong backup too, or have heard only of a mistaken founding.
		others = r.areas.that(func(memory *pb.Recollection) bool { return memory.Service != nil })
	}
	ours := slices.ContainsFunc(others, func(area string) bool { return ServiceName(r.areas[area].Service) == r.service })
	if !ours && len(others) > 0 {
		furthest := slices.MaxFunc(others, func(a, b string) int { return cmp.Compare(r.areas[a].InstalledVersion, r.areas[b].InstalledVersion) })
		theirs, published := ServiceName(r.areas[furthest].Service), r.areas[furthest].InstalledVersion > 0
		switch refounded := r.orders.GetRefounded(); {
		case r.Service == "" && (latest > 0 && published || latest == 0 && refounded): // The backup is older than its service's name, so its versions must tell.
			r.service = theirs
		case refounded && !published:
		case refounded && known.Version.Certificate == nil: // An identity that has signed nothing can be dropped, which leaves such a backup.
			return cmp.Or(r.append(ctx, store.Change{If: []store.Condition{store.Exists(store.RestoredKey)}, Delete: []store.Span{store.Key(store.ServiceKey)}}), errAskAgain)
		case published && known.Version.Certificate != nil:
			return fmt.Errorf("%w: it is of service %s, and %s has versions of service %s", errOtherHistory, r.service, furthest, theirs)
		default:
			return fmt.Errorf("%w: it is of service %s, and %s belongs to service %s. %s", errOtherHistory, r.service, furthest, theirs, ifRefounded)
		}
	}
	if known.Version.Number == 0 {
		return nil
	}
	return r.checkVersions(ctx, known, ours || r.orders.GetRefounded())
}

// checkVersions compares the backup's last versions with the areas', and withdraws the latest if it never committed.
func (r *recovery) checkVersions(ctx context.Context, base Base, ours bool) error {
	latest, disowned, sharesPrevious, sharesAny := base.Version.Number, r.areas.disown(base), false, false
	for _, area := range r.areas.areas() {
		for _, theirs := range r.areas[area].Earlier[:min(len(r.areas[area].Earlier), 2)] {
			own, err := readUnlessArchived(ctx, r.Store, theirs.Number)
			switch {
			case err != nil:
				return err
			case differ(own, theirs) && (theirs.Number < latest || !disowned):
				return fmt.Errorf("%w: its version %d is not that of %s", errOtherHistory, theirs.Number, area)
			case own != nil && proto.Equal(heading(own), theirs):
				sharesAny, sharesPrevious = true, sharesPrevious || theirs.Number == latest-1
			}
		}
	}
	// This shows another system's backup even if the versions that could be compared are in its archive.
	for _, area := range r.areas.that(func(memory *pb.Recollection) bool { return !memory.Restored && memory.InstalledVersion > 0 }) {
		voted := slices.Contains(base.Areas(), area) || !slices.ContainsFunc(base.Areas(), func(voter string) bool { return r.areas[voter] != nil })
		if has := r.areas[area].InstalledVersion; !ours && !sharesAny && voted && has < base.Version.Key.GetBaseVersion() {
			return fmt.Errorf("%w: it has version %d, and %s only %d", errOtherHistory, latest, area, has)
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
		return cmp.Or(r.withdraw(ctx, base), errAskAgain)
	}
	if r.areas.neverSaw(base) {
		return r.unlessVouchedFor(base, "The backup")
	}
	return fmt.Errorf("%w: no area has its version %d", errOtherHistory, latest)
}

// disown reports whether the areas show that a version never committed: every intact area that voted for it has another
// under that number, or has neither it nor a plan for it.
func (t Recollections) disown(base Base) (disowned bool) {
	version := base.Version
	for _, area := range base.Areas() {
		if memory := t[area]; intact(memory) && byVote(version) && !wentWithout(version, area) {
			other := slices.ContainsFunc(memory.Earlier, func(own *pb.Version) bool { return own.Number == version.Number && differ(own, version) })
			if disowned = other || memory.InstalledVersion+1 == version.Number && t.denies(area, version); !disowned {
				return false
			}
		}
	}
	return disowned
}

// withdraw takes back a decision that was in the backup's log, but never reached a majority, and so no
// client or area. Its run is open again, and the recovery gives it its true outcome.
func (l Ledger) withdraw(ctx context.Context, base Base) error {
	number := base.Version.Number
	change := store.Change{
		If:     []store.Condition{store.Exists(store.RestoredKey), store.CounterAt(latestKey, number)},
		Put:    []store.Entry{store.Counter(latestKey, number-1)},
		Delete: []store.Span{store.Key(versionKey(number)), store.Key(basisKey(number)), store.Key(UnheardKey)},
	}
	if number == 1 { // A counter at zero is absent.
		change.Put, change.Delete = nil, append(change.Delete, store.Key(latestKey))
	}
	var record *records.Run
	if err := store.Read(ctx, l.Store, store.One(runPrefix+base.Version.Key.Run, &record)); err != nil {
		return err
	}
	if run := record.GetRun(); run != nil {
		run.Outcome, run.Version, run.LatestVersion, run.Decided, run.Flows, run.Held = pb.Run_OUTCOME_UNSPECIFIED, 0, 0, nil, nil, nil
		run.GapBound, run.NoGapBound, run.Absent, run.FrozenGapBound = 0, "", nil, nil
		change.Put = append(change.Put, opening(&Work{Run: run, Grid: base.Basis.Grid})...)
	}
	return l.append(ctx, change)
}
