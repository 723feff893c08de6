package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
)

// A restored coordinator hears every area, and then:
//
//  1. checks that the backup is of their service and their history: history.go;
//  2. takes each later version from its archive, or rebuilds it from its certificate: rebuild.go;
//  3. passes over the numbers that it may have used, since no signature shows that a version is the latest.

// recovery is one step of that, with one set of replies.
type recovery struct {
	Ledger
	areas Recollections
	// founders are the areas of the first run, if the backup knows them.
	founders []string
	orders   *records.RestoreOrders
	now      clock.Source
	// service is the one that the ledger is to continue. Ledger.Service is empty if the backup does not know it.
	service string
}

// Recover rebuilds the versions after `latest` in a ledger that was restored from a backup, from its archive and every
// area's reply to a Recall. It removes the RestoredKey, unless the areas must be asked again. `last` is called just before.
func (l Ledger) Recover(ctx context.Context, latest uint64, areas Recollections, founders []string, now clock.Source, last func(context.Context) error) error {
	l.Store = untilItHangs(l.Store)
	r := &recovery{Ledger: l, areas: areas, founders: founders, now: now}
	if err := store.Read(ctx, l.Store, store.One(store.RestoreOrdersKey, &r.orders)); err != nil {
		return err
	}
	err := r.step(ctx, latest, last)
	if errors.Is(err, errAskAgain) {
		return nil
	}
	return explain(ctx, l.Store, err)
}

// errAskAgain ends a step that has made progress, for which the replies no longer fit.
var errAskAgain = errors.New("the areas must be asked again")

func (r *recovery) step(ctx context.Context, latest uint64, last func(context.Context) error) error {
	known, err := r.lastKnown(ctx, latest)
	if err == nil {
		err = r.checkBackup(ctx, latest, known)
	}
	for end := r.areas.reach(latest); err == nil; latest++ {
		if latest == end {
			return errAskAgain
		}
		var next Base
		if next, err = r.next(ctx, latest+1, known); next.Version == nil {
			break
		} else if !next.Version.Void {
			known = next
		}
	}
	if err != nil {
		return err
	}
	if latest, err = r.giveUpUnknown(ctx, latest, known); err != nil {
		return err
	}
	// The prepared plans cannot fill a number that is in doubt, because their run may have been refused. Nor may the latest be void.
	if ceiling := r.areas.ceiling(latest, r.membersAfter(known)); ceiling > latest || known.Version.Number < latest {
		if err := r.warnAreas(ctx, latest+1); err != nil {
			return err
		}
		var voids []Base
		for latest++; len(voids) == 0 || latest <= ceiling; latest++ {
			voids = append(voids, r.void(latest, known))
		}
		change := appending(append(voids, r.repeat(latest, known))...)
		change.Put = append(change.Put, store.Counter(UnheardKey, latest))
		if err := r.append(ctx, change); err != nil {
			return err
		}
	}
	// Any run that the backup has open may have been refused since.
	refusal := Refusal{Kind: pb.Run_REFUSAL_COORDINATOR_FAILED, Reason: "the coordinator was restored from a backup"}
	if err := r.RefuseOpenRuns(ctx, func(*pb.Run) bool { return true }, refusal, r.now); err != nil {
		return err
	}
	if err := last(ctx); err != nil {
		return err
	}
	change := reconciled()
	change.Put = append(change.Put, store.Entry{Key: store.ServiceKey, Value: []byte(r.serviceAfter(known))})
	if change.Delete = append(change.Delete, store.Key(latestVotesKey), store.Key(NextVoidKey)); latest > 0 {
		change.Put = append(change.Put, store.Counter(allRevokedKey, latest))
	}
	return writeWithdrawingQuotas(ctx, r.Store, change)
}

// mostGivenUp is over three months of a version every quarter of an hour. A slip of the hand must not fill every store.
const mostGivenUp = 10_000

// giveUpUnknown waits for a person if all of the grid's disks are lost, since nobody else can know how far the numbers had come.
// It makes them void up to there, and returns the last number that is used. No area can overrule that, since one that
// an earlier restore has reconciled passes for intact.
func (r *recovery) giveUpUnknown(ctx context.Context, latest uint64, known Base) (uint64, error) {
	members := r.membersAfter(known)
	if len(members) == 0 { // No version is known, so the first may have had any areas.
		members = r.areas.areas()
	}
	if stated := r.orders != nil && r.orders.GiveUpThrough != nil; !stated && len(members) > 0 && len(r.areas.witnesses(members)) == 0 {
		return 0, fmt.Errorf("%w: no area of the grid has kept its disks, so nothing shows whether a version followed %d. Restore again with "+
			"--give-up N, where N is the last number that was published, or with --give-up %d if there was no later one", ErrNeedsPerson, latest, latest)
	}
	through := r.orders.GetGiveUpThrough()
	if through > known.Version.Number+mostGivenUp {
		return 0, fmt.Errorf("%w: --give-up %d is more than %d past version %d, the last that is known. Restore again with the last number that was published",
			ErrNeedsPerson, through, mostGivenUp, known.Version.Number)
	}
	for latest < through {
		var voids []Base
		for ; latest < through && len(voids) < frozen.VoteLasts; latest++ {
			voids = append(voids, r.void(latest+1, known))
		}
		if err := r.append(ctx, appending(voids...)); err != nil {
			return 0, err
		}
	}
	return latest, nil
}

