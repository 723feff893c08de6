package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
)

// reconcile brings an area that was restored from a backup up to date. The versions since the
// backup get their flows back, but their plans are lost unless the archive has them.
//
// The area may also have forgotten a plan that it prepared for a run that is still open. A blank
// one takes its place, so that the area does not answer alone until that run is decided.
func (a Area) reconcile(ctx context.Context, s standing) error {
	if err := a.checkHistory(ctx, s.installed); err != nil {
		return explain(ctx, a.Store, err)
	}
	decisions, err := a.catchUp(ctx, s)
	if err == nil {
		if decisions, err = a.confirmPresent(ctx, decisions); err != nil && a.Unconfirmed != nil {
			a.Unconfirmed()
		}
	}
	if err != nil {
		return err
	}
	for _, run := range decisions.OpenRuns {
		change := Join(run)
		change.Put = append(change.Put, blank(run))
		if _, err := a.Store.Write(ctx, change); err != nil {
			return err
		}
	}
	change := reconciled()
	change.If = append(change.If, store.CounterAt(installedKey, decisions.LatestVersion))
	change.Put = append(change.Put, store.Entry{Key: founderInDoubtKey})
	_, err = a.Store.Write(ctx, change)
	return err
}

// blank is a prepared plan with no content. It stops the area from answering alone.
func blank(run string) store.Entry { return store.Entry{Key: preparedKey(&pb.PlanKey{Run: run})} }

// Recall returns the public side of what the area holds after a version.
func (a Area) Recall(ctx context.Context, after uint64) (*pb.Recollection, error) {
	return a.recall(ctx, after, false)
}

// RecallInFirstEpoch is Recall for an area that has heard of no later epoch. A new coordinator of one asks then. If the
// area has seen no run, there is none that this coordinator could have forgotten, so the area can still become a founder.
func (a Area) RecallInFirstEpoch(ctx context.Context, after uint64) (*pb.Recollection, error) {
	return a.recall(ctx, after, true)
}

func (a Area) recall(ctx context.Context, after uint64, firstEpoch bool) (*pb.Recollection, error) {
	var founder bool
	recollection := &pb.Recollection{}
	var prepared []*records.Prepared
	err := store.Read(ctx, a.Store, store.Count(installedKey, &recollection.InstalledVersion),
		store.Has(store.RestoredKey, &recollection.Restored), store.Has(leavingKey, &recollection.Leaving),
		store.All(store.Under(preparedPrefix), &prepared), store.Has(founderKey, &founder))
	if err == nil && !recollection.Leaving && !recollection.Restored && len(prepared) == 0 {
		recollection.Leaving, err = a.isNewcomer(ctx, recollection.InstalledVersion)
	}
	if err == nil && recollection.InstalledVersion == 0 && (founder || !firstEpoch) {
		_, err = a.Store.Write(ctx, store.Change{Put: []store.Entry{{Key: founderInDoubtKey}}})
	}
	if err != nil {
		return nil, err
	}
	if recollection.Earlier, err = a.lastHeadings(ctx, min(after, recollection.InstalledVersion)); err != nil {
		return nil, err
	}
	for _, plan := range prepared {
		recollection.Prepared = append(recollection.Prepared, &pb.Holding{
			Version: plan.Holding.GetVersion(), Ties: plan.Holding.GetTies(), Seal: plan.Holding.GetSeal(), OriginKey: plan.Holding.GetOriginKey(),
		})
	}
	plans := make([]*records.Prepared, nextVersions(after, recollection.InstalledVersion))
	var queries []store.Query
	for i := range plans {
		number, holding := after+uint64(i)+1, &pb.Holding{}
		recollection.Installed = append(recollection.Installed, holding)
		queries = append(queries, store.One(versionKey(number), &holding.Version), store.One(planKey(number), &plans[i]))
	}
	if err := store.Read(ctx, a.Store, queries...); err != nil {
		return nil, err
	}
	for i, plan := range plans {
		recollection.Installed[i].Ties = plan.GetHolding().GetTies()
	}
	return recollection, nil
}

