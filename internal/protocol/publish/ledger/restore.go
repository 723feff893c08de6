package ledger

import (
	"context"
	"slices"

	records "tieline/internal/gen/tieline/records/v1"
	pb "tieline/internal/gen/tieline/v1"
	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
)

// Withdraw takes back a decision that was in the backup's log, but never reached a majority, and so no
// client or area. Its run is open again, and the recovery gives it its true outcome.
func (l Ledger) Withdraw(ctx context.Context, base publish.Base) error {
	number := base.Version.Number
	change := store.Change{
		If:     []store.Condition{store.Exists(store.RestoredKey), store.CounterAt(publish.LatestKey, number)},
		Put:    []store.Entry{store.Counter(publish.LatestKey, number-1)},
		Delete: []store.Span{store.Key(publish.VersionKey(number)), store.Key(publish.BasisKey(number)), store.Key(UnheardKey)},
	}
	if number == 1 { // A counter at zero is absent.
		change.Put, change.Delete = nil, append(change.Delete, store.Key(publish.LatestKey))
	}
	var record *records.Run
	if err := store.Read(ctx, l.Store, store.One(publish.RunPrefix+base.Version.Key.Run, &record)); err != nil {
		return err
	}
	if run := record.GetRun(); run != nil {
		run.Outcome, run.Version, run.LatestVersion, run.Decided, run.Flows, run.Held = pb.Run_OUTCOME_UNSPECIFIED, 0, 0, nil, nil, nil
		run.GapBound, run.NoGapBound, run.Absent, run.FrozenGapBound = 0, "", nil, nil
		change.Put = append(change.Put, Opening(&Work{Run: run, Grid: base.Basis.Grid})...)
	}
	return l.Append(ctx, change)
}

// Appending is the change that adds consecutive versions.
func Appending(bases ...publish.Base) store.Change {
	change := store.Change{
		If:  []store.Condition{store.CounterAt(publish.LatestKey, bases[0].Version.Number-1)},
		Put: []store.Entry{store.Counter(publish.LatestKey, bases[len(bases)-1].Version.Number)},
	}
	for _, base := range bases {
		number := base.Version.Number
		change.Put = append(change.Put, store.Record(publish.VersionKey(number), base.Version), store.Record(publish.BasisKey(number), base.Basis))
		if publish.RepeatsNothing(base.Version) {
			change.Put = append(change.Put, store.Counter(noScheduleKey, number))
		}
	}
	if slices.ContainsFunc(bases, func(base publish.Base) bool { return len(base.Basis.GetShadowPrices()) > 0 }) {
		change.Put = append(change.Put, store.Entry{Key: shadowPricedKey})
	}
	return change
}

// Append makes such a change.
func (l Ledger) Append(ctx context.Context, change store.Change) error {
	appended, err := l.Store.Write(ctx, change)
	if err == nil && !appended {
		return publish.ErrBaseMoved
	}
	return err
}

// IsOpen reports whether a run is undecided. If the store cannot be read, it says yes.
func (l Ledger) IsOpen(ctx context.Context, run string) (open bool) {
	return store.Read(ctx, l.Store, store.Has(OpenKey(run), &open)) != nil || open
}
