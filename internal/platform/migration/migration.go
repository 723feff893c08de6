// Package migration brings the records of an earlier format up to release.Format, so that no other package
// needs to know them. Versions, plans and archived files are never rewritten.
//
// A group's leader does this through the log before it does anything else, so every replica has the same result,
// and a restored backup is treated like any other store. Each step is one write that leaves nothing for a repeat
// to do, and the last records the format. Until then the group answers nothing.
package migration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"tieline/internal/host/clock"
	"tieline/internal/host/store"
	"tieline/internal/platform/release"
	"tieline/internal/protocol/publish/archive"
)

const (
	// formatKey has the format of the records. A new store lacks it too, and has nothing else to migrate.
	formatKey = "format"

	pauseBetweenAttempts = time.Second
)

var errUnderWay = errors.New("this group's leader has yet to bring its store up to this release's format")

// Check returns an error if the migration of a store needs its archive and cannot read it. It only reads single keys.
func Check(ctx context.Context, a archive.Archive) error {
	if format, err := formatOf(ctx, a.Store); err != nil || format >= 6 {
		return err
	}
	_, err := fromArchive(ctx, a)
	return err
}

// fromArchive returns the records that runs need in the store, and that may so far be only in the archive.
func fromArchive(ctx context.Context, a archive.Archive) ([]store.Entry, error) {
	find := flowsBeforeHorizon
	if a.Area != "" {
		find = planBeforeRoll
	}
	entries, err := find(ctx, a)
	if err == nil {
		return entries, nil
	}
	if err = a.UnlessLost(ctx, err); err != nil && !isOfStore(err) {
		err = fmt.Errorf("the upgrade has not begun, because it needs the versions from before the last roll: %w", err)
	}
	return nil, err
}

func isOfStore(err error) bool {
	return errors.Is(err, store.ErrUnavailable) || errors.Is(err, store.ErrDeposed) || errors.Is(err, context.Canceled)
}

// Run returns nil once a leader's store has the present format. It tries until the context or the term ends.
// A gateway needs no clock.
func Run(ctx context.Context, term archive.Archive, now clock.Source, log *slog.Logger) error {
	for logged := ""; ; {
		err := migrate(ctx, term, now, log)
		if err == nil || isOfStore(err) {
			return err
		}
		if err.Error() != logged {
			logged = err.Error()
			log.Error("cannot migrate the store", "error", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pauseBetweenAttempts):
		}
	}
}

func migrate(ctx context.Context, a archive.Archive, now clock.Source, log *slog.Logger) error {
	format, err := formatOf(ctx, a.Store)
	if err != nil || format >= release.Format {
		return err
	}
	if format < 6 {
		err = toFormat6(ctx, a, now, log)
	}
	if err == nil && a.Area == "" {
		err = refuseOpenRuns(ctx, a.Store, now)
	}
	if err == nil && format < 7 {
		err = toFormat7(ctx, a)
	}
	if err == nil && format < 8 {
		err = toFormat8(ctx, a)
	}
	if err == nil {
		err = toFormat9(ctx, a)
	}
	if err == nil {
		log.Info("the store has this release's format", "format", release.Format)
	}
	return err
}

func toFormat6(ctx context.Context, a archive.Archive, now clock.Source, log *slog.Logger) error {
	found, err := fromArchive(ctx, a) // This comes before any write.
	if err != nil {
		return err
	}
	if a.Area == "" {
		err = migrateCoordinator(ctx, a.Store, now, log)
	} else {
		err = migrateGateway(ctx, a.Store)
	}
	if err != nil {
		return err
	}
	return write(ctx, a.Store, store.Change{Put: append(found, store.Counter(formatKey, 6))})
}

func toFormat7(ctx context.Context, a archive.Archive) (err error) {
	if a.Area == "" {
		err = errors.Join(completeVotes(ctx, a), dropRepeatedConsents(ctx, a.Store))
	} else {
		err = errors.Join(completeOffers(ctx, a.Store), restoreOwnPlans(ctx, a.Store), markOldVersions(ctx, a.Store), stopRepeatingConsent(ctx, a.Store))
	}
	if err != nil {
		return err
	}
	return write(ctx, a.Store, store.Change{Put: []store.Entry{store.Counter(formatKey, 7)}})
}

func toFormat8(ctx context.Context, a archive.Archive) error {
	if err := adoptWhatWasFollowed(ctx, a.Store); err != nil {
		return err
	}
	if a.Area != "" {
		if err := dateEvents(ctx, a); err != nil {
			return err
		}
		if err := indexRevisions(ctx, a.Store); err != nil {
			return err
		}
	} else if err := summariseRuns(ctx, a.Store); err != nil {
		return err
	}
	return write(ctx, a.Store, store.Change{Put: []store.Entry{store.Counter(formatKey, 8)}})
}

// toFormat9 also mends what the first migration to format 8 had changed the meaning of.
func toFormat9(ctx context.Context, a archive.Archive) error {
	steps := []func(context.Context, archive.Archive) error{dateTieOutages}
	if a.Area != "" {
		steps = []func(context.Context, archive.Archive) error{correctFirstStart, withdrawImpossibleLevels, keepVoteOnItsFiles}
	}
	for _, step := range steps {
		if err := step(ctx, a); err != nil {
			return err
		}
	}
	return write(ctx, a.Store, store.Change{Put: []store.Entry{store.Counter(formatKey, 9)}})
}

func formatOf(ctx context.Context, s store.Store) (format uint64, err error) {
	err = store.Read(ctx, s, store.Count(formatKey, &format))
	return format, err
}

// write needs no conditions: a term's writes compare its epoch, and nobody else writes meanwhile.
func write(ctx context.Context, s store.Store, change store.Change) error {
	if len(change.Put)+len(change.Delete) == 0 {
		return nil
	}
	_, err := s.Write(ctx, change)
	return err
}

// Awaited returns a view of a store that refuses everything until the migration is done.
func Awaited(a archive.Archive) store.Store { return &awaited{Store: a.Store, archive: a} }

type awaited struct {
	store.Store
	archive archive.Archive
	passed  atomic.Bool
}

func (a *awaited) check(ctx context.Context) error {
	if a.passed.Load() {
		return nil
	}
	if format, err := formatOf(ctx, a.Store); err != nil {
		return err
	} else if format >= release.Format {
		a.passed.Store(true)
		return nil
	}
	reason := errUnderWay
	if err := Check(ctx, a.archive); err != nil {
		reason = err
	}
	return fmt.Errorf("%w: %w", store.ErrUnavailable, reason)
}

func (a *awaited) Read(ctx context.Context, spans []store.Span) ([][]store.Entry, error) {
	if err := a.check(ctx); err != nil {
		return nil, err
	}
	return a.Store.Read(ctx, spans)
}

func (a *awaited) Write(ctx context.Context, change store.Change) (bool, error) {
	if err := a.check(ctx); err != nil {
		return false, err
	}
	return a.Store.Write(ctx, change)
}