// next appends the version with a number and returns it, or returns none if nobody knows of one. The archive can know
// more than areas that were restored too.
func (r *recovery) next(ctx context.Context, number uint64, known Base) (Base, error) {
	base, err := r.fromArchive(ctx, number, known)
	if err == nil && base.Version == nil && r.areas.anyHas(number) {
		if base, err = r.rebuild(ctx, number, known); err == nil {
			err = r.appendRebuilt(ctx, base, known)
		}
	}
	if err != nil {
		return Base{}, err
	}
	return base, nil
}

// appendRebuilt also gives the version's run its outcome, or a record if the backup is older than the run.
func (r *recovery) appendRebuilt(ctx context.Context, base, known Base) error {
	if err := r.checkWitnessed(base, "The backup of a gateway"); err != nil {
		return err
	}
	version := base.Version
	open, err := r.Resume(ctx, version.Key.GetRun())
	if err != nil {
		return err
	}
	if len(open) == 0 {
		change := appending(base)
		change.Put = append(change.Put, abandoning(known.Version, version)...)
		if rebuilt := r.Secret.rebuiltRun(base); rebuilt != nil {
			change.Put, change.Delete = append(change.Put, rebuilt...), refusalOf(version.Key.Run)
		}
		return r.append(ctx, change)
	}
	read, err := r.now(ctx)
	if err != nil {
		return err
	}
	run := open[0].Run
	run.Decided = timestamppb.New(read.Latest)
	r.Secret.asCommitted(run, base)
	version.Origin = cmp.Or(version.Origin, originOf(run))
	_, err = r.commit(ctx, run, base)
	return err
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
		if repeatsNothing(base.Version) {
			change.Put = append(change.Put, store.Counter(noScheduleKey, number))
		}
	}
	if slices.ContainsFunc(bases, func(base Base) bool { return len(base.Basis.GetShadowPrices()) > 0 }) {
		change.Put = append(change.Put, store.Entry{Key: shadowPricedKey})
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

// membersAfter returns the areas without which no version could follow one. It is empty if the backup
// is too old to say.
func (r *recovery) membersAfter(known Base) []string {
	if areas := known.Areas(); len(areas) > 0 {
		return areas
	}
	return r.founders
}

// serviceAfter prefers a certificate's word to the areas', if the backup has none of its own.
func (r *recovery) serviceAfter(known Base) string {
	return cmp.Or(r.Service, ServiceName(known.Version.Certificate.GetService()), r.service)
}

// void gives a number up.
func (r *recovery) void(number uint64, known Base) Base {
	return Base{Version: r.Secret.sign(&pb.Version{Number: number, Void: true}, r.following(known)), Basis: &records.Basis{}}
}

// repeat gives the last version that is known another number. Its certificate needs no ties, since it names that version.
func (r *recovery) repeat(number uint64, known Base) Base {
	old, certificate := known.Version, r.following(known)
	certificate.Nonce = certificate.Previous
	listAreas(certificate, known.Areas())
	version := &pb.Version{Number: number, Key: old.Key, Flows: old.Flows, Repeats: old.Number, Origin: old.Origin}
	return Base{Version: r.Secret.sign(version, certificate), Basis: known.Basis}
}

// repeatsNothing tells the repeat of a restore that knew no version. It only carries the count on, and is no schedule.
func repeatsNothing(version *pb.Version) bool {
	return version.GetCertificate() != nil && version.Key == nil && !version.Void && !version.Unread
}

func (r *recovery) following(known Base) *pb.Certificate {
	return &pb.Certificate{Service: ServiceToken(r.serviceAfter(known)), Previous: link(known.Version)}
}

// lastKnown reads the last version, up to a number, that is not void.
func (l Ledger) lastKnown(ctx context.Context, number uint64) (Base, error) {
	for ; ; number-- {
		if base, err := l.Base(ctx, number); err != nil || !base.Version.Void {
			return base, err
		}
	}
}