// Recover rebuilds the versions after `latest` in a ledger that was restored from a backup, from
// its archive and every area's reply to a Recall. It removes the RestoredKey, unless the areas have more to tell.
// The founders are the areas of the first run, if the backup knows them. `last` is called just before the key is removed.
func (l Ledger) Recover(ctx context.Context, latest uint64, areas Recollections, founders []string, now clock.Source, last func(context.Context) error) error {
	return explain(ctx, l.Store, l.recover(ctx, latest, areas, founders, now, last))
}

func (l Ledger) recover(ctx context.Context, latest uint64, areas Recollections, founders []string, now clock.Source, last func(context.Context) error) error {
	newest, err := areas.newest(latest)
	if err != nil {
		return err
	}
	if withdrawn, err := l.compareHistory(ctx, latest, areas); err != nil || withdrawn {
		return err
	}
	for next := latest + 1; ; next++ {
		if next > latest+versionsPerMessage {
			return nil
		}
		archived, err := l.recoverArchived(ctx, next, areas)
		if err == nil && !archived {
			if next > newest {
				break
			}
			err = l.recoverVersion(ctx, next, areas, founders, now)
		}
		if err != nil {
			return err
		}
		newest = max(newest, next) // The archive can know more than areas that were restored too.
	}
	if err := l.passDoubt(ctx, newest, areas, founders); err != nil {
		return err
	}
	// Any run that the backup has open may have been refused since.
	refusal := Refusal{Kind: pb.Run_REFUSAL_COORDINATOR_FAILED, Reason: "the coordinator was restored from a backup"}
	if err := l.RefuseOpenRuns(ctx, func(*pb.Run) bool { return true }, refusal, now); err != nil {
		return err
	}
	if err := last(ctx); err != nil {
		return err
	}
	_, err = l.Store.Write(ctx, reconciled())
	return err
}

// recoverVersion appends a version, and gives its run the outcome if the backup has it open.
func (l Ledger) recoverVersion(ctx context.Context, number uint64, areas Recollections, founders []string, now clock.Source) error {
	known, err := l.lastKnown(ctx, number-1)
	if err != nil {
		return err
	}
	base, err := areas.version(number, known, membersAfter(known, founders), l.Identity)
	if err != nil {
		return err
	}
	version := base.Version
	if byVote(version) {
		if base.Basis.Grid.AlignedToDay, err = l.wasAlignedToDay(ctx, base, known); err != nil {
			return err
		}
	}
	open, err := l.Resume(ctx, version.Key.GetRun())
	if err != nil {
		return err
	}
	if len(open) == 0 {
		change := appending(base)
		if rebuilt := rebuiltRun(base); rebuilt != nil { // The backup's log may end with a refusal that never reached a majority.
			change.Put = append(change.Put, rebuilt...)
			change.Delete = []store.Span{store.Key(spentPrefix + version.Key.Run), store.Key(refusedPrefix + version.Key.Run)}
		}
		return l.append(ctx, change)
	}
	run := open[0].Run
	read, err := now(ctx)
	if err != nil {
		return err
	}
	run.Decided, run.Flows, run.GapBound = timestamppb.New(read.Latest), version.Flows, math.Inf(1)
	run.Held, run.NoGapBound = version.Key.Held, lostInRestore
	if version.Origin != nil {
		run.Decided = fromUnixMS(version.Origin.DecidedUnixMs)
	}
	version.Origin = cmp.Or(version.Origin, originOf(run))
	_, err = l.commit(ctx, run, base)
	return err
}

// recoveredAlignedKey says that a recovery has appended a version that is aligned to the day. Its backup may have had no timetable.
const recoveredAlignedKey = "recovered-aligned"

// errAlignmentArchived is why a recovery waits for the archive. See journal/bug-b12-present-period.md.
var errAlignmentArchived = errors.New("only the archive says whether its series are aligned with the day: " +
	"mount the archive, or restore a backup that includes that version or was taken before it was archived")

