// Package recovery rebuilds the versions that a restored coordinator's backup lacks, from its archive and the areas.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/protocol/frozen"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/archive"
	"tieline/internal/protocol/publish/ledger"
)

// A restored coordinator hears every area, and then:
//
//  1. checks that the backup is of their service and their history: backup_history.go;
//  2. takes each later version from its archive, or rebuilds it from its certificate: rebuild.go;
//  3. passes over the numbers that it may have used, since no signature shows that a version is the latest.

// recovery is one step of that, with one set of replies.
type recovery struct {
	ledger.Ledger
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
func Recover(ctx context.Context, l ledger.Ledger, latest uint64, areas Recollections, founders []string, now clock.Source, last func(context.Context) error) error {
	l.Store = archive.UntilItHangs(l.Store)
	r := &recovery{Ledger: l, areas: areas, founders: founders, now: now}
	if err := store.Read(ctx, l.Store, store.One(store.RestoreOrdersKey, &r.orders)); err != nil {
		return err
	}
	err := r.step(ctx, latest, last)
	if errors.Is(err, errAskAgain) {
		return nil
	}
	return publish.Explain(ctx, l.Store, err)
}

// errAskAgain ends a step that has made progress, for which the replies no longer fit.
var errAskAgain = errors.New("the areas must be asked again")

func (r *recovery) step(ctx context.Context, latest uint64, last func(context.Context) error) error {
	known, err := r.LastKnown(ctx, latest)
	if err == nil {
		err = r.checkBackup(ctx, latest, known)
	}
	for end := r.areas.reach(latest); err == nil; latest++ {
		if latest == end {
			return errAskAgain
		}
		var next publish.Base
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
		var voids []publish.Base
		for latest++; len(voids) == 0 || latest <= ceiling; latest++ {
			voids = append(voids, r.void(latest, known))
		}
		change := ledger.Appending(append(voids, r.repeat(latest, known))...)
		change.Put = append(change.Put, store.Counter(ledger.UnheardKey, latest))
		if err := r.Append(ctx, change); err != nil {
			return err
		}
	}
	// Any run that the backup has open may have been refused since.
	refusal := ledger.PublicRefusal(pb.Run_REFUSAL_COORDINATOR_FAILED, "the coordinator was restored from a backup")
	if err := r.RefuseOpenRuns(ctx, func(*pb.Run) bool { return true }, refusal, r.now); err != nil {
		return err
	}
	if err := last(ctx); err != nil {
		return err
	}
	change := publish.Reconciled()
	change.Put = append(change.Put, store.Entry{Key: store.ServiceKey, Value: []byte(r.serviceAfter(known))})
	if change.Delete = append(change.Delete, store.Key(ledger.LatestVotesKey), store.Key(publish.NextVoidKey)); latest > 0 {
		change.Put = append(change.Put, store.Counter(ledger.AllRevokedKey, latest))
	}
	return writeWithdrawingQuotas(ctx, r.Store, change)
}

// mostGivenUp is over three months of a version every quarter of an hour. A slip of the hand must not fill every store.
const mostGivenUp = 10_000

// giveUpUnknown waits for a person if all of the grid's disks are lost, since nobody else can know how far the numbers had come.
// It makes them void up to there, and returns the last number that is used. No area can overrule that, since one that
// an earlier restore has reconciled passes for intact.
func (r *recovery) giveUpUnknown(ctx context.Context, latest uint64, known publish.Base) (uint64, error) {
	members := r.membersAfter(known)
	if len(members) == 0 { // No version is known, so the first may have had any areas.
		members = r.areas.areas()
	}
	if stated := r.orders != nil && r.orders.GiveUpThrough != nil; !stated && len(members) > 0 && len(r.areas.witnesses(members)) == 0 {
		return 0, fmt.Errorf("%w: no area of the grid has kept its disks, so nothing shows whether a version followed %d. Restore again with "+
			"--give-up N, where N is the last number that was published, or with --give-up %d if there was no later one", publish.ErrNeedsPerson, latest, latest)
	}
	through := r.orders.GetGiveUpThrough()
	if through > known.Version.Number+mostGivenUp {
		return 0, fmt.Errorf("%w: --give-up %d is more than %d past version %d, the last that is known. Restore again with the last number that was published",
			publish.ErrNeedsPerson, through, mostGivenUp, known.Version.Number)
	}
	for latest < through {
		var voids []publish.Base
		for ; latest < through && len(voids) < frozen.VoteLasts; latest++ {
			voids = append(voids, r.void(latest+1, known))
		}
		if err := r.Append(ctx, ledger.Appending(voids...)); err != nil {
			return 0, err
		}
	}
	return latest, nil
}

// next appends the version with a number and returns it, or returns none if nobody knows of one. The archive can know
// more than areas that were restored too.
func (r *recovery) next(ctx context.Context, number uint64, known publish.Base) (publish.Base, error) {
	base, err := r.fromArchive(ctx, number, known)
	if err == nil && base.Version == nil && r.areas.anyHas(number) {
		if base, err = r.rebuild(ctx, number, known); err == nil {
			err = r.appendRebuilt(ctx, base, known)
		}
	}
	if err != nil {
		return publish.Base{}, err
	}
	return base, nil
}

// appendRebuilt also gives the version's run its outcome, or a record if the backup is older than the run.
func (r *recovery) appendRebuilt(ctx context.Context, base, known publish.Base) error {
	if err := r.checkWitnessed(base, "The backup of a gateway"); err != nil {
		return err
	}
	version := base.Version
	open, err := r.Resume(ctx, version.Key.GetRun())
	if err != nil {
		return err
	}
	if len(open) == 0 {
		change := ledger.Appending(base)
		change.Put = append(change.Put, publish.Abandoning(known.Version, version)...)
		if rebuilt := ledger.RebuiltRun(r.Secret, base); rebuilt != nil {
			change.Put, change.Delete = append(change.Put, rebuilt...), ledger.RefusalOf(version.Key.Run)
		}
		return r.Append(ctx, change)
	}
	read, err := r.now(ctx)
	if err != nil {
		return err
	}
	run := open[0].Run
	run.Decided = timestamppb.New(read.Latest)
	ledger.AsCommitted(r.Secret, run, base)
	version.Origin = cmp.Or(version.Origin, publish.OriginOf(run))
	_, err = r.Commit(ctx, run, base)
	return err
}

// membersAfter returns the areas without which no version could follow one. It is empty if the backup
// is too old to say.
func (r *recovery) membersAfter(known publish.Base) []string {
	if areas := known.Areas(); len(areas) > 0 {
		return areas
	}
	return r.founders
}

// serviceAfter prefers a certificate's word to the areas', if the backup has none of its own.
func (r *recovery) serviceAfter(known publish.Base) string {
	return cmp.Or(r.Service, publish.ServiceName(known.Version.Certificate.GetService()), r.service)
}

// void gives a number up.
func (r *recovery) void(number uint64, known publish.Base) publish.Base {
	return publish.Base{Version: r.Secret.Sign(&pb.Version{Number: number, Void: true}, r.following(known)), Basis: &records.Basis{}}
}

// repeat gives the last version that is known another number. Its certificate needs no ties, since it names that version.
func (r *recovery) repeat(number uint64, known publish.Base) publish.Base {
	old, certificate := known.Version, r.following(known)
	certificate.Nonce = certificate.Previous
	publish.ListAreas(certificate, known.Areas())
	version := &pb.Version{Number: number, Key: old.Key, Flows: old.Flows, Repeats: old.Number, Origin: old.Origin}
	return publish.Base{Version: r.Secret.Sign(version, certificate), Basis: known.Basis}
}

func (r *recovery) following(known publish.Base) *pb.Certificate {
	return &pb.Certificate{Service: publish.ServiceToken(r.serviceAfter(known)), Previous: publish.Link(known.Version)}
}
