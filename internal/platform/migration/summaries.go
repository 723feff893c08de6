package migration

import (
	"context"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish/ledger"
)

const summariesPerWrite = 64

// summariseRuns gives each run in the coordinator's store the summary from which it is listed.
func summariseRuns(ctx context.Context, s store.Store) error {
	for {
		entries, err := ledger.Ledger{Store: s}.MissingSummaries(ctx, summariesPerWrite)
		if err != nil || len(entries) == 0 {
			return err
		}
		if err := write(ctx, s, store.Change{Put: entries}); err != nil {
			return err
		}
	}
}