// wasAlignedToDay works out what the areas do not keep with a version. Only a slot aligns a horizon to the day, and any
// run that stays on that horizon inherits it.
func (l Ledger) wasAlignedToDay(ctx context.Context, base, known Base) (bool, error) {
	h, day := HorizonOf(base.Basis.Grid, base.Basis.Grid.Start), 24*time.Hour
	rules, err := l.Timetable(ctx)
	if stated := rules.GetTimetable().GetDay().AsDuration(); stated > 0 {
		day = stated
	}
	if err != nil || !h.Timed() || !h.LeavesMidnight(day) {
		return false, err
	}
	if base.Version.Origin.GetSlotUnixMs() != 0 {
		return true, nil
	}
	continued := known.Basis
	if back := base.Version.Key.BackToVersion; back != 0 {
		continued = nil
		var recovered bool
		if err := store.Read(ctx, l.Store, store.Has(recoveredAlignedKey, &recovered)); err != nil || rules == nil && !recovered {
			return false, err // No slot has ever run, so there is no need to ask the archive.
		}
		if err := store.Read(ctx, l.Store, store.One(basisKey(back), &continued)); err != nil { // A guess could shift every series.
			if errors.Is(err, errArchive) {
				err = fmt.Errorf("%w: %w", errAlignmentArchived, err)
			}
			return false, fmt.Errorf("version %d went back to version %d: %w", base.Version.Number, back, err)
		}
	}
	return continued.GetGrid().GetAlignedToDay() && proto.Equal(continued.Grid.Start, base.Basis.Grid.Start), nil
}

// appending is the change that adds consecutive versions.
func appending(bases ...Base) store.Change {
	change := store.Change{
		If:  []store.Condition{store.CounterAt(latestKey, bases[0].Version.Number-1)},
		Put: []store.Entry{store.Counter(latestKey, bases[len(bases)-1].Version.Number)},
	}
	for _, base := range bases {
		number := base.Version.Number
		change.Put = append(change.Put, store.Record(versionKey(number), base.Version), store.Record(basisKey(number), base.Basis))
		if base.Basis.GetGrid().GetAlignedToDay() {
			change.Put = append(change.Put, store.Entry{Key: recoveredAlignedKey})
		}
	}
	return change
}

// append makes such a change.
func (l Ledger) append(ctx context.Context, change store.Change) error {
	appended, err := l.Store.Write(ctx, change)
	if err == nil && !appended {
		return ErrBaseMoved
	}
	return err
}

// passDoubt moves the latest version past a number that a reader may have seen, but whose content
// is unknown. The prepared plans cannot fill it, because their run may have been refused. So that
// number is void, and the next repeats the last version that is known.
func (l Ledger) passDoubt(ctx context.Context, latest uint64, areas Recollections, founders []string) error {
	known, err := l.lastKnown(ctx, latest)
	if err != nil || !areas.inDoubt(latest, membersAfter(known, founders)) && known.Version.Number == latest {
		return err
	}
	return l.append(ctx, appending(void(latest+1), repeat(known, latest+2)))
}

// membersAfter returns the areas without which no version could follow one. It is empty if the backup
// is too old to say.
func membersAfter(known Base, founders []string) []string {
	if areas := known.Areas(); len(areas) > 0 {
		return areas
	}
	return founders
}

func repeat(known Base, number uint64) Base {
	old := known.Version
	version := &pb.Version{Number: number, Key: old.Key, Flows: old.Flows, Repeats: old.Number, Origin: old.Origin, Voucher: old.Voucher}
	return Base{Version: version, Basis: known.Basis}
}

func void(number uint64) Base {
	return Base{Version: &pb.Version{Number: number, Void: true}, Basis: &records.Basis{}}
}

// lastKnown reads the last version, up to a number, that is not void.
func (l Ledger) lastKnown(ctx context.Context, number uint64) (Base, error) {
	for ; ; number-- {
		if base, err := l.Base(ctx, number); err != nil || !base.Version.Void {
			return base, err
		}
	}
}
