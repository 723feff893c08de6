package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
)

// A restored group first compares the backup's last versions with the other groups'. Each names its run,
// whose id is random, so this recognises another system's backup whichever release wrote it.

// errOtherHistory is why a restored group stays unreconciled until it is given another backup.
var errOtherHistory = errors.New("the backup belongs to another group, or to another founding of this one")

// explain returns an error, having stored it for the group's callers if only a person can get past it.
func explain(ctx context.Context, s store.Store, err error) error {
	if errors.Is(err, errOtherHistory) || errors.Is(err, ErrContradiction) || errors.Is(err, errAlignmentArchived) {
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

// checkHistory compares an area's last version with the coordinator's.
func (a Area) checkHistory(ctx context.Context, installed uint64) error {
	if installed == 0 {
		return nil
	}
	own, err := readUnlessArchived(ctx, a.Store, installed)
	if err != nil {
		return err
	}
	decisions, err := a.Inquire(ctx, &pb.Inquiry{InstalledVersion: installed - 1, Archived: pb.Inquiry_ARCHIVED_SKIP_UNREADABLE})
	if err != nil || len(decisions.Versions) == 0 {
		return err
	}
	theirs := decisions.Versions[0]
	otherTies := len(own.GetFlows()) > 0 && len(theirs.Flows) > 0 && Digest(own.Flows) != Digest(theirs.Flows)
	if differ(own, theirs) || otherTies {
		return fmt.Errorf("%w: its version %d is not the coordinator's", errOtherHistory, installed)
	}
	return nil
}

// lastHeadings returns those of an area's version and of the one before.
func (a Area) lastHeadings(ctx context.Context, last uint64) (headings []*pb.Version, err error) {
	for number := max(last, 2) - 1; number <= last; number++ {
		version, err := readUnlessArchived(ctx, a.Store, number)
		if err != nil {
			return nil, err
		}
		if version != nil && !version.Unread {
			headings = append(headings, heading(version))
		}
	}
	return headings, nil
}

// compareHistory checks a restored ledger's versions against the areas'. It reports whether it has had
// to withdraw the latest, after which the areas must be asked again.
func (l Ledger) compareHistory(ctx context.Context, latest uint64, areas Recollections) (withdrawn bool, err error) {
	if latest == 0 {
		return false, nil
	}
	base, err := l.Base(ctx, latest)
	if err != nil {
		return false, err
	}
	disowned, sharesPrevious, sharesAny := areas.disown(base), false, false
	var mismatch error
	for _, area := range areas.areas() {
		for _, theirs := range areas[area].Earlier[:min(len(areas[area].Earlier), 2)] {
			if theirs.Number > latest {
				continue
			}
			own, err := readUnlessArchived(ctx, l.Store, theirs.Number)
			switch {
			case err != nil:
				return false, err
			case differ(own, theirs) && (theirs.Number < latest || !disowned):
				mismatch = fmt.Errorf("%w: its version %d is not that of %s", errOtherHistory, theirs.Number, area)
			case own != nil && proto.Equal(heading(own), theirs):
				sharesAny, sharesPrevious = true, sharesPrevious || theirs.Number == latest-1
			}
		}
	}
	if area := areas.tooFarBehind(base); mismatch == nil && !sharesAny && area != "" {
		mismatch = fmt.Errorf("%w: it has version %d, and %s only %d", errOtherHistory, latest, area, areas[area].InstalledVersion)
	}
	if disowned && latest == 1 { // There is no previous version, so only the restore can know whose backup it is.
		var mark []byte
		if err := store.Read(ctx, l.Store, store.Bytes(store.RestoredKey, &mark)); err != nil {
			return false, err
		}
		sharesPrevious = bytes.HasSuffix(mark, []byte(store.OwnAndUnpublished))
	}
	switch {
	case mismatch != nil || !disowned:
		return false, mismatch
	case !sharesPrevious:
		return false, fmt.Errorf("%w: no area has its version %d", errOtherHistory, latest)
	}
	return true, l.withdraw(ctx, base)
}

// tooFarBehind returns an area that has kept its disks, and has versions, but too few to have voted for this
// one. That shows another system's backup even if the versions that could be compared are in its archive.
func (t Recollections) tooFarBehind(base Base) string {
	voters := slices.DeleteFunc(t.areas(), func(area string) bool { return !slices.Contains(base.Areas(), area) })
	if len(voters) == 0 { // Its areas have other names.
		voters = t.areas()
	}
	for _, area := range voters {
		if memory := t[area]; !memory.Restored && memory.InstalledVersion > 0 && memory.InstalledVersion < base.Version.Key.GetBaseVersion() {
			return area
		}
	}
	return ""
}

// disown reports whether the areas show that a version never committed: every member that has kept its
// disks has another under that number, or has neither it nor a plan for it.
func (t Recollections) disown(base Base) (disowned bool) {
	version := base.Version
	for _, area := range base.Areas() {
		memory := t[area]
		if memory == nil || memory.Restored || memory.Leaving || !byVote(version) {
			continue
		}
		_, prepared := corroborate(memory, heading(version), version)
		other := slices.ContainsFunc(memory.Earlier, func(own *pb.Version) bool { return own.Number == version.Number && differ(own, version) })
		if disowned = other || memory.InstalledVersion+1 == version.Number && !prepared; !disowned {
			return false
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
		run.GapBound, run.NoGapBound = 0, ""
		change.Put = append(change.Put, opening(&Work{Run: run, Grid: base.Basis.Grid})...)
	}
	return l.append(ctx, change)
}
