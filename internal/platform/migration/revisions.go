package migration

import (
	"context"

	"tieline/internal/host/store"
	"tieline/internal/protocol/publish"
	"tieline/internal/protocol/publish/participant"
)

// indexRevisions lets an area go back to the revisions behind its last versions, whose sources earlier formats kept.
// Those whose versions are already in the archive stay in the store for good.
func indexRevisions(ctx context.Context, s store.Store) error {
	var installed uint64
	if err := store.Read(ctx, s, store.Count(publish.InstalledKey, &installed)); err != nil {
		return err
	}
	for number := max(installed, participant.RunsKept) - participant.RunsKept + 1; number <= installed; number++ {
		sources, err := keptSources(ctx, s, number)
		if revision := sources.GetRevision(); err == nil && revision != 0 {
			err = write(ctx, s, store.Change{Put: []store.Entry{store.Counter(participant.UsedByKey(revision), number)}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
